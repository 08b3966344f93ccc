#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::TUNING.check_input)(input)));
