#![no_main]
libfuzzer_sys::fuzz_target!(|input: &[u8]| tidewater_fuzz::compressed(input));
