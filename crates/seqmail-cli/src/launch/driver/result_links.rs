//! Keeps the symbolic links among the results pointing to the same files in a copy.

use std::path::{Component, Path, PathBuf};
use std::{fs, io, iter};

use crate::launch::shared_file::is_same_file;

/// What another run gets for a link. No write in its results may change the source's files.
pub enum ImportedLink {
    Link(PathBuf),
    File(PathBuf),
    /// With the `ancestors` for the links in it.
    Directory(PathBuf, Vec<PathBuf>),
    Omitted,
}

/// `link` is in the tree at `root`, and `ancestors` are the canonical directories in progress.
pub fn import_link(root: &Path, link: &Path, ancestors: &[PathBuf]) -> io::Result<ImportedLink> {
    if let Some(target) = find_inner_target(root, link)? {
        return Ok(ImportedLink::Link(target));
    }
    let ancestors = [ancestors, &[get_parent(link).canonicalize()?]].concat();
    let is_acyclic = |path: &PathBuf| !ancestors.iter().any(|other| other.starts_with(path));
    Ok(match link.canonicalize().ok().filter(is_acyclic) {
        Some(path) if path.is_dir() => ImportedLink::Directory(path, ancestors),
        Some(path) if path.is_file() => ImportedLink::File(path),
        Some(device) => ImportedLink::Link(device),
        None => {
            tracing::warn!("--from omits the dangling or cyclic link {}", link.display());
            ImportedLink::Omitted
        }
    })
}

/// Returns the target that `link` needs once the tree at `root` is at the canonical `new_root`.
pub fn relocate_link(root: &Path, link: &Path, new_root: &Path) -> io::Result<PathBuf> {
    if let Some(target) = find_inner_target(root, link)? {
        return Ok(target);
    }
    let target = fs::read_link(link)?;
    // A dangling one may be meant for the final path of the results.
    if target.is_absolute() || !link.exists() {
        return Ok(target);
    }
    let count = target.components().take_while(|part| *part == Component::ParentDir).count();
    let parent = get_parent(link).canonicalize()?;
    let mut path = parent.ancestors().take(count + 1).last().unwrap_or(&parent).to_owned();
    path.extend(target.components().skip(count));
    let new_parent = new_root.join(get_parent(link).strip_prefix(root).expect("it is in root"));
    let mut ancestors = new_parent.ancestors().enumerate();
    let find_rest =
        |(depth, ancestor)| Some(build_relative_path(depth, path.strip_prefix(ancestor).ok()?));
    Ok(ancestors.find_map(find_rest).unwrap_or(target))
}

/// If `link` stays inside `root`, returns a target that does not depend on the path of `root`.
fn find_inner_target(root: &Path, link: &Path) -> io::Result<Option<PathBuf>> {
    let (target, parent) = (fs::read_link(link)?, get_parent(link));
    let depth = parent.components().count() - root.components().count();
    let count_parents =
        |path: &Path| path.components().filter(|it| *it == Component::ParentDir).count();
    if target.is_relative() && count_parents(&target) <= depth {
        return Ok(Some(target));
    }
    let (path, root) = (parent.join(target), root.metadata()?);
    let is_root = |path: &&Path| path.metadata().is_ok_and(|it| is_same_file(&it, &root));
    let rest = path.ancestors().find(is_root).and_then(|root| path.strip_prefix(root).ok());
    let is_inside = |rest: &&Path| {
        let add_depth = |depth: usize, part| match part {
            Component::ParentDir => depth.checked_sub(1),
            _ => Some(depth + 1),
        };
        rest.components().try_fold(0, add_depth).is_some()
    };
    Ok(rest.filter(is_inside).map(|rest| build_relative_path(depth, rest)))
}

fn build_relative_path(parent_count: usize, rest: &Path) -> PathBuf {
    let path = PathBuf::from_iter(
        iter::repeat_n(Component::ParentDir, parent_count).chain(rest.components()),
    );
    if path == Path::new("") { ".".into() } else { path }
}

fn get_parent(link: &Path) -> &Path {
    link.parent().expect("it is in a tree")
}
