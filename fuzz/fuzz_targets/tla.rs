#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::TLA.check_input)(input)));
