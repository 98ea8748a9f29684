//! Recognizes an unchanged script that reads a cache which an earlier start of it has written.
//!
//! Its code has another id, since it has the cache in place of the cache's sources.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use seqmail::{Code, CodeVersion};
use serde::Deserialize;

use super::saved_code::get_code_directory;

/// The digests of the startup files, as Python's `_startup_manifest.py` writes them.
#[derive(Deserialize)]
struct StartupDigests {
    inputs: BTreeMap<String, String>,
    outputs: BTreeMap<String, String>,
    /// The keys of the absent files that the script has tried to open. A node would read their copies.
    #[serde(default)]
    misses: Vec<String>,
}

/// Of the names of the code's parts that stand for startup files.
const PART_PREFIX: &str = "startup-";

/// Whether `code` differs from `earlier` only by reading files that the launcher of `earlier` has
/// recorded. The nodes then run that copy, and stop if they miss one of its files.
pub fn is_reading_own_caches(
    code: &Code,
    own: &CodeVersion,
    earlier: &CodeVersion,
    run_directory: &Path,
) -> bool {
    let read_digests = || {
        let Code::Files(files) = code else { return None };
        let path = get_code_directory(run_directory, &earlier.id).join(Code::METADATA_KEY);
        let parse = |bytes: &[u8]| serde_json::from_slice::<StartupDigests>(bytes).ok();
        parse(files.get(Code::METADATA_KEY)?).zip(parse(&fs::read(path).ok()?))
    };
    let Some((own_digests, StartupDigests { inputs, outputs, .. })) = read_digests() else {
        return false;
    };
    let is_equal = |name: &String| own.parts.get(name) == earlier.parts.get(name);
    let mut names = own.parts.keys().chain(earlier.parts.keys());
    let is_recorded = |(key, digest)| inputs.get(key).or(outputs.get(key)) == Some(digest);
    own.parts.keys().any(|name| !earlier.parts.contains_key(name))
        && names.all(|name| name.starts_with(PART_PREFIX) || is_equal(name))
        && own_digests.inputs.iter().all(is_recorded)
        && !own_digests.misses.iter().any(|key| inputs.contains_key(key))
}
