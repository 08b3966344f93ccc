#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::REPORT.check_input)(input)));
