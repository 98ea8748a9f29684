//! The configuration file: limits, timeouts, launch settings and the application's parameters.

mod overrides;
mod parameters;
#[cfg(test)]
mod tests;
mod values;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::num::NonZeroU16;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use seqmail::NodeOptions;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::parameters::{check_fork_keys, parse_parameters};
pub(crate) use self::values::parse_size;
use self::values::{Interval, PortRange, Size};

/// A validated configuration. The default is that of an empty file.
#[derive(Clone, Debug, Default)]
pub struct Config {
    text: String,
    document: Document,
    /// The keys of `on_fork`, in the configuration of a hook.
    fork_keys: Vec<String>,
}

impl Config {
    pub fn load(path: &Path) -> Result<Self> {
        let load = || {
            let mut bytes = Vec::new();
            File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
            ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "it exceeds {MAX_FILE_BYTES} bytes");
            Self::parse(str::from_utf8(&bytes).context("expected UTF-8")?)
        };
        load().with_context(|| format!("cannot load configuration file {}", path.display()))
    }

    /// Fails on an unknown key, except in `[application]`: see [`Config::parse_parameters`].
    pub fn parse(text: &str) -> Result<Self> {
        let config =
            Self { text: text.to_owned(), document: toml::from_str(text)?, fork_keys: Vec::new() };
        config.build_node_options(PathBuf::new())?;
        Ok(config)
    }

    /// Returns the `[application]` section as a `T`. A key that `T` does not read is an error: each
    /// must be in the result when it is serialized. For a type with an `alias` or `skip_serializing`,
    /// use [`Config::get_parameter_table`].
    pub fn parse_parameters<T: Serialize + DeserializeOwned>(&self) -> Result<T> {
        check_fork_keys::<T>(&self.fork_keys)?;
        parse_parameters(&self.document.application).map_err(|error| {
            let advice = if self.text.is_empty() { "; pass a file with --config" } else { "" };
            anyhow::anyhow!("{error}{advice}")
        })
    }

    /// For an interpreter: the keys that its type of the parameters must have.
    #[doc(hidden)]
    pub fn get_fork_keys(&self) -> &[String] {
        &self.fork_keys
    }

    pub(crate) fn with_fork_keys(self, keys: &[String]) -> Self {
        Self { fork_keys: keys.to_vec(), ..self }
    }

    /// Returns the `[application]` section, unchecked.
    pub fn get_parameter_table(&self) -> &toml::Table {
        &self.document.application
    }

    /// Returns the file's content.
    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// Returns the default options with `[limits]` and `[timeouts]` applied.
    pub fn build_node_options(&self, data_directory: PathBuf) -> Result<NodeOptions> {
        let mut options = NodeOptions::new(data_directory);
        options.parameters.clone_from(&self.document.application);
        for (name, Size(bytes)) in &self.document.limits {
            if !REMOVED_LIMITS.contains(&&*name.trim().to_lowercase().replace('-', "_")) {
                options.set_limit(name, *bytes)?;
            }
        }
        for (name, Interval(timeout)) in &self.document.timeouts {
            options.set_timeout(name, *timeout)?;
        }
        Ok(options)
    }

    pub(crate) fn get_launch_settings(&self) -> &LaunchSettings {
        &self.document.launch
    }
}

/// The `[launch]` section. `docs/configuration.md` describes each key.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct LaunchSettings {
    pub data_directory: Option<PathBuf>,
    pub nodes_per_machine: NonZeroU16,
    pub interface: Option<String>,
    ports: Option<PortRange>,
    pub disk_bytes_per_node: Option<Size>,
    #[serde(rename = "allow_shared_file_system")]
    pub allows_shared_file_system: bool,
    pub start_timeout: Interval,
    pub client_timeout: Interval,
    pub driver_timeout: Interval,
    pub finish_timeout: Interval,
    pub suspension_timeout: Interval,
    pub storage_timeout: Interval,
    pub checkpoint_interval: Interval,
    #[serde(rename = "export")]
    pub should_export: bool,
    /// No setting any more, but run directories hold the configurations of earlier releases.
    verify_input: Option<bool>,
}

impl LaunchSettings {
    /// Whether release `1e97fc6` has stored no input digests under this configuration.
    pub fn has_stored_no_digests(&self) -> bool {
        self.verify_input == Some(false)
    }

    pub fn get_ports(&self) -> Option<RangeInclusive<u16>> {
        self.ports.clone().map(|PortRange(range)| range)
    }
}

impl Default for LaunchSettings {
    fn default() -> Self {
        Self {
            data_directory: None,
            nodes_per_machine: NonZeroU16::MIN,
            interface: None,
            ports: None,
            disk_bytes_per_node: None,
            allows_shared_file_system: false,
            start_timeout: Interval(Duration::from_secs(300)),
            client_timeout: Interval(Duration::from_secs(60)),
            driver_timeout: Interval(Duration::from_secs(10)),
            finish_timeout: Interval(Duration::from_secs(600)),
            suspension_timeout: Interval(Duration::from_secs(10)),
            storage_timeout: Interval(Duration::from_secs(1800)),
            checkpoint_interval: Interval(Duration::from_secs(600)),
            should_export: true,
            verify_input: None,
        }
    }
}

const MAX_FILE_BYTES: u64 = 16 << 20;
/// They have no effect, but run directories hold the configurations of earlier releases.
const REMOVED_LIMITS: [&str; 2] = ["batching_messages_per_second", "min_route_length"];

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Document {
    limits: BTreeMap<String, Size>,
    timeouts: BTreeMap<String, Interval>,
    launch: LaunchSettings,
    application: toml::Table,
}
