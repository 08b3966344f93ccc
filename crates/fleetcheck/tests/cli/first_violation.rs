//! A search names a violation before it has finished its level and built the schedule.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::doubts::create_sandbox;
use crate::support::assert_contains;

#[test]
fn a_violation_is_named_before_its_schedule_is_built() {
    for (config, options, expected) in [
        (
            "NEXT Step INVARIANT Small",
            "",
            r#"a violation of invariant "Small""#,
        ),
        (
            "NEXT Step INVARIANT Small",
            "--local-cluster 2 --full-width",
            r#"a violation of invariant "Small""#,
        ),
        ("NEXT Failing", "", "the run-time failure"),
    ] {
        let body = r"VARIABLE x  Init == x = 0  Step == x' \in {x + 1, x + 2}  Small == x < 9
Failing == Step /\ <<1, 2, 3, 4, 5>>[x + 1] > 0";
        let sandbox = create_sandbox(body, &format!("INIT Init {config}"));
        sandbox.set_breakpoint("counterexample", 0);
        let mut command = sandbox.create_command(&format!(
            "check Main.tla --space flat --deadline 120s {options}"
        ));
        let mut child = command
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stderr.take().unwrap())
            .lines()
            .map(Result::unwrap);
        let line = lines.find(|line| line.contains("The search found"));
        assert_contains(&line.unwrap(), expected);
        sandbox.remove_breakpoint();
        lines.for_each(drop);
        assert_eq!(child.wait().unwrap().code(), Some(1));
    }
}
