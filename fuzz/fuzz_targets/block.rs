#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::BLOCK.check_input)(input)));
