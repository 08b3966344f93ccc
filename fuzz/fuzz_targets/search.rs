#![no_main]

libfuzzer_sys::fuzz_target!(|input| drop((fleetcheck_fuzz::SEARCH.check_input)(input)));
libfuzzer_sys::fuzz_mutator!(
    |buffer: &mut [u8], size: usize, max_size: usize, seed: u32| {
        fleetcheck_fuzz::mutate_in_place(buffer, size, max_size, seed)
    }
);
