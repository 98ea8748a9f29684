//! The test runner of programs that are also the application, and so have their own `main`.

/// Runs the listed functions as tests, and returns the exit code.
macro_rules! run_tests {
    ($($($segment:ident)::+),* $(,)?) => {{
        let trials = vec![$(
            libtest_mimic::Trial::test(*[$(stringify!($segment)),+].last().unwrap(), || {
                $($segment)::+();
                Ok(())
            })
        ),*];
        libtest_mimic::run(&libtest_mimic::Arguments::from_args(), trials).exit_code()
    }};
}

pub(crate) use run_tests;
