//! The record of the code that has run on a data directory.

use std::io::{ErrorKind, Write};
use std::time::SystemTime;

use seqmail_core::format::code::CodeVersion;
use seqmail_core::node::Node as Core;
use serde::{Deserialize, Serialize};

use super::application::ApplicationRecord;
use super::files::{PathContext, write_atomically};
use super::{DataDirectory, DataDirectoryError};
use crate::{App, CodeUpgrade};

const CODE_FILE: &str = "code.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct CodeFile {
    format_version: u32,
    /// Oldest first.
    versions: Vec<CodeEntry>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CodeEntry {
    /// The Unix time in seconds at which the code first started on this directory.
    pub start_time: u64,
    #[serde(flatten)]
    pub version: CodeVersion,
}

impl DataDirectory {
    /// Refuses `app` or its code, or returns the versions that have run here. A directory without a
    /// journal takes any program.
    pub fn check_program(
        &self,
        app: &App,
        version: &CodeVersion,
        upgrade: &CodeUpgrade,
    ) -> Result<Vec<CodeEntry>, DataDirectoryError> {
        if self.identity.segment_count == 0 {
            return Ok(Vec::new());
        }
        self.identity.application.merge(ApplicationRecord::new(app), &self.path)?;
        let versions = self.read_code()?;
        if let Some(entry) = versions.last().filter(|entry| entry.version.id != version.id) {
            self.check_upgrade(&entry.version, version, upgrade)?;
        }
        Ok(versions)
    }

    /// Records `app` as the owner, and adds `version` to what `check_program` has returned. Call it
    /// after recovery, so that a journal that is refused stays unchanged.
    pub fn record_program(
        &mut self,
        app: &App,
        core: &Core,
        version: &CodeVersion,
        mut versions: Vec<CodeEntry>,
    ) -> Result<Vec<CodeEntry>, DataDirectoryError> {
        self.bind_application(app, core)?;
        if versions.last().is_some_and(|entry| entry.version.id == version.id) {
            return Ok(versions);
        }
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        versions.push(CodeEntry { start_time, version: version.clone() });
        let content = CodeFile { format_version: FORMAT_VERSION, versions };
        write_atomically(&self.path.join(CODE_FILE), |file| {
            file.write_all(&serde_json::to_vec_pretty(&content)?)
        })?;
        Ok(content.versions)
    }

    fn check_upgrade(
        &self,
        recorded: &CodeVersion,
        version: &CodeVersion,
        upgrade: &CodeUpgrade,
    ) -> Result<(), DataDirectoryError> {
        let differences = version.format_differences(recorded);
        let (found, expected) = (recorded.id.clone(), version.id.clone());
        if *upgrade != CodeUpgrade::Supervised && *upgrade != CodeUpgrade::From(found.clone()) {
            let path = self.path.clone();
            return Err(DataDirectoryError::OtherCode { path, found, expected, differences });
        }
        tracing::warn!("replacing code {found} with {expected}, which differs in {differences}");
        Ok(())
    }

    /// A record that is missing or damaged is like an empty disk: the peers still compare the code.
    fn read_code(&self) -> Result<Vec<CodeEntry>, DataDirectoryError> {
        let path = self.path.join(CODE_FILE);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            result => result.with_path("read", &path)?,
        };
        match serde_json::from_slice(&bytes) {
            Ok(CodeFile { format_version: FORMAT_VERSION, versions }) => Ok(versions),
            Ok(CodeFile { format_version: version, .. }) => {
                Err(DataDirectoryError::UnsupportedCodeRecord { path, version })
            }
            Err(error) => {
                tracing::error!(%error, "{} is damaged, and is replaced", path.display());
                Ok(Vec::new())
            }
        }
    }
}
