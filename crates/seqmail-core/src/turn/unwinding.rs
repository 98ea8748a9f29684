//! A handler's panic must unwind, so that it fails one turn. An abort would kill the node, and then
//! each node that takes the actor over and runs the same message.

#[cfg(not(panic = "unwind"))]
compile_error!(
    "seqmail needs `panic = \"unwind\"`: remove `panic = \"abort\"` from the Cargo profile, \
     because one handler panic would then crash every node that takes the actor over"
);

#[cfg(test)]
mod tests {
    use std::process::{Command, Output};

    /// Compiles this file alone, which takes a moment where building the crate takes a minute.
    fn compile_with_strategy(strategy: &str) -> Output {
        Command::new(std::env::var_os("RUSTC").unwrap_or("rustc".into()))
            .args(["--crate-type=lib", "--emit=dep-info=-", "-C", &format!("panic={strategy}")])
            .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/src/turn/unwinding.rs"))
            .current_dir(std::env::temp_dir())
            .output()
            .unwrap()
    }

    #[test]
    fn panic_abort_does_not_compile() {
        assert!(compile_with_strategy("unwind").status.success());
        let errors = String::from_utf8(compile_with_strategy("abort").stderr).unwrap();
        assert!(errors.contains(r#"error: seqmail needs `panic = "unwind"`"#), "{errors}");
    }
}
