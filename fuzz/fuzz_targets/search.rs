#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::SEARCH.check_input)(input)));
