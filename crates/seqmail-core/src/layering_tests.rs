//! Checks that the crate's top-level modules import only downward, and so have no cycle.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// From the bottom up. A module may import only from earlier layers.
const LAYERS: &[&[&str]] = &[
    &["planted_bugs", "id", "time", "prefetch"],
    &["config", "encoding", "frame", "rate_limit", "creation_check"],
    &["types", "io"],
    &["metrics"],
    &["placement"],
    &["status"],
    &["format"],
    &["link", "journal", "turn", "consensus", "crash_ledger", "speed"],
    &["checkpoint", "reduction", "inspection", "failure_detector"],
    &["image", "client"],
    &["storage", "outbox", "migration"],
    &["replication", "gossip"],
    &["shard", "controller"],
    &["node", "fuzzing"],
];

#[test]
fn modules_import_only_from_lower_layers() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut upward_imports = BTreeSet::new();
    for path in list_source_files(&root, "") {
        let module = path.split(['/', '.']).next().unwrap();
        let source = fs::read_to_string(root.join(&path)).unwrap();
        let layer = find_layer(module).unwrap_or_else(|| panic!("add `{module}` to `LAYERS`"));
        for imported in list_imported_modules(&source, &path) {
            if imported != module && find_layer(&imported) >= Some(layer) {
                upward_imports.insert((path.clone(), imported));
            }
        }
    }
    assert!(upward_imports.is_empty(), "move the items of {upward_imports:?} to a lower layer");
}

#[test]
fn imports_are_found_in_code_but_not_in_comments_or_tests() {
    let source = "use crate::link::Links; // crate::node\nfn get() -> crate::shard::Host {}\n\
                  use super::super::outbox::Outbox;\nuse super::sibling;\n\
                  #[cfg(test)]\nmod tests {\n    use crate::client;\n}\n";
    assert_eq!(list_imported_modules(source, "image/state.rs"), ["link", "shard", "outbox"]);
}

fn find_layer(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&module))
}

/// Returns the paths, relative to `root`, of the files under `prefix` that are not tests.
fn list_source_files(root: &Path, prefix: &str) -> Vec<String> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(root.join(prefix)).unwrap().map(Result::unwrap) {
        let path = format!("{prefix}{}", entry.file_name().display());
        if path == "lib.rs" || path.trim_end_matches(".rs").ends_with("tests") {
            continue;
        } else if entry.path().is_dir() {
            paths.extend(list_source_files(root, &format!("{path}/")));
        } else if path.ends_with(".rs") {
            paths.push(path);
        }
    }
    paths
}

/// `source` is the content of the file `path`.
fn list_imported_modules(source: &str, path: &str) -> Vec<String> {
    let depth = path.matches('/').count() + usize::from(!path.ends_with("/mod.rs"));
    let relative_root = "super::".repeat(depth);
    let code = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let mut modules = Vec::new();
    for line in code.lines().filter_map(|line| line.split("//").next()) {
        for suffix in line.replace(&relative_root, "crate::").split("crate::").skip(1) {
            let name = suffix.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap();
            assert!(!name.is_empty(), "{path} must have one `use` for each top-level module");
            modules.push(name.to_owned());
        }
    }
    modules
}
