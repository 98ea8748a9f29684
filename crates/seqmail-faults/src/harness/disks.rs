//! One ext4 file system for each node, on a loop device, in the harness's mount namespace.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use nix::fcntl::{FallocateFlags, fallocate};
use nix::mount::{MntFlags, umount, umount2};
use seqmail_cli::local_cluster::run_tool;

/// Dropping it thaws and unmounts the file system, which frees the loop device.
pub struct Disk {
    mount_path: PathBuf,
    image_path: PathBuf,
    /// A process that thaws the file system when its standard input closes. Otherwise a harness
    /// that is killed would leave its nodes blocked for good.
    freezer: Option<Child>,
    /// An unlinked file that takes all free space.
    filler: Option<File>,
}

impl Disk {
    pub fn create(mount_path: &Path) -> Result<Self> {
        let image_path = mount_path.with_extension("image");
        File::create_new(&image_path)?.set_len(IMAGE_BYTES)?;
        let options = ["-q", "-m0", "-N1024", "-b4096", "-Elazy_journal_init=1,nodiscard"];
        run_tool(Command::new("mkfs.ext4").args(options).arg(&image_path), "")?;
        fs::create_dir(mount_path)?;
        let disk =
            Self { mount_path: mount_path.to_owned(), image_path, freezer: None, filler: None };
        disk.mount().map(|()| disk)
    }

    /// Makes every later operation fail, and discards what the file system has not written out.
    pub fn shut_down(&self) -> Result<()> {
        const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
        let root = File::open(&self.mount_path)?;
        #[allow(unsafe_code)]
        let result = {
            nix::ioctl_write_ptr_bad!(shut_down_ext4, nix::request_code_read!(b'X', 125, 4), u32);
            // SAFETY: `root` is open, and EXT4_IOC_SHUTDOWN only reads the `u32` that it is given.
            unsafe { shut_down_ext4(root.as_raw_fd(), &EXT4_GOING_FLAGS_NOLOGFLUSH) }
        };
        result.map(drop).with_context(|| format!("cannot shut down {}", self.mount_path.display()))
    }

    /// Recovers the file system after `shut_down`. Its node must not be running.
    pub fn remount(&self) -> Result<()> {
        umount(&self.mount_path)
            .with_context(|| format!("cannot unmount {}", self.mount_path.display()))?;
        self.mount()
    }

    /// Blocks every write until `thaw`.
    pub fn freeze(&mut self) -> Result<()> {
        let script = r#"fsfreeze -f "$0" || exit; trap '' PIPE; echo; read -r _; fsfreeze -u "$0""#;
        let mut command = Command::new("sh");
        command.args(["-c", script]).arg(&self.mount_path).process_group(0);
        let freezer = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = self.freezer.insert(freezer).stdout.take().expect("the output is piped");
        let length = BufReader::new(output).read_line(&mut String::new())?;
        ensure!(length > 0, "cannot freeze {}", self.mount_path.display());
        Ok(())
    }

    pub fn thaw(&mut self) -> Result<()> {
        if let Some(mut freezer) = self.freezer.take() {
            // `wait` closes the standard input.
            ensure!(freezer.wait()?.success(), "cannot thaw {}", self.mount_path.display());
        }
        Ok(())
    }

    pub fn fill(&mut self) -> Result<()> {
        let filler = self.filler.insert(tempfile::tempfile_in(&self.mount_path)?);
        let result = fallocate(filler, FallocateFlags::empty(), 0, IMAGE_BYTES as i64);
        ensure!(result == Err(nix::Error::ENOSPC), "filling a disk returned {result:?}");
        Ok(())
    }

    pub fn free_space(&mut self) {
        self.filler = None;
    }

    fn mount(&self) -> Result<()> {
        let mut command = Command::new("mount");
        command.args(["-n", "-o", "loop,noinit_itable"]).args([&self.image_path, &self.mount_path]);
        run_tool(&mut command, "")
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        // The end of the namespace unmounts whatever fails here.
        let _ = self.thaw();
        let _ = umount2(&self.mount_path, MntFlags::MNT_DETACH);
    }
}

/// The image is sparse.
const IMAGE_BYTES: u64 = 4 << 30;
