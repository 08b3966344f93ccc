#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::SCHEDULE.check_input)(input)));
