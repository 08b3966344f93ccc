//! The HTML report, opened from a file.

use serde_json::json;

use super::{Browser, VIEWPORTS};
use crate::doubts::create_sandbox;
use crate::support::{
    COUNTER, DEEP_DEFECT, LASSO, OUTBOX, Sandbox, TINY, assert_contains, wait_until,
};

const MODELS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../models");

const ARROW_LEFT: &str = "\u{e012}";
const ARROW_DOWN: &str = "\u{e015}";
const HOME: &str = "\u{e011}";
const DETAIL: &str = "article:not([hidden])";

fn open_report(browser: &Browser, sandbox: &Sandbox, fragment: &str) {
    // A URL that differs only in its fragment would not load the file again.
    browser.open_url("about:blank");
    let path = sandbox.get_path("report.html");
    browser.open_url(&format!("file://{}{fragment}", path.display()));
}

#[test]
#[ignore = "needs Chromium"]
fn selected_step_of_the_deep_defect_is_visible_at_every_width() {
    let sandbox = Sandbox::new(OUTBOX);
    sandbox.check_model(&format!("{DEEP_DEFECT} --report report.html"), 1);
    let browser = Browser::start();
    for viewport @ (width, _) in VIEWPORTS {
        let assert_selected = |index: usize| {
            browser.wait_for_text(DETAIL, &format!("Step {index}:"));
            assert_eq!(browser.get_text("#position"), format!("Step {index} of 37"));
            browser.assert_visible("[aria-current] :is(b, .card), nav button");
            // The panel scrolls vertically if a step changes many fields.
            browser.assert_visible(&format!("{DETAIL} h3, {DETAIL} .field:nth-of-type(-n+3) *"));
            if width >= 900 {
                browser.assert_visible("#timeline header b");
            }
        };
        browser.set_viewport(viewport);
        open_report(&browser, &sandbox, "");
        browser.save_screenshot(&format!("report-{width}.png"));
        assert_selected(37);
        browser.assert_visible("h1");

        open_report(&browser, &sandbox, "#step-20");
        browser.save_screenshot(&format!("report-step-20-{width}.png"));
        assert_selected(20);
        for index in (1..20).rev() {
            browser.click_element("#previous");
            assert_selected(index);
        }
        browser.click_element("#next");
        assert_selected(2);
        browser.click_element("[href='#step-30']");
        assert_selected(30);
    }
}

#[test]
#[ignore = "needs Chromium"]
fn failed_assertion_and_violated_property_are_marked() {
    let browser = Browser::start();
    let assertion = Sandbox::new(COUNTER.replace(
        "count := 0; end;\ninv",
        "assert false \"no reset\"; end;\ninv",
    ));
    assertion.check_model("--report report.html", 1);
    let liveness = Sandbox::new(format!(
        "{COUNTER} liveness \"reaches nine\" count + 1 = 10;"
    ));
    liveness.check_model("--report report.html", 1);
    for viewport in VIEWPORTS {
        browser.set_viewport(viewport);
        open_report(&browser, &assertion, "");
        browser.assert_visible("article .failure");
        assert_contains(
            &browser.get_text(DETAIL),
            "This step fails at line 6: no reset",
        );
        assert!(!browser.get_text(DETAIL).contains("No field changes"));

        open_report(&browser, &liveness, "");
        assert_eq!(
            browser.get_text("[data-fact=violated]"),
            "liveness \"reaches nine\""
        );
        assert_contains(&browser.get_text("[data-fact=holds]"), "count stays small");
        assert!(
            !browser
                .get_text("[data-fact=holds]")
                .contains("reaches nine")
        );
        browser.assert_visible_after_scrolling("[data-fact=violated]");
    }
}

#[test]
#[ignore = "needs Chromium"]
fn report_steps_through_the_schedule_by_keyboard() {
    const DELIVERY_COUNT: &str = "#state [data-field='delivery_count[0]']";
    let sandbox = Sandbox::new(OUTBOX);
    sandbox.check_model(
        &format!("{TINY} --const DEDUPLICATE=false --report report.html"),
        1,
    );
    let browser = Browser::start();
    open_report(&browser, &sandbox, "");
    browser.save_screenshot("report-violation.png");
    assert_contains(
        &browser.get_text("h1"),
        "never delivered twice\" fails for u = 0",
    );
    assert_contains(&browser.get_text("#timeline header b"), "client\n");
    assert_contains(
        &browser.get_text(DETAIL),
        "Step 11: receiver handles delivery",
    );
    assert_contains(
        &browser.get_text("pre.source:not([hidden])"),
        "!DEDUPLICATE",
    );
    assert_eq!(browser.get_text(DELIVERY_COUNT), "2");

    browser.press_key(ARROW_LEFT);
    assert_contains(&browser.get_text(DETAIL), "Step 10:");
    assert_eq!(browser.get_text(DELIVERY_COUNT), "1");
    browser.press_key(HOME);
    assert_eq!(browser.get_text(DELIVERY_COUNT), "0");
    browser.press_key("j");
    assert_eq!(browser.get_text("[aria-current] b"), "1");

    sandbox.check_model(&format!("{TINY} --report report.html"), 0);
    open_report(&browser, &sandbox, "");
    browser.save_screenshot("report-verified.png");
    assert_contains(&browser.get_text("h1"), "Verified");
    assert_contains(
        &browser.get_text("#coverage .missed"),
        "receiver compacts aged records",
    );
}

#[test]
#[ignore = "needs Chromium"]
fn markup_in_a_model_stays_text() {
    const MARKUP: &str = "</script></pre><b class=injected>bold</b>&amp;";
    let sandbox = Sandbox::new(
        COUNTER
            .replace("counter increments", MARKUP)
            .replace("count stays small", MARKUP),
    );
    sandbox.check_model("--const LIMIT=6 --report report.html", 1);
    let browser = Browser::start();
    open_report(&browser, &sandbox, "");
    assert_eq!(browser.get_text(".injected"), "");
    for selector in [
        "title",
        "h1",
        "#timeline",
        "article",
        "pre.source",
        "#coverage",
    ] {
        assert_contains(&browser.get_text(selector), MARKUP);
    }
}

#[test]
#[ignore = "needs Chromium"]
fn loop_and_explanation_of_a_lasso_are_visible() {
    let sandbox = Sandbox::new(LASSO);
    let result = sandbox.check_model("--report report.html", 1);
    let loop_start = &result["violation"]["loop_start"];
    let browser = Browser::start();
    for viewport @ (width, _) in VIEWPORTS {
        browser.set_viewport(viewport);
        open_report(&browser, &sandbox, "");
        browser.save_screenshot(&format!("report-lasso-{width}.png"));
        browser.assert_visible(".loop-note, .repeated");
        let notes = format!("The loop begins\nBack to the state after step {loop_start}");
        assert_eq!(browser.get_text(".loop-note"), notes);
        assert_eq!(
            browser.get_text(".repeated .card"),
            "clock ticks \nclock ticks "
        );
        browser.assert_visible_after_scrolling("#explanation");
        assert_contains(&browser.get_text("#explanation"), "\"server responds\"");
    }
}

#[test]
#[ignore = "needs Chromium"]
fn cause_is_on_the_first_screen() {
    let (browser, sandbox) = (Browser::start(), Sandbox::new(OUTBOX));
    let specification = format!("{MODELS}/Outbox.tla --const");
    for (name, arguments, expected) in [
        (
            "stranded",
            format!("model.m {TINY} --const SCAN_OUTBOX=false"),
            "enables \"relay loads row\"",
        ),
        (
            "refinement",
            format!("{specification} FenceCommits=FALSE"),
            "`applied[u] = 0` is false",
        ),
        (
            "fairness",
            format!("{specification} ScanOutbox=FALSE"),
            "`WF_vars(Apply(u))` does not hold",
        ),
    ] {
        sandbox.run_command(&format!("check {arguments} --report report.html"), 1);
        for viewport @ (width, _) in VIEWPORTS {
            browser.set_viewport(viewport);
            open_report(&browser, &sandbox, "");
            browser.save_screenshot(&format!("report-{name}-{width}.png"));
            assert_contains(&browser.get_text(".cause"), expected);
            browser.assert_visible(".cause:first-child");
        }
    }
}

#[test]
#[ignore = "needs Chromium"]
fn report_scrolls_wraps_and_prints() {
    let name = "IncrementTheCounter".repeat(5);
    let sandbox = Sandbox::new(
        COUNTER
            .replace("counter increments", &name)
            .replace("<= 5", "< 40"),
    );
    sandbox.check_model("--const LIMIT=40 --report report.html", 1);
    let browser = Browser::start();
    browser.set_viewport(VIEWPORTS[0]);
    open_report(&browser, &sandbox, "#step-3");
    browser.assert_visible("[aria-current] .card");

    browser.run_script(
        "document.querySelector('#facts').scrollIntoView({block: 'end'})",
        "",
    );
    let get_offset = || browser.run_script("return scrollY", "").as_f64();
    let offset = get_offset();
    browser.press_key(ARROW_DOWN);
    wait_until(|| get_offset() > offset);
    assert_eq!(browser.get_text("#position"), "Step 3 of 40");

    let command = json!({"cmd": "Emulation.setEmulatedMedia", "params": {"media": "print"}});
    browser.send_command("/goog/cdp/execute", command);
    let are_in_order = "
        const boxes = [...document.querySelectorAll(arguments[0])].map((it) => it.getBoundingClientRect());
        return boxes.every((box, index) => box.height > 0 && box.top >= (boxes[index - 1]?.bottom ?? -Infinity));";
    assert_eq!(
        browser.run_script(are_in_order, ".step, article, #facts, #coverage"),
        true
    );
}

#[test]
#[ignore = "needs Chromium"]
fn actions_without_a_process_share_one_lane() {
    let module = r#"EXTENDS Naturals
CONSTANTS p1, p2
VARIABLES step, owner
Init == step = 0 /\ owner = p1
Acquire(p) == step < 2 /\ p # owner /\ owner' = p /\ step' = step + 1
ExpireLease == step = 2 /\ step' = 3 /\ UNCHANGED owner
DropMessage == step = 3 /\ step' = 4 /\ UNCHANGED owner
Next == ExpireLease \/ DropMessage \/ \E p \in {p1, p2} : Acquire(p)
IsShort == step < 4"#;
    let config = "INIT Init NEXT Next CONSTANTS p1 = p1 p2 = p2 INVARIANT IsShort";
    let sandbox = create_sandbox(module, config);
    sandbox.run_command("check Main.tla --report report.html", 1);
    let browser = Browser::start();
    for viewport in VIEWPORTS.into_iter().filter(|(width, _)| *width >= 900) {
        browser.set_viewport(viewport);
        open_report(&browser, &sandbox, "");
        browser.assert_visible("#timeline header b");
        let lanes = browser.get_text("#timeline header b");
        assert_eq!(lanes, "Step\np2\np1\nother");
    }
}
