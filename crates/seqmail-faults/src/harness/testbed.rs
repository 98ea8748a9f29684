//! The cluster under test, its load, and the checks that need its processes or its status.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use seqmail::{ActorFault, Client, ClientError, ClusterStatus, CopyCount, Member, NodeId, Table};
use seqmail_cli::local_cluster::network::Network;
use seqmail_cli::local_cluster::{
    LocalCluster, LocalClusterOptions, MachineState, TerminationSignals,
};

use super::RunOptions;
use super::damage::remove_old_journals;
use super::disks::Disk;
use super::operator::{Operator, run_operator};
use crate::load::{Load, list_worker_ids};

/// How many machines can be added to the initial ones.
pub const SPARE_MACHINE_COUNT: usize = 2;

const MAX_VOTER_COUNT: usize = 5;

pub struct Testbed {
    // The fields drop in this order: the clients end first, and a frozen node can end only after
    // its disk has thawed.
    pub load: Load,
    /// Indexed by machine. Empty, like `network`, without privileges.
    pub disks: Vec<Vec<Disk>>,
    pub network: Option<Network>,
    pub cluster: LocalCluster,
    pub client: Arc<Client>,
    /// The table after the last recovery.
    pub table: Table,
    /// The machines that a fault has touched since the last recovery.
    pub faulty_machines: BTreeSet<usize>,
    /// The machine whose disk fault entitles its nodes to exit.
    pub exiting_machine: Option<usize>,
    pub operator: Operator,
    pub max_outage: Duration,
    pub rack_count: Option<usize>,
    leader_address: Arc<Mutex<Option<String>>>,
    eviction_count: u32,
    pub directory: PathBuf,
    signals: TerminationSignals,
    settle_timeout: Duration,
    start_time: Instant,
}

#[derive(Debug)]
pub struct Interrupted;

impl Testbed {
    pub fn start(options: &RunOptions, is_privileged: bool, directory: &Path) -> Result<Self> {
        let signals = TerminationSignals::install()?;
        let (machine_count, nodes_per_machine) =
            (usize::from(options.machine_count), usize::from(options.nodes_per_machine));
        let cluster_options = LocalClusterOptions {
            program: options.workload.get_program()?,
            node_count: (machine_count + SPARE_MACHINE_COUNT) * nodes_per_machine,
            nodes_per_machine,
            parent_directory: options.data_directory.clone(),
            log_directory: Some(directory.to_owned()),
        };
        let mut cluster =
            LocalCluster::prepare(cluster_options, SPARE_MACHINE_COUNT * nodes_per_machine)?;
        let rack_count = options.rack_count.map(usize::from);
        cluster.add_command_hook(move |machine, command| {
            command.args(format_rack(machine, rack_count).map(|rack| format!("--rack={rack}")));
        });
        let network = is_privileged.then(|| Network::install(&mut cluster)).transpose()?;
        let mut disks = Vec::new();
        for machine in (0..cluster.get_machine_count()).filter(|_| is_privileged) {
            let paths = cluster.get_data_directories(machine);
            disks.push(paths.iter().map(|path| Disk::create(path)).collect::<Result<_>>()?);
        }
        (0..machine_count).try_for_each(|machine| cluster.restart(machine))?;
        let settle_timeout = options.workload.get_settle_timeout();
        Client::create_cluster_with_copies(
            cluster.get_cluster_file(),
            options.copy_count,
            settle_timeout,
        )?;
        let leader_address = Arc::default();
        let client = connect_client(&cluster, &leader_address)?;
        let load = Load::start(&cluster.get_cluster_file_path(), directory, &options.workload)?;
        let table = client.get_status()?.table.context("the new cluster has no table")?;
        let mut testbed = Self {
            load,
            disks,
            network,
            cluster,
            client,
            table,
            faulty_machines: BTreeSet::new(),
            exiting_machine: None,
            operator: Operator::default(),
            max_outage: Duration::from_secs(options.max_outage_s.into()),
            rack_count,
            leader_address,
            eviction_count: 0,
            directory: directory.to_owned(),
            signals,
            settle_timeout,
            start_time: Instant::now(),
        };
        testbed.wait_for_recovery().map(|()| testbed)
    }

    /// Stops the load, which records the final state.
    pub fn finish(mut self) -> Result<()> {
        println!("{:>10}  client processes killed", self.load.kill_count);
        println!("{:>10}  healthy nodes evicted", self.eviction_count);
        let operator = &self.operator;
        println!("{:>10}  declarations of a lost machine", operator.declaration_count);
        println!("{:>10}  reports of lost writes", operator.lost_write_reports.len());
        println!("{:>10}  diverged nodes", operator.diverged_nodes.len());
        let result = self.load.finish(&mut || {
            ensure!(self.signals.poll_signal().is_none(), Interrupted);
            self.cluster.check_processes()
        });
        // The checker reports any other error from the history, along with its causes.
        match result {
            Err(error) if error.is::<Interrupted>() => Err(error),
            _ => self.cluster.check_processes().and_then(|()| check_logs(&self.directory)),
        }
    }

    /// Replaces `client`, which cannot follow a run to a new cluster.
    pub fn connect_again(&mut self) -> Result<()> {
        self.client = connect_client(&self.cluster, &self.leader_address)?;
        Ok(())
    }

    pub fn log(&self, message: fmt::Arguments) {
        println!("{:8.3} {message}", self.start_time.elapsed().as_secs_f64());
    }

    /// Returns the machine that last claimed to lead the controller.
    pub fn get_leader(&self) -> Option<usize> {
        let address = self.leader_address.lock().expect("nothing panics under this lock");
        self.cluster.find_machine(address.as_deref()?)
    }

    pub fn list_running_machines(&self, excluded: Option<usize>) -> Vec<usize> {
        let is_running = |machine| self.cluster.get_machine_state(machine) == MachineState::Running;
        let machines = 0..self.cluster.get_machine_count();
        machines.filter(|machine| is_running(*machine) && Some(*machine) != excluded).collect()
    }

    pub fn get_rack(&self, machine: usize) -> Option<String> {
        format_rack(machine, self.rack_count)
    }

    pub fn find_machine(&self, node_id: NodeId) -> Option<usize> {
        self.cluster.find_machine(&self.table.members.get(&node_id)?.address)
    }

    /// Supervises the clients and the nodes for `duration`.
    pub fn sleep(&mut self, duration: Duration) -> Result<()> {
        let end_time = Instant::now() + duration;
        loop {
            ensure!(self.signals.poll_signal().is_none(), Interrupted);
            self.load.supervise_clients()?;
            if self.exiting_machine.is_none() {
                self.cluster.check_processes()?;
            }
            match end_time.checked_duration_since(Instant::now()) {
                Some(remaining) => thread::sleep(remaining.min(Duration::from_millis(10))),
                None => return Ok(()),
            }
        }
    }

    /// Polls `find_unmet_condition` until it returns `None`. Fails with its last answer after the timeout.
    pub fn wait_until(
        &mut self,
        mut find_unmet_condition: impl FnMut(&mut Self) -> Result<Option<String>>,
    ) -> Result<()> {
        let deadline = Instant::now() + self.settle_timeout;
        while let Some(condition) = find_unmet_condition(self)? {
            if Instant::now() >= deadline {
                let path = self.directory.join("status.txt");
                fs::write(&path, format!("{:#?}\n", self.client.get_status()))?;
                bail!("no recovery within {:?}: {condition}", self.settle_timeout);
            }
            self.sleep(Duration::from_millis(50))?;
        }
        Ok(())
    }

    /// Waits until every running node has joined, every shard is redundant, and every shard has
    /// then committed a turn.
    pub fn wait_for_recovery(&mut self) -> Result<()> {
        let previous_table = self.table.clone();
        self.wait_until(Self::find_missing_redundancy)?;
        let mut first_counts = None;
        self.wait_until(|testbed| {
            let Some(counts) = testbed.count_handled_by_shard()? else {
                return Ok(Some("reading the workers times out".to_owned()));
            };
            let first_counts = first_counts.get_or_insert_with(|| counts.clone());
            let idle_shard = counts.iter().find(|(shard, count)| first_counts[shard] >= **count);
            Ok(idle_shard.map(|(shard, _)| format!("shard {shard} commits no turn")))
        })?;
        self.wait_until(Self::find_missing_redundancy)?;
        self.check_node_ids(&previous_table)?;
        self.report_evictions(&previous_table);
        for (node_id, member) in self.table.members.iter().filter(|(_, member)| member.is_up) {
            if let Some(machine) = self.cluster.find_machine(&member.address) {
                let addresses = self.cluster.get_addresses(machine).into_iter();
                let mut nodes = addresses.zip(self.cluster.get_data_directories(machine));
                if let Some((_, path)) = nodes.find(|(address, _)| *address == member.address) {
                    remove_old_journals(&path, *node_id)?;
                }
            }
        }
        self.faulty_machines.clear();
        self.operator.clear_faults();
        Ok(())
    }

    /// Updates `table`, and acts as the operator.
    pub fn find_missing_redundancy(&mut self) -> Result<Option<String>> {
        let result = self.client.wait_until_redundant();
        let status = self.client.get_status()?;
        run_operator(self, &status)?;
        match result {
            Err(error @ ClientError::Timeout { .. }) => return Ok(Some(error.to_string())),
            result => result?,
        }
        check_actor_faults(&status)?;
        let Some(table) = status.table else { return Ok(Some("no node has a table".to_owned())) };
        let joined_ids: BTreeMap<_, _> = (status.nodes.iter())
            .filter_map(|node| Some((&node.address, node.status.as_ref()?)))
            .filter(|(_, node)| node.is_joined && table.is_up(node.node_id))
            .map(|(address, node)| (address, node.node_id))
            .collect();
        let machines = self.list_running_machines(None);
        let mut addresses = machines.iter().flat_map(|index| self.cluster.get_addresses(*index));
        if let Some(address) = addresses.find(|address| !joined_ids.contains_key(address)) {
            return Ok(Some(format!("node {address} has not joined")));
        }
        let is_joined = |node_id: &NodeId| joined_ids.values().any(|other| other == node_id);
        let mut up_ids = table.members.keys().filter(|node_id| table.is_up(**node_id));
        if let Some(node_id) = up_ids.find(|node_id| !is_joined(node_id)) {
            return Ok(Some(format!("stopped node {node_id} counts as up")));
        }
        // Each machine that is up has a voter, up to the limit. Three racks may have only one each.
        let voter_count = table.controllers.iter().filter(|node_id| is_joined(node_id)).count();
        let eligible = table.members.iter().filter(|(node_id, _)| table.is_eligible(**node_id));
        let machine_names: BTreeSet<_> = eligible.map(|(_, member)| &member.machine).collect();
        let has_fewer_voters = self.rack_count == Some(3) && table.copy_count == CopyCount::Two;
        if voter_count < machine_names.len().min(if has_fewer_voters { 3 } else { MAX_VOTER_COUNT })
        {
            return Ok(Some(format!("{voter_count} voters of {:?} are up", table.controllers)));
        }
        self.table = table;
        Ok(None)
    }

    /// Returns `None` after a timeout.
    fn count_handled_by_shard(&self) -> Result<Option<BTreeMap<u16, u64>>> {
        let workers = list_worker_ids();
        let pair_counts = match self.client.get_many_pair_counts(&workers) {
            Err(ClientError::Timeout { .. }) => return Ok(None),
            result => result?,
        };
        let mut counts = BTreeMap::new();
        for (worker, pair_counts) in workers.into_iter().zip(pair_counts) {
            let shard = self.table.shard_map.get_shard(worker);
            *counts.entry(shard.0).or_default() += pair_counts.handled_total;
        }
        Ok(Some(counts))
    }

    /// A node takes a new id when it finds its journal damaged, which only a disk fault explains.
    fn check_node_ids(&self, previous_table: &Table) -> Result<()> {
        // A change of addresses keeps the ports.
        let get_port = |member: &Member| member.address.rsplit(':').next().map(str::to_owned);
        for (node_id, before) in previous_table.members.iter().filter(|(_, member)| member.is_up) {
            let is_replaced = (self.table.members.iter()).any(|(id, member)| {
                member.is_up && get_port(member) == get_port(before) && id != node_id
            });
            if let Some(machine) = self.cluster.find_machine(&before.address) {
                ensure!(
                    !is_replaced || self.operator.is_replacement_expected(machine),
                    "node {node_id} of machine {machine} has discarded an intact journal"
                );
            }
        }
        Ok(())
    }

    /// An eviction costs time and no data, and a busy host can cause one, so it is only reported.
    fn report_evictions(&mut self, previous_table: &Table) {
        for (node_id, before) in previous_table.members.iter().filter(|(_, member)| member.is_up) {
            let join_version = self.table.members.get(node_id).map(|member| member.join_version);
            if let Some(machine) = self.cluster.find_machine(&before.address)
                && !self.faulty_machines.contains(&machine)
                && join_version != Some(before.join_version)
            {
                self.eviction_count += 1;
                self.log(format_args!("  healthy node {node_id} of machine {machine} was evicted"));
            }
        }
    }
}

impl fmt::Display for Interrupted {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("interrupted by a signal")
    }
}

fn format_rack(machine: usize, rack_count: Option<usize>) -> Option<String> {
    rack_count.map(|count| format!("rack{}", machine % count))
}

fn connect_client(
    cluster: &LocalCluster,
    leader_address: &Arc<Mutex<Option<String>>>,
) -> Result<Arc<Client>> {
    let client = Arc::new(Client::connect_anonymous(cluster.get_cluster_file())?);
    client.set_timeout(Duration::from_secs(1));
    let weak_references = (Arc::downgrade(&client), Arc::downgrade(leader_address));
    thread::spawn(move || track_leader(&weak_references.0, &weak_references.1));
    Ok(client)
}

/// Runs on its own thread, because asking for the status waits for paused nodes.
fn track_leader(client: &Weak<Client>, leader_address: &Weak<Mutex<Option<String>>>) {
    while let Some((client, leader_address)) = client.upgrade().zip(leader_address.upgrade()) {
        let nodes = client.get_status().map(|status| status.nodes).unwrap_or_default();
        let leaders = nodes.into_iter().filter_map(|node| {
            let status = node.status.filter(|status| status.is_controller_leader)?;
            Some((status.table_version, node.address))
        });
        if let Some((_, address)) = leaders.max() {
            *leader_address.lock().expect("nothing panics under this lock") = Some(address);
        }
        thread::sleep(Duration::from_millis(50));
    }
}

fn check_actor_faults(status: &ClusterStatus) -> Result<()> {
    let shards = status.nodes.iter().flat_map(|node| &node.status).flat_map(|node| &node.shards);
    let faults: Vec<&ActorFault> = shards.flat_map(|shard| &shard.faults).collect();
    ensure!(faults.is_empty(), "the cluster reports actor faults: {faults:?}");
    Ok(())
}

/// Finds the panics of processes that were killed or allowed to exit.
fn check_logs(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "log") {
            let bytes = fs::read(&path)?;
            let text = String::from_utf8_lossy(&bytes);
            if let Some(line) = text.lines().find(|line| line.contains("panicked at")) {
                bail!("{} has a panic: {line}", path.display());
            }
        }
    }
    Ok(())
}
