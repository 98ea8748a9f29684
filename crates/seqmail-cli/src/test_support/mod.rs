//! Clusters for the tests of the monitoring subcommands: a synthetic one, and a running one.

pub mod fixture;
pub mod ring;

/// An application's text that must stay text in a page, a label and a terminal.
pub const MARKUP: &str = "<img src=x onerror=\"document.title='run'\">\\\u{1b}[31m";

#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for expected in expected_parts {
        assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
    }
}
