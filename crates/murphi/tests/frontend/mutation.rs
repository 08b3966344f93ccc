//! Seeded mutation fuzzing: no input makes the front end panic or misplace an error.

use fleetcheck_testkit::mutation::mutate_text;
use fleetcheck_testkit::seeds::check_seeds;

use crate::{DIALECT, compile_source};

const MUTANT_COUNT: u64 = 10_000;

#[test]
fn accepts_or_locates_every_mutant() {
    let statistics = check_seeds(MUTANT_COUNT, |seed, statistics| {
        let mutant = mutate_text(DIALECT, seed);
        let Err(error) = compile_source(&mutant) else {
            return statistics.count_case("accepted");
        };
        statistics.count_case("refused");
        let (line, column) = error.position.expect("the error has a position");
        let text = String::from_utf8_lossy(&mutant).replace("\r\n", "\n");
        let source_line = text
            .split(['\n', '\r'])
            .nth(line as usize - 1)
            .expect("the line exists");
        assert!(
            column as usize <= source_line.chars().count() + 1,
            "{error}"
        );
        assert!(
            error.report.contains(&format!("model.m:{line}:{column}")),
            "{error}"
        );
        assert!(
            !error
                .report
                .contains(|character: char| character.is_control() && character != '\n'),
            "{error:?}"
        );
    });
    // Enough mutants must pass the type checker to exercise the lowering.
    let [accepted_count, refused_count] =
        ["accepted", "refused"].map(|case| statistics.get_count(case));
    assert!(
        (1..=9 * accepted_count).contains(&refused_count),
        "{accepted_count} accepted, {refused_count} refused"
    );
}
