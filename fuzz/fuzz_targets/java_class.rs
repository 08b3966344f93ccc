#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::JAVA_CLASS.check_input)(input)));
