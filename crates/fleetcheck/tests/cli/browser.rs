//! The report and the live page in Chromium, through `chromedriver` on the `PATH`. Screenshots go
//! to `target/tmp`.

use std::path::Path;
use std::process::{Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use serde_json::{Value, json};

use crate::dashboard::{CLUSTER, create_http_agent, start_cluster};
use crate::support::{
    COUNTER, ChildGuard, OUTBOX, Sandbox, TINY, assert_contains, read_after_marker, wait_until,
};

const ARROW_UP: &str = "\u{e013}";
const HOME: &str = "\u{e011}";

/// A WebDriver session.
struct Browser {
    session_url: String,
    _driver: ChildGuard,
}

impl Browser {
    fn start() -> Self {
        let command = Command::new("chromedriver")
            .arg("--port=0")
            .stdout(Stdio::piped())
            .spawn();
        let mut driver = ChildGuard(command.expect("chromedriver is not installed"));
        let port = read_after_marker(driver.0.stdout.take().unwrap(), "successfully on port ");
        let mut arguments = vec![
            "--headless",
            "--window-size=1400,1500",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-quic",
        ];
        arguments.extend(geteuid().is_root().then_some("--no-sandbox"));
        let mut browser = Self {
            session_url: format!("http://127.0.0.1:{}/session", port.trim_end_matches('.')),
            _driver: driver,
        };
        let options = json!({"goog:chromeOptions": {"args": arguments}});
        let session = browser.send_command("", json!({"capabilities": {"alwaysMatch": options}}));
        browser.session_url += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    fn try_command(&self, path: &str, body: Value) -> Result<Value, Value> {
        let response = create_http_agent()
            .post(format!("{}{path}", self.session_url))
            .send_json(body);
        let value = response.unwrap().body_mut().read_json::<Value>().unwrap()["value"].take();
        if value["error"].is_null() {
            Ok(value)
        } else {
            Err(value)
        }
    }

    fn send_command(&self, path: &str, body: Value) -> Value {
        self.try_command(path, body).unwrap()
    }

    fn open_url(&self, url: &str) {
        self.send_command("/url", json!({"url": url}));
    }

    fn open_report(&self, sandbox: &Sandbox) {
        self.open_url(&format!(
            "file://{}",
            sandbox.get_path("report.html").display()
        ));
    }

    fn press_key(&self, key: &str) {
        let events = ["keyDown", "keyUp"].map(|event| json!({"type": event, "value": key}));
        self.send_command(
            "/actions",
            json!({"actions": [{"type": "key", "id": "keyboard", "actions": events}]}),
        );
    }

    /// Returns the text of the elements that match `selector`, separated by newlines.
    fn try_get_text(&self, selector: &str) -> Result<String, Value> {
        let script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent).join('\\n')";
        let text = self.try_command(
            "/execute/sync",
            json!({"script": script, "args": [selector]}),
        )?;
        Ok(text.as_str().unwrap_or_default().to_owned())
    }

    fn get_text(&self, selector: &str) -> String {
        self.try_get_text(selector).unwrap()
    }

    /// Waits for `expected` in a page that reloads itself; a script fails during a reload.
    fn wait_for_text(&self, selector: &str, expected: &str) {
        wait_until(|| {
            self.try_get_text(selector)
                .is_ok_and(|text| text.contains(expected))
        });
    }

    fn save_screenshot(&self, name: &str) {
        let reply = self.send_command(
            "/goog/cdp/execute",
            json!({"cmd": "Page.captureScreenshot", "params": {}}),
        );
        let image = BASE64_STANDARD
            .decode(reply["data"].as_str().unwrap())
            .unwrap();
        std::fs::write(Path::new(env!("CARGO_TARGET_TMPDIR")).join(name), image).unwrap();
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = create_http_agent().delete(&self.session_url).call();
    }
}

#[test]
#[ignore = "needs Chromium"]
fn report_steps_through_the_schedule_by_keyboard() {
    const DETAIL: &str = "article:not([hidden])";
    const DELIVERY_COUNT: &str = "#state [data-field='delivery_count[0]']";
    let sandbox = Sandbox::new(OUTBOX);
    sandbox.check_model(
        &format!("{TINY} --const DEDUPLICATE=false --report report.html"),
        1,
    );
    let browser = Browser::start();
    browser.open_report(&sandbox);
    browser.save_screenshot("report-violation.png");
    assert_contains(
        &browser.get_text("h1"),
        "never delivered twice\" fails for u = 0",
    );
    assert_contains(&browser.get_text("#timeline thead th"), "client\n");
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
    assert_eq!(browser.get_text("tr[aria-current] th"), "1");

    sandbox.check_model(&format!("{TINY} --report report.html"), 0);
    browser.open_report(&sandbox);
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
    browser.open_report(&sandbox);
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
fn live_page_shows_progress_and_a_lost_worker() {
    let sandbox = Sandbox::new("");
    sandbox.write_file("<b>outbox.m", OUTBOX);
    let (_launcher, url) = start_cluster(&sandbox, "--workers 6");
    sandbox.run_command(
        &format!("submit '<b>outbox.m' --symmetry off --full-width {CLUSTER}"),
        0,
    );
    let browser = Browser::start();
    browser.open_url(&url);
    browser.wait_for_text("#levels", "exploring");
    browser.wait_for_text("h1", "Run 1 is running: <b>outbox.m");

    let nodes: Value = serde_json::from_str(&sandbox.read_file("cluster/nodes.json")).unwrap();
    let process_id = Pid::from_raw(nodes[8]["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(process_id, Signal::KILL).unwrap();
    browser.wait_for_text("#events", "worker 8 evicted");
    browser.wait_for_text(".node .failure", "disconnected");
    browser.save_screenshot("live-page.png");
}
