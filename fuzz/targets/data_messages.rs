#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| seqmail_fuzz::fuzz_data_messages(input));
