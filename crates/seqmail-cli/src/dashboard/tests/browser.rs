//! Headless Chromium, driven through ChromeDriver's WebDriver endpoint.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;
use ureq::Agent;

use super::reserve_ports;

pub const INSTALL_HINT: &str = "a test program is missing; scripts/test installs it";

pub struct Browser {
    agent: Agent,
    session_url: String,
    driver: Child,
    /// The browser's profile and temporary files.
    _directory: TempDir,
}

impl Browser {
    pub fn start() -> Self {
        let directory = TempDir::new().unwrap();
        // With `--port=0` it exits if the port that it gets for one IP version is taken for the other.
        let reservation = reserve_ports("127.0.0.1", None, 1).unwrap();
        let port = reservation[0].get_port();
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={port}")).env("TMPDIR", directory.path());
        let mut driver = command.stdout(Stdio::piped()).spawn().expect(INSTALL_HINT);
        let (mut reader, mut output) =
            (BufReader::new(driver.stdout.as_mut().unwrap()), String::new());
        while !output.contains("successfully on port") {
            assert!(reader.read_line(&mut output).unwrap() > 0, "chromedriver exited: {output}");
        }
        let session_url = format!("http://127.0.0.1:{port}/session");
        let mut browser = Self { agent: build_agent(), session_url, driver, _directory: directory };

        // No other name resolves, so the page cannot depend on an external asset.
        let resolver_rules =
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.1";
        let flags = "--headless --disable-gpu --disable-quic --disable-dev-shm-usage \
                     --disable-background-networking --disable-component-update --no-proxy-server \
                     --window-size=1360,1200";
        let mut arguments: Vec<_> = flags.split_whitespace().chain([resolver_rules]).collect();
        // Chromium does not start its sandbox as root.
        arguments.extend(nix::unistd::geteuid().is_root().then_some("--no-sandbox"));
        let capabilities = json!({
            "goog:chromeOptions": { "args": arguments },
            "goog:loggingPrefs": { "browser": "SEVERE" },
        });
        let session = browser.post("", json!({ "capabilities": { "alwaysMatch": capabilities } }));
        browser.session_url += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    pub fn open(&self, url: &str) {
        self.post("/url", json!({ "url": url }));
    }

    /// Returns the text of each visible element that matches `selector`.
    pub fn list_texts(&self, selector: &str) -> Vec<String> {
        let script = "return [...document.querySelectorAll(arguments[0])]
            .filter((element) => element.checkVisibility()).map((element) => element.innerText)";
        let texts = self.post("/execute/sync", json!({ "script": script, "args": [selector] }));
        serde_json::from_value(texts).unwrap()
    }

    pub fn get_text(&self, selector: &str) -> String {
        self.list_texts(selector).join("\n")
    }

    pub fn set_viewport_width(&self, width: u32) {
        let params =
            json!({ "width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false });
        self.post(
            "/goog/cdp/execute",
            json!({ "cmd": "Emulation.setDeviceMetricsOverride", "params": params }),
        );
    }

    /// Returns the text of each match of `selector` that is cut off, or extends past its container.
    pub fn list_clipped_texts(&self, selector: &str) -> Value {
        let script = "const getRight = (element) => element.getBoundingClientRect().right;
            const isClipped = (element) => element.scrollWidth > element.clientWidth + 1
                || getRight(element) > getRight(element.closest('.scroll, section')) + 1;
            return [...document.querySelectorAll(arguments[0])]
                .filter(isClipped)
                .map((element) => element.innerText)";
        self.post("/execute/sync", json!({ "script": script, "args": [selector] }))
    }

    pub fn click(&self, selector: &str) {
        self.post(&format!("{}/click", self.find_element(selector)), json!({}));
    }

    pub fn type_text(&self, selector: &str, text: &str) {
        self.post(&format!("{}/value", self.find_element(selector)), json!({ "text": text }));
    }

    /// Returns the exceptions, policy violations and failed requests since the last call.
    pub fn take_errors(&self) -> Value {
        self.post("/se/log", json!({ "type": "browser" }))
    }

    fn find_element(&self, selector: &str) -> String {
        let element = self.post("/element", json!({ "using": "css selector", "value": selector }));
        let id = element.as_object().unwrap().values().next().unwrap();
        format!("/element/{}", id.as_str().unwrap())
    }

    fn post(&self, path: &str, body: Value) -> Value {
        let request = self.agent.post(format!("{}{path}", self.session_url));
        let mut response = request.send_json(body).unwrap();
        let mut result: Value = response.body_mut().read_json().unwrap();
        assert!(response.status().is_success(), "WebDriver command {path:?} failed: {result}");
        result["value"].take()
    }
}

pub fn build_agent() -> Agent {
    Agent::config_builder().proxy(None).http_status_as_error(false).build().into()
}

impl Drop for Browser {
    fn drop(&mut self) {
        // Ending the session ends Chromium.
        let _ = self.agent.delete(&self.session_url).call();
        let _ = self.driver.kill().and_then(|()| self.driver.wait());
    }
}
