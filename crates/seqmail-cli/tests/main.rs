//! The integration tests, in one binary so that they link once. List each new file here.

mod input;
mod simulation;
mod tutorial;
