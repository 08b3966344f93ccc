#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::JSON.check_input)(input)));
