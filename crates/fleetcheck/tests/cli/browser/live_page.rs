//! The live page of a cluster on loopback, through runs and faults.

use rustix::process::{Pid, Signal, kill_process};

use super::{Browser, VIEWPORTS};
use crate::dashboard::{CLUSTER, kill_node, start_cluster};
use crate::support::{COUNTER, LONG_RUNNING, Sandbox, assert_contains, wait_until};

/// Makes the list of ended runs short enough to scroll, scrolls it and the page, and selects the
/// headline of run 1.
const SCROLL_AND_SELECT: &str = "
    document.styleSheets[0].insertRule('#ended .scroll { max-height: 3rem }');
    document.querySelector('#ended .scroll').scrollTop = 10;
    scrollTo(0, 200);
    getSelection().selectAllChildren(document.querySelector('#run-1 .failure'));";
const GET_SCROLL_AND_SELECTION: &str = "
    const offsets = [scrollY, document.querySelector('#ended .scroll').scrollTop];
    return [offsets.every((offset) => offset > 0), String(getSelection())];";

fn assert_ended_runs(browser: &Browser) {
    browser.wait_for_text("#ended #run-2", "cancelled");
    assert_contains(&browser.get_text("#run-1"), "<b>counter.m");
    let expected = "Violation: invariant \"count stays small\" fails after 6 steps";
    assert_eq!(browser.get_text("#run-1 .failure"), expected);
}

#[test]
#[ignore = "needs Chromium"]
fn live_page_keeps_runs_and_faults_through_lost_nodes_and_a_restart() {
    const OPTIONS: &str = "--workers 4 --http-token-file token";
    const QUERY: &str = "?token=0123456789+/abcdef==";
    let sandbox = Sandbox::new(LONG_RUNNING);
    sandbox.write_file("<b>counter.m", COUNTER);
    sandbox.write_file("token", &QUERY["?token=".len()..]);
    let (mut launcher, url) = start_cluster(&sandbox, OPTIONS);
    let run = |command: &str, code| sandbox.run_command(&format!("{command} {CLUSTER}"), code);
    run("check '<b>counter.m' --const LIMIT=6", 1);
    run("submit model.m --full-width", 0);
    let browser = Browser::start();
    browser.set_viewport(VIEWPORTS[0]);
    browser.open_url(&format!("{url}{QUERY}"));
    browser.wait_for_text("#run-2 [data-fact=rate]", "states per second");
    browser.wait_for_text("#run-2 [data-fact=forecast]", "still growing");
    run("cancel 2", 0);
    assert_ended_runs(&browser);

    for options in [
        "",
        "--const MULTIPLIER=16807",
        "--max-depth 99",
        "--por none",
    ] {
        run(&format!("submit model.m --full-width {options}"), 0);
    }
    browser.wait_for_text("#run-6", "--por none");
    assert_contains(&browser.get_text("#run-4"), "MULTIPLIER=16807");
    assert_contains(&browser.get_text("#run-5"), "--max-depth 99");
    wait_until(|| browser.get_text(".active figcaption").lines().count() > 1);
    browser.wait_for_text("#node-6", "load");
    browser.run_script(SCROLL_AND_SELECT, "");
    let expected_view = browser.run_script(GET_SCROLL_AND_SELECTION, "");
    assert_eq!(expected_view[0], true);
    assert_eq!(expected_view[1], browser.get_text("#run-1 .failure"));

    kill_node(&sandbox, 6);
    browser.wait_for_text("#events", "worker 6 evicted");
    browser.wait_for_text("#health", "Down: worker 6");
    browser.wait_for_text("#events", "paused it for");
    browser.wait_for_text(".active [data-fact=faults]", "which have paused it");
    let leader = run("cluster status --json", 0).parse_json()["leader"]["node_id"].take();
    kill_node(&sandbox, leader.as_u64().unwrap() as usize);
    browser.wait_for_text("#health", &format!("Down: coordinator {leader}, worker 6"));
    browser.wait_for_text("#run-3 [data-fact=rate]", "states per second");
    let events = browser.get_text("#events");
    assert_contains(&events, "worker 6 evicted");
    assert_contains(&events, &format!("coordinator {leader} at 127."));
    let dead_worker = browser.get_text("#node-6");
    assert!(
        !dead_worker.contains("states") && !dead_worker.contains("load"),
        "{dead_worker}"
    );
    assert_eq!(
        browser.run_script(GET_SCROLL_AND_SELECTION, ""),
        expected_view
    );

    browser.open_url(&format!("{url}{QUERY}"));
    for viewport @ (width, _) in VIEWPORTS {
        browser.set_viewport(viewport);
        browser.assert_visible_after_scrolling("#health");
        browser.save_screenshot(&format!("live-page-{width}.png"));
        for selector in ["#run-3 svg", "#run-6 h2, #run-6 b", "#run-1", "#node-6"] {
            browser.assert_visible_after_scrolling(selector);
        }
        browser.save_screenshot(&format!("live-page-end-{width}.png"));
    }

    kill_process(Pid::from_child(&launcher.0), Signal::TERM).unwrap();
    launcher.0.wait().unwrap();
    wait_until(|| !browser.get_text("#offline:not([hidden])").is_empty());
    let (_launcher, url) = start_cluster(&sandbox, OPTIONS);
    browser.open_url(&format!("{url}{QUERY}"));
    assert_ended_runs(&browser);
    browser.click_element("#run-1 a");
    browser.wait_for_text("#position", "Step 6 of 6");
}

/// Returns the positions of the lists on the screen, and the selected text.
const GET_POSITIONS: &str = "
    const getTop = (id) => Math.round(document.getElementById(id).getBoundingClientRect().top);
    return [['queued', 'ended', 'events'].map(getTop), String(getSelection())];";

#[test]
#[ignore = "needs Chromium"]
fn lists_and_selection_stay_in_place_and_an_outage_names_its_nodes() {
    let sandbox = Sandbox::new(LONG_RUNNING);
    sandbox.write_file("counter.m", COUNTER);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 3");
    let run = |command: &str| sandbox.run_command(&format!("{command} {CLUSTER}"), 0);
    let browser = Browser::start();
    browser.set_viewport((1280, 800));
    for multiplier in 1..=3 {
        run(&format!(
            "submit model.m --const MULTIPLIER=4827{multiplier}"
        ));
    }
    run("check counter.m");
    run("check counter.m --const LIMIT=4");
    browser.open_url(&url);
    browser.wait_for_text(".active [data-fact=rate]", "states per second");
    browser.wait_for_text("#ended #run-5", "Verified");
    // The next update has to restore the order of the selected row and of the other one.
    let select_and_reorder = "
        const row = document.querySelector('#run-5');
        row.before(row.nextSibling);
        scrollTo(0, 1e6);
        getSelection().selectAllChildren(row.querySelector('b'));";
    browser.run_script(select_and_reorder, "");
    let expected = browser.run_script(GET_POSITIONS, "");
    assert_eq!(expected[1], "Run 5: counter.m");
    let assert_unmoved = || {
        let actual = browser.run_script(GET_POSITIONS, "");
        // A scroll offset is a whole number of pixels.
        let is_near = |index: usize| {
            (actual[0][index].as_i64().unwrap()).abs_diff(expected[0][index].as_i64().unwrap()) <= 2
        };
        assert!(
            (0..3).all(is_near) && actual[1] == expected[1],
            "{actual} after {expected}"
        );
    };

    run("submit model.m");
    run("check counter.m --const LIMIT=2");
    browser.wait_for_text("#ended #run-7", "Verified");
    assert_unmoved();
    run("cancel 1");
    run("cancel 2");
    browser.wait_for_text("#ended #run-2", "cancelled");
    assert_unmoved();
    browser.save_screenshot("live-page-lists.png");

    (0..4).for_each(|node_id| kill_node(&sandbox, node_id));
    browser.wait_for_text("h1", "unavailable");
    assert_contains(&browser.get_text("#health"), "coordinator 1 at 127.");
    assert_contains(&browser.get_text("#node-0"), "down");
    assert_contains(&browser.get_text(".active"), "was running");
    browser.run_script("scrollTo(0, 0)", "");
    browser.save_screenshot("live-page-outage.png");
}

#[test]
#[ignore = "needs Chromium"]
fn selected_figure_stays_selected_when_it_changes() {
    const SELECTOR: &str = ".active [data-fact=time]";
    let sandbox = Sandbox::new(LONG_RUNNING);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 1");
    sandbox.run_command(&format!("submit model.m {CLUSTER}"), 0);
    let browser = Browser::start();
    browser.open_url(&url);
    browser.wait_for_text(".active [data-fact=rate]", "states per second");
    let select_text = format!(
        "const element = document.querySelector('{SELECTOR}');
        const text = document.createTreeWalker(element, NodeFilter.SHOW_TEXT).lastChild();
        getSelection().setBaseAndExtent(text, 0, text, text.length);
        return text.data;"
    );
    let old_text = browser.run_script(&select_text, "");
    wait_until(|| browser.run_script("return getSelection().anchorNode.data", "") != old_text);
    let texts = browser.run_script(
        "return [String(getSelection()), getSelection().anchorNode.data]",
        "",
    );
    assert_eq!(texts[0], texts[1]);
}

#[test]
#[ignore = "needs Chromium"]
fn a_run_shows_its_own_limits_and_stays_in_place_when_another_starts() {
    const GET_POSITION: &str =
        "return Math.round(document.getElementById('run-1').getBoundingClientRect().top)";
    let sandbox = Sandbox::new(LONG_RUNNING);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 2");
    let submit =
        |options: &str| sandbox.run_command(&format!("submit model.m {CLUSTER} {options}"), 0);
    let browser = Browser::start();
    browser.set_viewport((1280, 600));
    browser.open_url(&url);
    wait_until(|| {
        let text = browser.get_text("#node-3 [data-key=memory]");
        text.contains(" of ") && !text.contains(" 0 B of")
    });
    submit("--memory-limit 300MiB --disk-limit 1GiB");
    browser.wait_for_text("#run-1 [data-fact='memory and disk']", " of ");
    browser.wait_for_text("#nodes [data-key=memory]", "of 300.00 MiB");
    browser.wait_for_text("#nodes [data-key=disk]", "of 1.00 GiB");
    browser.run_script("document.getElementById('run-1').scrollIntoView()", "");
    let expected = browser.run_script(GET_POSITION, "").as_i64().unwrap();
    submit("--const MULTIPLIER=16807");
    browser.wait_for_text("#run-2 [data-fact=rate]", "states per second");
    let actual = browser.run_script(GET_POSITION, "").as_i64().unwrap();
    assert!(actual.abs_diff(expected) <= 2, "{actual} after {expected}");
}
