//! The choice between the flat space and sets.

use crate::support::{COUNTER, LASSO, Sandbox, assert_contains};

#[test]
fn forced_sets_that_cannot_run_are_refused_with_the_reason() {
    for (model, options, reason) in [
        (COUNTER, "", "fewer than 2"),
        (LASSO, "--por stubborn --skip-liveness", "stubborn sets"),
    ] {
        let command = format!("check model.m --space sets {options}");
        assert_contains(&Sandbox::new(model).run_command(&command, 2).stderr, reason);
    }
}
