//! The models in `models/` give the results that `models/suite.toml` lists.

use crate::support::{Sandbox, assert_contains};

const SUITE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../models/suite.toml");
const BUG_KIND_COUNT: usize = 11;

#[test]
fn suite_passes_and_has_a_defect_of_each_kind() {
    let arguments = format!("suite {}", shlex::try_quote(SUITE_PATH).unwrap());
    let stdout = Sandbox::new("").run_command(&arguments, 0).stdout;
    for kind in 1..=BUG_KIND_COUNT {
        assert_contains(&stdout, &format!(" K{kind}: "));
    }
}
