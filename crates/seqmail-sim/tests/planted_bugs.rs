//! Keeps the patches of `scripts/planted-bugs` in step with the code that they change.

use std::fs;
use std::path::Path;

/// The patches have no context, so `git apply` finds each hunk by the lines that it removes.
#[test]
fn each_hunk_matches_exactly_one_range_of_its_file() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut patch_count = 0;
    for entry in fs::read_dir(crate_directory.join("planted-bugs")).unwrap() {
        let patch_path = entry.unwrap().path();
        let patch = fs::read_to_string(&patch_path).unwrap();
        let files: Vec<_> = patch.split("\n--- a/").skip(1).collect();
        assert!(!files.is_empty(), "{patch_path:?} changes no file");
        for file in files {
            let path = file.lines().next().unwrap();
            let source = fs::read_to_string(crate_directory.join("../..").join(path)).unwrap();
            for hunk in file.split("\n@@ ").skip(1) {
                let removed: Vec<_> =
                    hunk.lines().skip(1).filter_map(|line| line.strip_prefix('-')).collect();
                let match_count = source.matches(&format!("\n{}\n", removed.join("\n"))).count();
                assert_eq!(
                    match_count, 1,
                    "update {patch_path:?}: {path} no longer has {removed:?} once"
                );
            }
        }
        patch_count += 1;
    }
    assert!(patch_count >= 10);
}
