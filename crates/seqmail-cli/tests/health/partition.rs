//! Proxies in front of the nodes that can cut one node off, without privileges.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;

use seqmail::testing::allocate_address;

use crate::harness::Workspace;

#[derive(Clone, Copy, PartialEq)]
pub enum Partition {
    None,
    /// The node with this index and process id reaches nobody, and nobody reaches it.
    Node {
        index: usize,
        process_id: u32,
    },
    /// Nothing reaches any node.
    All,
}

#[derive(Clone)]
pub struct Network(Arc<(Mutex<Partition>, Condvar)>);

impl Network {
    /// Call it before the nodes start.
    pub fn install(workspace: &mut Workspace) -> Self {
        let network = Self(Arc::new((Mutex::new(Partition::None), Condvar::new())));
        for (index, address) in workspace.addresses.iter().enumerate() {
            let (listener, target) = (TcpListener::bind(address).unwrap(), allocate_address());
            workspace.listen_addresses[index].clone_from(&target);
            let network = network.clone();
            thread::spawn(move || {
                for near in listener.incoming().flatten() {
                    // The dialer retries.
                    let _ = network.forward_connection(index, near, &target);
                }
            });
        }
        network
    }

    pub fn set_partition(&self, partition: Partition) {
        *self.0.0.lock().unwrap() = partition;
        self.0.1.notify_all();
    }

    fn forward_connection(&self, index: usize, near: TcpStream, target: &str) -> io::Result<()> {
        let (far, dialer_socket) = (TcpStream::connect(target)?, find_dialer_socket(&near)?);
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let clones = (far.try_clone()?, near.try_clone()?);
        for (mut reader, mut writer) in [(near, far), clones] {
            let (network, dialer_socket) = (self.clone(), dialer_socket.clone());
            thread::spawn(move || {
                let mut buffer = [0; 16 << 10];
                loop {
                    let length = reader.read(&mut buffer).unwrap_or(0);
                    network.wait_while_cut(index, &dialer_socket);
                    if length == 0 || writer.write_all(&buffer[..length]).is_err() {
                        return writer.shutdown(Shutdown::Both);
                    }
                }
            });
        }
        Ok(())
    }

    fn wait_while_cut(&self, listener_index: usize, dialer_socket: &str) {
        let is_cut = |partition: &mut Partition| match *partition {
            Partition::None => false,
            Partition::Node { index, process_id } => {
                index == listener_index || has_socket(process_id, dialer_socket)
            }
            Partition::All => true,
        };
        drop(self.0.1.wait_while(self.0.0.lock().unwrap(), is_cut));
    }
}

/// Returns the dialer's end of `stream`, as its entry in `/proc/ID/fd` names it.
fn find_dialer_socket(stream: &TcpStream) -> io::Result<String> {
    let ports =
        [stream.peer_addr()?, stream.local_addr()?].map(|end| format!(":{:04X}", end.port()));
    let table = fs::read_to_string("/proc/net/tcp")?;
    let mut rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let row = rows
        .find(|row| row[1].ends_with(&ports[0]) && row[2].ends_with(&ports[1]) && row[9] != "0");
    Ok(format!("socket:[{}]", row.ok_or(io::ErrorKind::NotFound)?[9]))
}

fn has_socket(process_id: u32, socket: &str) -> bool {
    let mut descriptors = fs::read_dir(format!("/proc/{process_id}/fd")).unwrap().flatten();
    descriptors
        .any(|entry| fs::read_link(entry.path()).is_ok_and(|link| link.as_os_str() == socket))
}
