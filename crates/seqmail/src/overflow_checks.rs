//! Detects whether integer arithmetic panics at an overflow in the application's crate.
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

/// Returns the setting of the crate that passes one of its types as `T`.
#[allow(clippy::extra_unused_type_parameters, reason = "`T` defers the code generation")]
pub fn has_overflow_checks<T>() -> bool {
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
    fn setting_is_that_of_the_application_and_nothing_is_printed() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        std::fs::write(directory.join("main.rs"), MAIN).unwrap();
        let library = concat!(env!("CARGO_MANIFEST_DIR"), "/src/overflow_checks.rs");
        for (level, has_checks) in [(0, false), (0, true), (3, false), (3, true)] {
            compile(directory, level, !has_checks, &["--crate-type=rlib", library]);
            compile(directory, level, has_checks, &["--extern=overflow_checks", "-L.", "main.rs"]);
            let output = Command::new(directory.join("main")).output().unwrap();
            assert_eq!(output.stdout, has_checks.to_string().as_bytes(), "opt-level={level}");
            assert_eq!(output.stderr, b"");
        }
    }
}
