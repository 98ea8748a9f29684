//! Detects whether integer arithmetic panics at an overflow throughout the application.
//!
//! No stable `cfg` tells. But the operator methods of `std` follow the setting of the crate that
//! generates their code, and a generic function is generated in the crate that instantiates it.

use std::any::Any;
use std::cell::Cell;
use std::hint::black_box;
use std::ops::Add;
use std::panic::{self, UnwindSafe};
use std::sync::Once;

thread_local! {
    static IS_PANIC_EXPECTED: Cell<bool> = const { Cell::new(false) };
}

/// Whether both the crate that passes its type as `T` and this dependency have the checks. A setting
/// for some packages could omit the library that has the arithmetic.
pub fn has_overflow_checks<T>() -> bool {
    has_own_overflow_checks() && detect_overflow_checks::<T>()
}

#[inline(never)]
fn has_own_overflow_checks() -> bool {
    struct LocalType;
    detect_overflow_checks::<LocalType>()
}

#[allow(clippy::extra_unused_type_parameters, reason = "`T` selects the generating crate")]
fn detect_overflow_checks<T>() -> bool {
    catch_expected_panic(|| black_box(u8::MAX).add(black_box(1))).is_err()
}

/// Like `catch_unwind`, without a call of the panic hook.
pub fn catch_expected_panic<R>(
    run: impl FnOnce() -> R + UnwindSafe,
) -> Result<R, Box<dyn Any + Send>> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_PANIC_EXPECTED.get() {
                previous_hook(info);
            }
        }));
    });
    IS_PANIC_EXPECTED.set(true);
    let result = panic::catch_unwind(run);
    IS_PANIC_EXPECTED.set(false);
    result
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::process::Command;

    const MAIN: &str = "struct Sum;
        fn main() { print!(\"{}\", overflow_checks::has_overflow_checks::<Sum>()); }";

    fn compile(directory: &Path, level: u8, has_checks: bool, arguments: &[&str]) {
        let status = Command::new(std::env::var_os("RUSTC").unwrap_or("rustc".into()))
            .args([format!("-Copt-level={level}"), format!("-Coverflow-checks={has_checks}")])
            .arg("--edition=2024")
            .args(arguments)
            .current_dir(directory)
            .status();
        assert!(status.unwrap().success());
    }

    /// Compiles this file alone, since every crate of a test has the checks.
    #[test]
    fn application_and_its_dependencies_need_the_checks_and_nothing_is_printed() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        std::fs::write(directory.join("main.rs"), MAIN).unwrap();
        let library = concat!(env!("CARGO_MANIFEST_DIR"), "/src/overflow_checks.rs");
        let settings = [[true, true], [true, false], [false, true]];
        for (level, checks) in [0, 3].into_iter().flat_map(|level| settings.map(|it| (level, it))) {
            compile(directory, level, checks[0], &["--crate-type=rlib", library]);
            compile(directory, level, checks[1], &["--extern=overflow_checks", "-L.", "main.rs"]);
            let output = Command::new(directory.join("main")).output().unwrap();
            let expected = (checks == [true, true]).to_string();
            assert_eq!(output.stdout, expected.as_bytes(), "opt-level={level}, {checks:?}");
            assert_eq!(output.stderr, b"");
        }
    }
}
