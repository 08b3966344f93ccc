#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::BATCH.check_input)(input)));
