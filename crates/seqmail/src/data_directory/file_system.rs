//! Recognizes file systems that several machines share.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path};

use rustix::fs::{major, minor};

use super::{DataDirectoryError, PathContext};

const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";

/// The kernel's network and cluster file systems. Not `9p` and `virtiofs`, with which a virtual
/// machine or a sandbox reaches the disk of its own host.
const SHARED_TYPES: [&str; 27] = [
    "acfs",
    "afs",
    "auristorfs",
    "beegfs",
    "ceph",
    "cifs",
    "coda",
    "cvfs",
    "cxfs",
    "dvs",
    "fhgfs",
    "gfs",
    "gfs2",
    "glusterfs",
    "gpfs",
    "lustre",
    "ncpfs",
    "nfs",
    "nfs4",
    "ocfs2",
    "orangefs",
    "panfs",
    "pvfs2",
    "smb3",
    "smbfs",
    "wekafs",
    "wekafsgw",
];

/// Any other FUSE file system counts as shared, since most are: GlusterFS, CephFS, DAOS, JuiceFS,
/// SSHFS and the object stores.
const LOCAL_FUSE_TYPES: [&str; 7] = [
    "fuse.encfs",
    "fuse.fuse-overlayfs",
    "fuse.fuse2fs",
    "fuse.gocryptfs",
    "fuse.mergerfs",
    "fuse.ntfs-3g",
    "fuse.unionfs",
];

/// Refuses a data directory on a shared file system, or only logs it if `is_allowed`.
pub fn check_file_system(path: &Path, is_allowed: bool) -> Result<(), DataDirectoryError> {
    let Some(file_system) = find_shared_file_system(path)? else { return Ok(()) };
    if !is_allowed {
        return Err(DataDirectoryError::SharedFileSystem { path: path.into(), file_system });
    }
    tracing::warn!(
        "data directory {} is on a shared file system ({file_system}), so a fault of its server \
         can lose accepted messages",
        path.display()
    );
    Ok(())
}

/// Returns the type of the file system that holds `path`, or would hold it, if that is a network or
/// cluster file system. Journals on one fail together, so they are not two copies.
pub fn find_shared_file_system(path: &Path) -> io::Result<Option<String>> {
    let absolute_path = path::absolute(path).with_path("resolve", path)?;
    let Some(metadata) = absolute_path.ancestors().find_map(|path| path.metadata().ok()) else {
        return Ok(None);
    };
    let table_path = Path::new(MOUNT_TABLE_PATH);
    let table = std::fs::read(table_path).with_path("read", table_path)?;
    let device = format!("{}:{}", major(metadata.dev()), minor(metadata.dev()));
    Ok(find_shared_type(&String::from_utf8_lossy(&table), &device).map(str::to_owned))
}

/// `table` has the format of `proc_pid_mountinfo(5)`. Unlike `statfs`, it tells FUSE types apart.
fn find_shared_type<'a>(table: &'a str, device: &str) -> Option<&'a str> {
    let line = table.lines().find(|line| line.split(' ').nth(2) == Some(device))?;
    let name = line.split_once(" - ")?.1.split(' ').next()?;
    let is_fuse = name == "fuse" || name.starts_with("fuse.");
    (SHARED_TYPES.contains(&name) || (is_fuse && !LOCAL_FUSE_TYPES.contains(&name))).then_some(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn network_and_cluster_file_systems_are_shared() {
        let build_table = |name: &str| {
            format!(
                "22 1 0:4 / / rw - nfs4 server:/ rw\n\
                 36 22 0:45 / /a\\040-\\040b rw,noatime shared:1 master:2 - {name} source rw\n"
            )
        };
        for name in ["nfs", "nfs4", "lustre", "gpfs", "ceph", "cifs", "smb3", "fuse.glusterfs"] {
            assert_eq!(find_shared_type(&build_table(name), "0:45"), Some(name));
        }
        for name in ["ext4", "xfs", "zfs", "overlay", "tmpfs", "fuseblk", "fuse.fuse-overlayfs"] {
            assert_eq!(find_shared_type(&build_table(name), "0:45"), None);
        }
        // A subvolume of Btrfs has a device number that the table does not list.
        assert_eq!(find_shared_type(&build_table("nfs"), "0:46"), None);
    }
}
