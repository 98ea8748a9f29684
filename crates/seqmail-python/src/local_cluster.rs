//! The node processes behind `seqmail.testing.LocalCluster`.

use std::path::PathBuf;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use seqmail::{Checkpoint, Client};
use seqmail_cli::local_cluster::{self, LocalClusterOptions};

use crate::application::{Application, Command};
use crate::errors::{SeqmailError, convert_error};
use crate::interpreter::{convert_seconds, run_blocking_with_check};

#[pyclass(module = "seqmail._native")]
pub struct LocalCluster(Option<local_cluster::LocalCluster>);

#[pymethods]
impl LocalCluster {
    #[new]
    fn start(
        command: Command,
        machine_count: usize,
        parent_directory: Option<PathBuf>,
        log_directory: Option<PathBuf>,
    ) -> PyResult<Self> {
        let cluster = local_cluster::LocalCluster::start(LocalClusterOptions {
            program: command.into(),
            node_count: machine_count,
            nodes_per_machine: 1,
            parent_directory,
            log_directory,
        });
        Ok(Self(Some(cluster.map_err(convert_error)?)))
    }

    /// Creates the cluster, empty or from a checkpoint. Fails at once if a node exits.
    fn create(
        &mut self,
        py: Python<'_>,
        application: &Application,
        checkpoint: Option<PathBuf>,
        timeout: f64,
    ) -> PyResult<()> {
        let (cluster, timeout) = (self.get_cluster()?, convert_seconds("timeout", timeout)?);
        let file = cluster.get_cluster_file().clone();
        let create = || -> anyhow::Result<()> {
            match checkpoint.map(Checkpoint::open).transpose()? {
                Some(source) => Client::restore_cluster(&file, &application.app, &source, timeout)?,
                None => Client::create_cluster(&file, timeout)?,
            }
            let client = Client::connect_anonymous(&file)?;
            client.set_timeout(timeout);
            Ok(client.wait_until_redundant()?)
        };
        run_blocking_with_check(py, || cluster.check_processes().map_err(convert_error), create)?
            .map_err(convert_error)
    }

    fn get_cluster_file(&mut self) -> PyResult<PathBuf> {
        Ok(self.get_cluster()?.get_cluster_file_path())
    }

    fn find_machine(&mut self, node_address: &str) -> PyResult<Option<usize>> {
        Ok(self.get_cluster()?.find_machine(node_address))
    }

    fn kill(&mut self, machine: isize) -> PyResult<()> {
        self.inject_fault(machine, |cluster, machine| {
            cluster.kill(machine);
            Ok(())
        })
    }

    fn kill_all(&mut self) -> PyResult<()> {
        self.get_cluster().map(local_cluster::LocalCluster::kill_all)
    }

    fn restart(&mut self, machine: isize) -> PyResult<()> {
        self.inject_fault(machine, local_cluster::LocalCluster::restart)
    }

    fn wipe(&mut self, machine: isize) -> PyResult<()> {
        self.inject_fault(machine, local_cluster::LocalCluster::wipe)
    }

    fn pause(&mut self, machine: isize) -> PyResult<()> {
        self.inject_fault(machine, local_cluster::LocalCluster::pause)
    }

    fn unpause(&mut self, machine: isize) -> PyResult<()> {
        self.inject_fault(machine, local_cluster::LocalCluster::resume)
    }

    fn check_processes(&mut self) -> PyResult<()> {
        self.get_cluster()?.check_processes().map_err(convert_error)
    }

    fn format_logs(&mut self, line_count: usize) -> PyResult<String> {
        Ok(self.get_cluster()?.format_logs(line_count))
    }

    fn close(&mut self, py: Python<'_>) {
        py.detach(|| self.0 = None);
    }
}

impl LocalCluster {
    fn get_cluster(&mut self) -> PyResult<&mut local_cluster::LocalCluster> {
        self.0.as_mut().ok_or_else(|| SeqmailError::new_err("the local cluster is closed"))
    }

    fn inject_fault(
        &mut self,
        machine: isize,
        inject: impl FnOnce(&mut local_cluster::LocalCluster, usize) -> anyhow::Result<()>,
    ) -> PyResult<()> {
        let cluster = self.get_cluster()?;
        let count = cluster.get_machine_count();
        let index =
            usize::try_from(machine).ok().filter(|index| *index < count).ok_or_else(|| {
                PyValueError::new_err(format!(
                    "machine must be from 0 to {}, not {machine}",
                    count - 1
                ))
            })?;
        inject(cluster, index).map_err(convert_error)
    }
}
