//! The HTML report, opened from a file.

use super::{Browser, VIEWPORTS};
use crate::support::{COUNTER, DEEP_DEFECT, LASSO, OUTBOX, Sandbox, TINY, assert_contains};

const ARROW_UP: &str = "\u{e013}";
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

    browser.press_key(ARROW_UP);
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
