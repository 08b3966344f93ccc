//! The report and the live page in Chromium, through `chromedriver` on the `PATH`. Screenshots go
//! to `target/tmp`.

mod live_page;
mod report;

use std::path::Path;
use std::process::{Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::geteuid;
use serde_json::{Value, json};

use crate::dashboard::create_http_agent;
use crate::support::{ChildGuard, read_after_marker, wait_until};

/// A phone, a narrow window and a laptop, in CSS pixels.
const VIEWPORTS: [(u32, u32); 3] = [(390, 844), (900, 700), (1280, 720)];

/// Returns, for each element that matches, whether all of it is in the viewport and uncovered.
const VISIBILITY_SCRIPT: &str = "
    return [...document.querySelectorAll(arguments[0])].map((element) =>
        element.checkVisibility() && [...element.getClientRects()].every((box) =>
            [[box.left + 2, box.top + 2], [box.right - 2, box.bottom - 2]].every(([x, y]) =>
                element.contains(document.elementFromPoint(x, y)))))";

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

    fn send_command(&self, path: &str, body: Value) -> Value {
        let response = create_http_agent()
            .post(format!("{}{path}", self.session_url))
            .send_json(body);
        let value = response.unwrap().body_mut().read_json::<Value>().unwrap()["value"].take();
        assert!(value["error"].is_null(), "{path}: {value}");
        value
    }

    /// Runs `script` with `selector` as `arguments[0]`.
    fn run_script(&self, script: &str, selector: &str) -> Value {
        self.send_command(
            "/execute/sync",
            json!({"script": script, "args": [selector]}),
        )
    }

    fn set_viewport(&self, (width, height): (u32, u32)) {
        let metrics =
            json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false});
        let command = json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics});
        self.send_command("/goog/cdp/execute", command);
    }

    fn open_url(&self, url: &str) {
        self.send_command("/url", json!({"url": url}));
    }

    fn click_element(&self, selector: &str) {
        let found = self.send_command(
            "/element",
            json!({"using": "css selector", "value": selector}),
        );
        let id = found.as_object().unwrap().values().next().unwrap();
        self.send_command(
            &format!("/element/{}/click", id.as_str().unwrap()),
            json!({}),
        );
    }

    fn press_key(&self, key: &str) {
        let events = ["keyDown", "keyUp"].map(|event| json!({"type": event, "value": key}));
        self.send_command(
            "/actions",
            json!({"actions": [{"type": "key", "id": "keyboard", "actions": events}]}),
        );
    }

    /// Returns the text of the elements that match `selector`, separated by newlines.
    fn get_text(&self, selector: &str) -> String {
        let script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent).join('\\n')";
        self.run_script(script, selector)
            .as_str()
            .unwrap()
            .to_owned()
    }

    #[track_caller]
    fn wait_for_text(&self, selector: &str, expected: &str) {
        wait_until(|| self.get_text(selector).contains(expected));
    }

    /// Asserts that `selector` matches, and that the user sees every match without scrolling.
    #[track_caller]
    fn assert_visible(&self, selector: &str) {
        let flags: Vec<bool> =
            serde_json::from_value(self.run_script(VISIBILITY_SCRIPT, selector)).unwrap();
        let width = self.run_script("return innerWidth", "");
        assert!(
            !flags.is_empty() && !flags.contains(&false),
            "{selector} at {width} px: {flags:?}"
        );
        let overflow =
            "const root = document.documentElement; return root.scrollWidth - root.clientWidth";
        assert_eq!(
            self.run_script(overflow, ""),
            0,
            "the page scrolls sideways at {width} px"
        );
    }

    #[track_caller]
    fn assert_visible_after_scrolling(&self, selector: &str) {
        let script = "document.querySelector(arguments[0]).scrollIntoView({block: 'center'})";
        self.run_script(script, selector);
        self.assert_visible(selector);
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
