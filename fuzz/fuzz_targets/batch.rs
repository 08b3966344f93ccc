#![no_main]

libfuzzer_sys::fuzz_target!(
    // The default hook would abort on a panic that the engine turns into an internal error.
    init: drop(std::panic::take_hook()),
    |input| drop((fleetcheck_fuzz::BATCH.check_input)(input))
);
