//! Searches with many small levels.

use fleetcheck_engine::{
    EngineError, LedgerEntry, Problem, Tuning, count_ledger_levels, find_furthest_level_counts,
};
use fleetcheck_testkit::members::models::{add_plans, create_problem};
use fleetcheck_testkit::members::{Cluster, search_alone};

/// The levels have 1 to 3 states, until `flags` make the last ones wide.
fn create_deep_problem(depth: u32, widening_threshold: u64) -> Problem {
    let text = format!(
        "var x: 0 .. {depth}; lane: 0 .. 2; flags: array [0 .. 7] of boolean;
         startstate x := 0; lane := 0; clear flags; end;
         ruleset i: 0 .. 2 do rule x < {depth} & i <= x % 3 ==> x := x + 1; lane := i; end; end;
         ruleset i: 0 .. 7 do rule x = {depth} ==> flags[i] := true; end; end;"
    );
    create_narrow_problem(&text, widening_threshold)
}

fn create_narrow_problem(text: &str, widening_threshold: u64) -> Problem {
    let tuning = Tuning {
        widening_threshold: Some(widening_threshold),
        ..Tuning::default()
    };
    Problem {
        full_width: false,
        // Without any plan, and with many levels in a round.
        ..add_plans(create_problem(text, tuning), 0, u32::MAX, 0)
    }
}

#[test]
fn a_further_level_adds_less_than_a_byte_to_reports_and_the_log() {
    let [shallow, deep] = [100_000, 400_000].map(|depth| {
        let mut problem = create_deep_problem(depth, 20);
        // Otherwise the only owner also reports after every few seconds.
        problem.tuning.ignore_speeds = true;
        let (mut cluster, mut report_bytes) = (Cluster::new(&problem, 2), 0);
        while count_ledger_levels(&cluster.committed) <= depth as usize - 2000 {
            let report = cluster.compute_round().unwrap();
            report_bytes += report.len();
            cluster.close_round(&report).unwrap();
        }
        cluster.begin_epoch();
        let inventory_bytes = cluster.compute_round().unwrap().len();
        let log = postcard::to_stdvec(&cluster.committed).unwrap();
        assert_eq!(postcard::from_bytes(&log).as_ref(), Ok(&cluster.committed));
        let logged_counts = find_furthest_level_counts(&cluster.committed);
        assert!(logged_counts.len() > depth as usize - 2000);
        assert!((search_alone(&problem).level_counts.unwrap()).starts_with(&logged_counts));
        report_bytes + inventory_bytes + log.len()
    });
    assert!(deep < shallow + 300_000, "{shallow} and {deep} bytes");
}

#[test]
fn a_recovery_resumes_within_a_compressed_page() {
    let problem = create_deep_problem(70_000, u64::MAX);
    let mut cluster = Cluster::new(&problem, 1);
    for level_count in [35_000, 55_000] {
        cluster.run_until(|cluster| count_ledger_levels(&cluster.committed) > level_count);
        cluster.members[0].engine.save_checkpoint();
    }
    let path = cluster.list_files(0, "levels").remove(0);
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    cluster.restart_members();
    cluster.expect_result(&search_alone(&problem));
    let round_count = cluster.phases.len();
    assert!(
        (15_000..25_000).contains(&round_count),
        "{round_count} rounds"
    );
}

#[test]
fn a_page_that_differs_from_the_log_is_an_internal_error() {
    let mut cluster = Cluster::new(&create_deep_problem(70_000, u64::MAX), 1);
    cluster.run_until(|cluster| count_ledger_levels(&cluster.committed) > 40_000);
    // The counts have a period of 3 levels, so only the digests of these pages differ.
    let [.., first @ LedgerEntry::Page(_), _, _, last] = &mut cluster.committed[..] else {
        panic!("the log has fewer than 4 pages");
    };
    std::mem::swap(first, last);
    cluster.begin_epoch();
    let result = cluster.finish_search().map(drop);
    assert!(
        matches!(result, Err(EngineError::Internal(_))),
        "{result:?}"
    );
}

#[test]
fn a_deep_search_moves_through_spilled_inboxes_and_sections() {
    let mut problem = create_deep_problem(35_000, 20);
    let expected = search_alone(&problem);
    problem.hooks.spill_threshold = Some(1 << 20);
    let mut cluster = Cluster::new(&problem, 2);
    cluster.run_until(|cluster| cluster.get_phase() == "auditing");
    assert!(!cluster.list_files(1, "levels").is_empty());
    cluster.expect_result(&expected);
}

/// The transfer has 10 MB of entries, and no level fills a block of any inbox.
#[test]
fn the_transfer_of_many_small_levels_stays_within_the_memory_limit() {
    let text = "
        var x: 0 .. 6000; lane: 0 .. 399;
        ruleset i: 0 .. 199 do startstate x := 0; lane := i; end; end;
        rule x < 6000 ==> x := x + 1; end;
        rule x = 5997 ==> x := x + 1; lane := lane + 200; end;";
    let mut problem = create_narrow_problem(text, 400);
    let expected = search_alone(&problem);
    problem.hooks.spill_threshold = Some(4 << 20);
    let mut cluster = Cluster::new(&problem, 0);
    cluster.add_member(|resources| resources.memory_limit = 8 << 20);
    cluster.expect_result(&expected);
    assert!(cluster.count_rounds("rebalancing") > 0);
}
