#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::PLUSCAL.check_input)(input)));
