//! `seqmail._native`: the runtime as the Python package in `python/seqmail` sees it.

mod actor;
mod address;
mod allocator;
mod application;
mod array;
mod batch;
mod budget;
mod change_detector;
mod checkpoint;
mod client;
mod context;
mod errors;
mod fingerprint;
mod forked_child;
mod format;
mod globals;
mod interpreter;
mod local_cluster;
mod message;
mod number;
mod pause_hook;
mod pending;
mod process_local;
mod recorder;
mod reduction;
mod run;
mod settings;
mod simulation;
mod stack;
mod start;
mod state;
mod step_limit;
mod streams;
mod sum;
mod topology;
mod turn_lock;
mod write_protection;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::address::Address;
    #[pymodule_export]
    use crate::allocator::align_new_arrays;
    #[pymodule_export]
    use crate::application::{Application, run_vote_mesh};
    #[pymodule_export]
    use crate::array::create_view;
    #[pymodule_export]
    use crate::batch::Batch;
    #[pymodule_export]
    use crate::change_detector::ChangeDetector;
    #[pymodule_export]
    use crate::checkpoint::Checkpoint;
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::context::{Context, Timer};
    #[pymodule_export]
    use crate::globals::{fail_unchecked_turns, watch_every_turn};
    #[pymodule_export]
    use crate::local_cluster::LocalCluster;
    #[pymodule_export]
    use crate::message::ReplyTo;
    #[pymodule_export]
    use crate::pending::{PendingRequest, PendingSend, Received};
    #[pymodule_export]
    use crate::recorder::AttributeRecorder;
    #[pymodule_export]
    use crate::run::{Run, expand_path, wrap_signal_action};
    #[pymodule_export]
    use crate::settings::set_turn_context;
    #[pymodule_export]
    use crate::simulation::{Simulation, capture_handler_exception};
    #[pymodule_export]
    use crate::stack::{StackContext, StackedVotes, reset_row_checks};
    #[pymodule_export]
    use crate::state::{
        EventSourced, EventSourcedStack, StateRecorder, add_global_containers, apply_set_layout,
        clear_tuple_hashes, decode_state, encode_set_layout, encode_state, get_array_extent,
    };
    #[pymodule_export]
    use crate::streams::{
        StreamMethod, StreamScope, call_with_streams, clear_streams, get_streams, retract_draw,
    };
    #[pymodule_export]
    use crate::topology::{
        Graph, find_column_index, find_edge_columns, find_weight_index, read_edge_list,
    };
    #[pymodule_export]
    use crate::turn_lock::pause_turn;

    #[pymodule_export]
    const MAX_GRAPH_KEY: u64 = seqmail::Topology::MAX_KEY;
    #[pymodule_export]
    const MIN_PROTECTED_BYTES: usize = crate::change_detector::MIN_PROTECTED_BYTES;
    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
