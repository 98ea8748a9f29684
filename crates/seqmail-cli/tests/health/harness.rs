//! Node processes, and the four views of their health.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Output};
use std::thread;
use std::time::Duration;

use seqmail::testing::{TIMEOUT, allocate_address, wait_until};
use seqmail::{ActorId, Address, Client, ClusterFile};
use seqmail_cli::local_cluster::ChildProcess;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::application::{MODULE_COUNT, Module, build_app};
use crate::browser::{Browser, build_agent};

/// Makes this program act as the application.
pub const APPLICATION_VARIABLE: &str = "SEQMAIL_TEST_APPLICATION";

/// A working directory with `config.toml`, and the processes that run in it.
pub struct Workspace {
    /// Node `index` is on machine `host{index}`. Dropped before the directory.
    pub nodes: Vec<Option<ChildProcess>>,
    pub addresses: Vec<String>,
    /// Where the nodes listen. It differs from `addresses` behind proxies.
    pub listen_addresses: Vec<String>,
    pub cluster_path: &'static str,
    directory: TempDir,
}

/// A `dashboard` process, and a browser on its page.
pub struct Dashboard {
    pub browser: Browser,
    url: String,
    _process: ChildProcess,
}

impl Workspace {
    pub fn new(node_count: usize) -> Self {
        let addresses: Vec<_> = (0..node_count).map(|_| allocate_address()).collect();
        let workspace = Self {
            nodes: addresses.iter().map(|_| None).collect(),
            listen_addresses: addresses.clone(),
            addresses,
            cluster_path: "cluster.toml",
            directory: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
        };
        let config = "[limits]\njournal_segment_bytes = '1MiB'\njournal_target_bytes = '8MiB'\n\
                      [timeouts]\nstall = 3\n";
        fs::write(workspace.get_path("config.toml"), config).unwrap();
        workspace
    }

    /// Starts the nodes, creates the cluster, and returns once it is redundant.
    pub fn create_cluster(&mut self) -> Client {
        let file = ClusterFile::generate(self.addresses.clone()).unwrap();
        file.save_new(&self.get_path(self.cluster_path)).unwrap();
        (0..self.nodes.len()).for_each(|index| self.start_node(index));
        Client::create_cluster(&file, TIMEOUT).unwrap();
        let client = Client::connect_with_timeout(&file, &build_app(), "test", TIMEOUT).unwrap();
        client.wait_until_redundant().unwrap();
        client
    }

    pub fn start_node(&mut self, index: usize) {
        let (address, listen_address) = (&self.addresses[index], &self.listen_addresses[index]);
        self.nodes[index] = Some(self.start_command(&format!(
            "node --config config.toml --data-dir data{index} --machine host{index} \
             --address {address} --listen {listen_address}"
        )));
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn create_file(&self, name: &str) {
        fs::write(self.get_path(name), "").unwrap();
    }

    pub fn remove_file(&self, name: &str) {
        fs::remove_file(self.get_path(name)).unwrap();
    }

    /// Its output is appended to a file that is named after the subcommand.
    pub fn start_command(&self, arguments: &str) -> ChildProcess {
        let path = self.get_path(&format!("{}.log", arguments.split(' ').next().unwrap()));
        let log = File::options().create(true).append(true).open(path).unwrap();
        ChildProcess::spawn(self.build_command(arguments), log).unwrap()
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    pub fn start_dashboard(&self) -> Dashboard {
        let process = self.start_command("dashboard --listen 127.0.0.1:0 --interval 0.25");
        let url = wait_until("the dashboard prints its URL", || {
            let log = fs::read_to_string(self.get_path("dashboard.log")).unwrap();
            Some(log.split_once("Dashboard: ")?.1.split_once('\n')?.0.to_owned())
        });
        let browser = Browser::start();
        browser.open(&url);
        Dashboard { browser, url, _process: process }
    }

    /// Waits until `status` has a verdict that starts with `headline`, and returns its report.
    #[track_caller]
    pub fn wait_for_status(&self, headline: &str, expected_exit_status: i32) -> Value {
        let (report, exit_status) = wait_for_text("status", headline, || {
            let output = self.run_command("status --json");
            let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            let verdict = &report["verdict"];
            let text = format!("{} {verdict}", verdict["headline"].as_str().unwrap_or_default());
            (text.starts_with(headline), text, (report, output.status.code()))
        });
        assert_eq!(exit_status, Some(expected_exit_status), "{report:#}");
        report
    }

    /// Also waits until the page and the metrics have that verdict.
    #[track_caller]
    pub fn wait_for_verdict(
        &self,
        dashboard: &Dashboard,
        headline: &str,
        exit_status: i32,
    ) -> Value {
        let report = self.wait_for_status(headline, exit_status);
        wait_for_text("the page", headline, || {
            let text = dashboard.browser.get_text("#verdict");
            (text.to_lowercase().starts_with(&headline.to_lowercase()), text, ())
        });
        let series = format!("\nseqmail_health{{state={}}} 1\n", report["verdict"]["state"]);
        wait_for_text("the metrics", &series, || {
            let text = dashboard.fetch_metrics();
            (text.contains(&series), text, ())
        });
        assert_eq!(dashboard.browser.take_errors(), json!([]));
        report
    }

    /// Waits until the output of `events` has each of `parts`, in that order.
    #[track_caller]
    pub fn wait_for_events(&self, arguments: &str, parts: &[&str]) {
        wait_for_parts("`events`", parts.iter(), || {
            String::from_utf8(self.run_command(&format!("events {arguments}")).stdout).unwrap()
        });
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.env(APPLICATION_VARIABLE, "ring").env("SEQMAIL_CLUSTER", self.cluster_path);
        command.env_remove("SLURM_JOB_ID").env_remove("SEQMAIL_LOG");
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        command
    }
}

impl Dashboard {
    pub fn fetch_metrics(&self) -> String {
        let response = build_agent().get(format!("{}metrics", self.url)).call();
        response.unwrap().body_mut().read_to_string().unwrap()
    }

    /// Waits until the element has each of `parts`, in that order.
    #[track_caller]
    pub fn wait_for_element(&self, selector: &str, parts: &[&str]) {
        wait_for_parts(selector, parts.iter(), || self.browser.get_text(selector));
    }
}

pub fn start_ring(client: &Client) {
    (0..MODULE_COUNT).for_each(|key| client.send(Address::<Module>::new(key), &()).unwrap());
}

pub fn find_machine(client: &Client, actor: impl Into<ActorId>) -> String {
    let table = client.get_status().unwrap().table.unwrap();
    let primary = table.get_assignment(table.shard_map.get_shard(actor.into())).unwrap().primary;
    table.members[&primary.unwrap()].machine.clone()
}

#[track_caller]
fn wait_for_parts<'a>(
    source: &str,
    parts: impl Iterator<Item = &'a &'a str> + Clone,
    read_text: impl Fn() -> String,
) {
    wait_for_text(source, &format!("{:?}", parts.clone().collect::<Vec<_>>()), || {
        let text = read_text();
        let rest = parts.clone().try_fold(&*text, |rest, part| Some(rest.split_once(*part)?.1));
        (rest.is_some(), text, ())
    });
}

/// `read` returns whether its text is as expected, the text, and the result. A timeout shows the text.
#[track_caller]
fn wait_for_text<T>(source: &str, expected: &str, read: impl Fn() -> (bool, String, T)) -> T {
    let deadline = std::time::Instant::now() + TIMEOUT;
    loop {
        let (is_expected, text, result) = read();
        if is_expected {
            return result;
        }
        assert!(std::time::Instant::now() < deadline, "{source} lacks {expected}:\n{text}");
        thread::sleep(Duration::from_millis(100));
    }
}
