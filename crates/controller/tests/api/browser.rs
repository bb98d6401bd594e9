//! Chromium without a window, driven through WebDriver.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_api::wire::{base_url, http_client};
use tidewater_transport::Security;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::cluster::{Cluster, until};

/// The only name that the browser can resolve. It leads to the first controller.
pub(crate) const HOST: &str = "tidewater.test";

pub(crate) struct Browser {
    driver: Child,
    url: String,
    http: reqwest::Client,
    /// Dropped after the processes have ended.
    home: TempDir,
}

impl Browser {
    pub(crate) async fn start() -> Self {
        until(Self::try_a_port).await
    }

    /// Left to itself, the driver picks a port that is free for IPv6, and fails if IPv4 has it.
    async fn try_a_port() -> Option<Self> {
        let home = TempDir::new().unwrap();
        let port = fastrand::u16(20_000..27_000);
        let mut command = Command::new("chromedriver");
        command
            .arg(format!("--port={port}"))
            .envs(["HOME", "TMPDIR"].map(|name| (name, home.path())))
            .process_group(0);
        let mut driver = command
            .stdout(Stdio::piped())
            .spawn()
            .expect("Debian's chromium-driver");
        let output = tokio::process::ChildStdout::from_std(driver.stdout.take().unwrap()).unwrap();
        let url = format!("http://127.0.0.1:{port}/session");
        let browser = Self {
            driver,
            url,
            http: http_client(&Security::insecure()),
            home,
        };
        let mut lines = BufReader::new(output).lines();
        while !lines
            .next_line()
            .await
            .unwrap()?
            .contains("started successfully")
        {}
        Some(browser)
    }

    /// Where Chromium keeps its certificates. Fill it before [`Browser::open`].
    pub(crate) fn certificate_database(&self) -> PathBuf {
        self.home.path().join(".pki/nssdb")
    }

    pub(crate) async fn open(&mut self, cluster: &Cluster) {
        let names = format!(
            "--host-resolver-rules=MAP {HOST} {}, MAP * ~NOTFOUND",
            cluster.addresses[0]
        );
        let profile = format!("--user-data-dir={}/profile", self.home.path().display());
        let any_certificate = json!({ "*,*": { "setting": { "filters": [{}] } } });
        let options = json!({
            "args": ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-dev-shm-usage",
                     "--remote-debugging-pipe", "--window-size=1400,1400", profile, names],
            "prefs": { "profile.content_settings.exceptions.auto_select_certificate": any_certificate },
        });
        let wishes =
            json!({ "goog:chromeOptions": options, "goog:loggingPrefs": { "browser": "SEVERE" } });
        let session = self
            .call("", json!({ "capabilities": { "alwaysMatch": wishes } }))
            .await;
        self.url = format!("{}/{}", self.url, session["sessionId"].as_str().unwrap());
        self.call("/url", json!({ "url": base_url(HOST, &cluster.security) }))
            .await;
    }

    pub(crate) async fn resize(&self, width: u32, height: u32) {
        let size = json!({ "width": width, "height": height });
        self.call("/window/rect", size).await;
    }

    pub(crate) async fn evaluate(&self, expression: &str) -> Value {
        self.call(
            "/execute/sync",
            json!({ "script": format!("return {expression}"), "args": [] }),
        )
        .await
    }

    /// The text of whatever matches `selector`, once that includes `wanted`.
    pub(crate) async fn see(&self, selector: &str, wanted: &str) -> String {
        println!("looking for {wanted:?} in {selector}");
        let text = format!(
            "[...document.querySelectorAll({selector:?})].map((it) => it.innerText).join()"
        );
        until(async || {
            let text = self.evaluate(&text).await.as_str()?.to_owned();
            text.contains(wanted).then_some(text)
        })
        .await
    }

    pub(crate) async fn count(&self, selector: &str) -> u64 {
        let count = self
            .evaluate(&format!("document.querySelectorAll({selector:?}).length"))
            .await;
        count.as_u64().unwrap()
    }

    /// Clicks the first match of `selector` with the mouse.
    ///
    /// An update can move it while the pointer is on its way, and the driver does not always notice. So a
    /// click that lands elsewhere is kept from the page, and made again.
    pub(crate) async fn click(&self, selector: &str) {
        println!("clicking {selector}");
        let guard = format!(
            "void (window.hasHit = false, addEventListener('click', function guard(event) {{
                window.hasHit = document.querySelector({selector:?})?.contains(event.target);
                if (window.hasHit) return removeEventListener('click', guard, true);
                event.preventDefault();
                event.stopPropagation();
            }}, true))"
        );
        self.evaluate(&guard).await;
        until(async || {
            if let Err(error) = self.try_to_act(selector, "click", json!({})).await {
                println!("{error}");
            }
            (self.evaluate("window.hasHit").await == true).then_some(())
        })
        .await
    }

    /// Types `text` into the first match of `selector`.
    pub(crate) async fn type_into(&self, selector: &str, text: &str) {
        let typed = self.try_to_act(selector, "value", json!({ "text": text }));
        typed.await.unwrap();
    }

    async fn try_to_act(
        &self,
        selector: &str,
        action: &str,
        details: Value,
    ) -> Result<Value, String> {
        let query = json!({ "using": "css selector", "value": selector });
        let found = self.try_to_call("/element", query).await?;
        let id = found.as_object().unwrap().values().next().unwrap();
        let path = format!("/element/{}/{action}", id.as_str().unwrap());
        self.try_to_call(&path, details).await
    }

    /// Exceptions, failed requests and breaches of the page's policy, since the last call.
    pub(crate) async fn complaints(&self) -> Value {
        self.call("/se/log", json!({ "type": "browser" })).await
    }

    /// For looking at, if `TIDEWATER_SCREENSHOTS` names a directory.
    pub(crate) async fn screenshot(&self, name: &str) {
        let Some(directory) = std::env::var_os("TIDEWATER_SCREENSHOTS") else {
            return;
        };
        let request = json!({ "cmd": "Page.captureScreenshot", "params": {} });
        let image = self.call("/goog/cdp/execute", request).await;
        let encoded = self.home.path().join("screenshot");
        std::fs::write(&encoded, image["data"].as_str().unwrap()).unwrap();
        let decoded = Command::new("base64")
            .arg("--decode")
            .arg(encoded)
            .output()
            .unwrap();
        std::fs::write(
            Path::new(&directory).join(format!("{name}.png")),
            decoded.stdout,
        )
        .unwrap();
    }

    async fn call(&self, path: &str, body: Value) -> Value {
        self.try_to_call(path, body).await.unwrap()
    }

    async fn try_to_call(&self, path: &str, body: Value) -> Result<Value, String> {
        let answer = self
            .http
            .post(format!("{}{path}", self.url))
            .json(&body)
            .send()
            .await
            .unwrap();
        let status = answer.status();
        let mut answer = answer.json::<Value>().await.unwrap();
        match status.is_success() {
            true => Ok(answer["value"].take()),
            false => Err(format!("{path} {body}: {answer}")),
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.driver), Signal::KILL);
        let _ = self.driver.wait();
    }
}
