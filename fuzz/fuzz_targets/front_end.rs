#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::FRONT_END.check_input)(input)));
