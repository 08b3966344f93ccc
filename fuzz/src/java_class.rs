//! The class files beside a TLA+ module.

use fleetcheck_frontend::index_constant_pool;

use crate::{Target, describe_acceptance};

/// A class is damaged, or has texts that occur in it.
pub const JAVA_CLASS: Target = Target {
    name: "java_class",
    // After the header, the pool has a text, a class, a long integer, a method handle and another text.
    generate_input: |_| {
        b"\xca\xfe\xba\xbe\0\0\0\x3d\0\x07\x01\0\x04Main\x07\0\x01\x05\0\0\0\0\0\0\0\x01\x0f\x06\0\x02\x01\0\x03Max".into()
    },
    check_input: |input| {
        let pool = index_constant_pool(input);
        for text in pool.iter().flat_map(|it| it.keys()) {
            assert!(
                text.is_empty() || input.windows(text.len()).any(|it| it == text),
                "{text:?}"
            );
        }
        describe_acceptance(pool.is_some())
    },
};
