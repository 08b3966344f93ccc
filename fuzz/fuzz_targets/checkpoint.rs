#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::CHECKPOINT.check_input)(input)));
