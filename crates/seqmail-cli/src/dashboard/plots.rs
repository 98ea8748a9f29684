//! Reads the recorded curves of the dashboard's run, and of the runs that it is compared with.

use std::path::{Path, PathBuf};

use serde::Serialize;

use crate::launch::plots::{Curve, read_run_curves};

#[derive(Serialize)]
pub(super) struct RunCurves {
    /// The directory as the user has named it.
    name: String,
    curves: Vec<Curve>,
    error: Option<String>,
}

/// `own_directory` comes first. A run that is named twice appears once.
pub(super) fn read_curves(own_directory: Option<&Path>, others: &[PathBuf]) -> Vec<RunCurves> {
    let own_path = own_directory.and_then(|path| path.canonicalize().ok());
    let is_own = |path: &&Path| own_path.is_some() && path.canonicalize().ok() == own_path;
    let (aliases, others): (Vec<_>, Vec<_>) = others.iter().map(PathBuf::as_path).partition(is_own);
    let own_name = aliases
        .first()
        .copied()
        .or(own_path.as_deref().and_then(|it| it.file_name()).map(Path::new));
    let runs = own_directory.zip(own_name).into_iter().chain(others.into_iter().map(|it| (it, it)));
    let read_run = |(directory, name): (&Path, &Path)| {
        let result = read_run_curves(directory);
        let error = result.as_ref().err().map(|error| format!("{error:#}"));
        RunCurves { name: name.display().to_string(), curves: result.unwrap_or_default(), error }
    };
    runs.map(read_run).collect()
}
