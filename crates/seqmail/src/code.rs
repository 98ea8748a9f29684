//! What counts as an application's code, and its digest. `journal/design/code-versions.md` has the
//! design.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use aws_lc_rs::digest::{Context, SHA256};
use object::{Object, ObjectSection, ReadCache, SectionKind};
use seqmail_core::format::code::CodeVersion;
use seqmail_core::format::encode_value;

/// Reading whole sections would cost more in page faults than their digest does.
const DIGEST_BUFFER_BYTES: usize = 64 << 10;

use crate::data_directory::PathContext;

/// The code of an [`App`](crate::App). All nodes of a cluster must have the same.
#[derive(Clone, Debug, Default)]
pub enum Code {
    /// The running executable, without its symbols and debug information.
    #[default]
    Executable,
    /// The source files of an interpreted program, by relative path.
    Files(Arc<BTreeMap<String, Vec<u8>>>),
    /// A name such as a commit id, for hosts that build their own copies. The application answers
    /// for giving different code a different name.
    Declared(String),
}

/// Whether a node may start on a data directory that other code has run on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum CodeUpgrade {
    /// The node refuses to start.
    #[default]
    Refused,
    /// The node may replace the code with this id, and may run beside nodes that still have it.
    From(String),
    /// The node may replace any code, and still rejects nodes with other code. It is for a
    /// supervisor that has its own record of the run's code.
    Supervised,
}

impl Code {
    /// The running executable, also after a build has replaced its file.
    pub const EXECUTABLE_PATH: &str = "/proc/self/exe";

    /// A key of [`Code::Files`] that a launch copies with the code, and that is not part of its id.
    #[doc(hidden)]
    pub const METADATA_KEY: &str = "launch-metadata.json";

    pub fn compute_version(&self) -> io::Result<CodeVersion> {
        let parts = match self {
            Self::Executable => [("the executable".to_owned(), get_executable_digest()?)].into(),
            Self::Files(files) => {
                let files = files.iter().filter(|(name, _)| *name != Self::METADATA_KEY);
                files.map(|(name, bytes)| (name.clone(), compute_digest(bytes))).collect()
            }
            Self::Declared(name) => [("the declared code version".to_owned(), name.clone())].into(),
        };
        Ok(CodeVersion { id: compute_digest(&encode_value(&parts)), parts })
    }
}

/// The id keeps that of the code as its prefix.
pub(crate) fn add_parameters(mut version: CodeVersion, parameters: &toml::Table) -> CodeVersion {
    if !parameters.is_empty() {
        let digest = compute_digest(parameters.to_string().as_bytes());
        version.id = format!("{}-{}", version.id, &digest[..8]);
        version.parts.insert("[application] of the configuration".to_owned(), digest);
    }
    version
}

fn get_executable_digest() -> io::Result<String> {
    static DIGEST: OnceLock<String> = OnceLock::new();
    if let Some(digest) = DIGEST.get() {
        return Ok(digest.clone());
    }
    let path = Path::new(Code::EXECUTABLE_PATH);
    let digest = compute_executable_digest(path).with_path("read", path)?;
    Ok(DIGEST.get_or_init(|| digest).clone())
}

/// Covers the sections that are loaded, except the notes: the build id is a digest of the debug
/// information too, which names the directory of the build.
fn compute_executable_digest(path: &Path) -> io::Result<String> {
    let executable = File::open(path)?;
    let cache = ReadCache::new(&executable);
    let file = object::File::parse(&cache).map_err(io::Error::other)?;
    let mut context = Context::new(&SHA256);
    let mut sections = (file.sections())
        .filter(|section| section.address() != 0 && section.kind() != SectionKind::Note)
        .peekable();
    if sections.peek().is_none() {
        return Err(io::Error::other("it has no section headers; use App::set_code"));
    }
    let mut buffer = vec![0; DIGEST_BUFFER_BYTES];
    for (start, length) in sections.filter_map(|section| section.file_range()) {
        for offset in (0..length).step_by(buffer.len()) {
            let part = &mut buffer[..DIGEST_BUFFER_BYTES.min((length - offset) as usize)];
            executable.read_exact_at(part, start + offset)?;
            context.update(part);
        }
    }
    Ok(format_digest(context))
}

fn compute_digest(bytes: &[u8]) -> String {
    let mut context = Context::new(&SHA256);
    context.update(bytes);
    format_digest(context)
}

/// 64 bits suffice, since the differences are accidents.
fn format_digest(context: Context) -> String {
    hex::encode(&context.finish().as_ref()[..8])
}
