#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::FRAMES.check_input)(input)));
