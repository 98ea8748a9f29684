//! An application whose actor types are Python classes, and its command line.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyType;
use seqmail::{App, Code, FormatKey, GroupInfo, Placement};
use seqmail_cli::{CommandLine, Program};
use seqmail_core::id::{CLIENT_GROUP, GroupId};

use crate::actor::{Loader, render_output};
use crate::errors::convert_error;
use crate::format::Format;
use crate::globals::{GlobalCheck, check_all_globals};
use crate::interpreter::import_cached;
use crate::message::add_message_header;
use crate::recorder::AttributeRecorder;
use crate::reduction::ReductionType;
use crate::run::Hooks;
use crate::stack::StackDeclaration;

/// The frozen form of a `seqmail.App`.
#[pyclass(module = "seqmail._native", frozen)]
pub struct Application {
    pub app: App,
    pub registry: Arc<Registry>,
}

pub struct Registry {
    name: String,
    version: String,
    pub seed: u64,
    pub types: Vec<ActorType>,
    pub reductions: Vec<ReductionType>,
}

pub struct ActorType {
    pub info: GroupInfo,
    pub class: Py<PyType>,
    pub message_format: Format,
    pub vote_format: Format,
    /// Of the voter groups that do not use `vote_format`.
    pub typed_vote_formats: BTreeMap<GroupId, Format>,
    pub should_verify_every_save: Option<bool>,
    /// Present if the class has `handle_steps`.
    pub stack: Option<StackDeclaration>,
    pub recorders: Vec<Py<AttributeRecorder>>,
    pub has_batch_handler: bool,
    pub has_message_handler: bool,
    has_request_handler: bool,
}

#[pymethods]
impl Application {
    #[new]
    fn new(
        name: &str,
        version: &str,
        seed: u64,
        types: Vec<Bound<'_, PyAny>>,
        reductions: Vec<Bound<'_, PyAny>>,
    ) -> PyResult<Self> {
        let types = types.iter().map(ActorType::new).collect::<PyResult<_>>()?;
        let reductions = reductions.iter().map(ReductionType::new).collect::<PyResult<_>>()?;
        let (name, version) = (name.to_owned(), version.to_owned());
        let registry = Arc::new(Registry { name, version, seed, types, reductions });
        Ok(Self { app: registry.build_app()?, registry })
    }

    /// Runs the subcommand in `arguments`, and returns the exit status.
    fn run(
        &self,
        py: Python<'_>,
        hooks: Hooks,
        code: ProgramCode,
        command: Command,
        saved_code_command: Option<Command>,
        arguments: Vec<OsString>,
    ) -> PyResult<u8> {
        let versions = import_cached!(py, "seqmail._event_functions", "list_library_versions")?;
        let app = self.app.clone().set_library_versions(versions.call0()?.extract()?);
        let app = app.set_code(code.into());
        let mut program = Program::new(app).set_command_line(command.into());
        if let Some(command) = saved_code_command {
            program = program.set_saved_code_command_line(command.into());
        }
        let program = hooks.add_to_program(program.set_seed(self.registry.seed), &self.registry);
        Ok(py.detach(|| program.run_with_arguments(arguments)))
    }
}

impl Application {
    /// Returns the frozen form of the `seqmail.App` `app`, which then takes no more actor types.
    pub fn freeze<'py>(app: &Bound<'py, PyAny>) -> PyResult<Bound<'py, Self>> {
        if !app.hasattr("_freeze")? {
            return Err(PyTypeError::new_err(format!("app must be a seqmail.App, not {app:?}")));
        }
        Ok(app.call_method0("_freeze")?.cast_into()?)
    }
}

/// Runs the `seqmail` command, and returns the exit status.
#[pyfunction]
pub fn run_vote_mesh(py: Python<'_>, command: Command, arguments: Vec<OsString>) -> u8 {
    py.detach(|| seqmail_bench::run_with_arguments(command.into(), arguments))
}

/// The executable and the arguments that start a program, up to its subcommand.
#[derive(FromPyObject)]
pub struct Command(PathBuf, Vec<OsString>);

impl From<Command> for CommandLine {
    fn from(Command(executable, arguments): Command) -> Self {
        Self { executable, arguments }
    }
}

/// A declared code version, or the content of each file.
#[derive(FromPyObject)]
pub enum ProgramCode {
    Declared(String),
    Files(BTreeMap<String, PyBackedBytes>),
}

impl From<ProgramCode> for Code {
    fn from(code: ProgramCode) -> Self {
        match code {
            ProgramCode::Declared(name) => Self::Declared(name),
            ProgramCode::Files(files) => {
                let files = files.into_iter().map(|(name, bytes)| (name, bytes.to_vec()));
                Self::Files(Arc::new(files.collect()))
            }
        }
    }
}

impl Registry {
    pub fn build_app(self: &Arc<Self>) -> PyResult<App> {
        let mut app = App::new(&self.name, &self.version)
            .declare_global_lock()
            .set_process_check(check_all_globals)
            .set_turn_check(GlobalCheck)
            .render_outputs_with(render_output);
        for (index, actor_type) in self.types.iter().enumerate() {
            let loader = Arc::new(Loader::new(self.clone(), index));
            app = app.register_dynamic(actor_type.info.clone(), loader).map_err(convert_error)?;
            for recorder in actor_type.recorders.iter().map(|it| it.get().recorder.clone()) {
                app = app
                    .register_dynamic_recorder(actor_type.info.id, recorder)
                    .map_err(convert_error)?;
            }
            for group in actor_type.typed_vote_formats.keys() {
                app = app
                    .register_dynamic_voter(*group, actor_type.info.id)
                    .map_err(convert_error)?;
            }
            app = actor_type.add_formats(app);
        }
        self.register_reductions(app)
    }

    #[inline]
    pub fn get_vote_format(&self, voter_group: GroupId, group: GroupId) -> PyResult<&Format> {
        let actor_type = self.get_type(group)?;
        Ok(actor_type.typed_vote_formats.get(&voter_group).unwrap_or(&actor_type.vote_format))
    }

    #[inline]
    pub fn get_type(&self, group: GroupId) -> PyResult<&ActorType> {
        (self.types.iter().find(|actor_type| actor_type.info.id == group))
            .ok_or_else(|| PyValueError::new_err(format!("the application has no group {group}")))
    }

    /// Fails for a recipient without a handler, which the message would suspend.
    pub fn encode_message(&self, group: GroupId, message: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
        if group == CLIENT_GROUP {
            return Ok(Format::Pickle.encode(message)?.read(<[u8]>::to_vec));
        }
        let actor_type = self.get_type(group)?;
        if !actor_type.has_message_handler {
            return Err(actor_type.build_handler_error("handle or handle_batch"));
        }
        Ok(add_message_header(&actor_type.message_format.encode(message)?))
    }

    pub fn check_request_handler(&self, group: GroupId) -> PyResult<()> {
        let actor_type = self.get_type(group)?;
        match actor_type.has_request_handler {
            true => Ok(()),
            false => Err(actor_type.build_handler_error("handle_request")),
        }
    }
}

impl ActorType {
    /// `declaration` is an `ActorType` of `seqmail/_app.py`.
    fn new(declaration: &Bound<'_, PyAny>) -> PyResult<Self> {
        let class = declaration.getattr("actor_class")?.cast_into::<PyType>()?;
        let is_graph_placed = declaration.getattr("placement")?.eq("graph")?;
        let formats: BTreeMap<GroupId, Bound<'_, PyAny>> =
            declaration.getattr("vote_formats")?.extract()?;
        let formats = formats.iter().map(|(group, format)| Ok((*group, Format::new(format)?)));
        let has_batch_handler = class.hasattr("handle_batch")?;
        Ok(Self {
            info: GroupInfo {
                id: declaration.getattr("group")?.extract()?,
                name: class.name()?.to_string(),
                placement: if is_graph_placed { Placement::Graph } else { Placement::Hash },
                voter_groups: declaration.getattr("voter_groups")?.extract()?,
            },
            message_format: Format::new(&declaration.getattr("message")?)?,
            vote_format: Format::new(&declaration.getattr("vote")?)?,
            typed_vote_formats: formats.collect::<PyResult<_>>()?,
            should_verify_every_save: declaration.getattr("verify_every_save")?.extract()?,
            stack: StackDeclaration::new(declaration.getattr("stack")?)?,
            recorders: declaration.getattr("recorders")?.extract()?,
            has_batch_handler,
            has_message_handler: has_batch_handler || class.hasattr("handle")?,
            has_request_handler: class.hasattr("handle_request")?,
            class: class.unbind(),
        })
    }

    /// A state is a pickle, which names its types.
    fn add_formats(&self, mut app: App) -> App {
        let GroupInfo { id: group, ref name, ref voter_groups, .. } = self.info;
        for &voter_group in voter_groups.iter().chain(self.typed_vote_formats.keys()) {
            let format = self.typed_vote_formats.get(&voter_group).unwrap_or(&self.vote_format);
            let schema = format.build_schema(format!("the vote of {name}"));
            app = app.set_format([FormatKey::Vote { voter_group, group }], schema);
        }
        if self.has_message_handler {
            let schema = self.message_format.build_schema(format!("the message of {name}"));
            app = app.set_format([FormatKey::Message(group)], schema);
        }
        app
    }

    pub fn get_typed_vote_format(&self, group: GroupId) -> PyResult<&Format> {
        self.typed_vote_formats.get(&group).ok_or_else(|| {
            let name = &self.info.name;
            PyValueError::new_err(format!("group {group} is not in vote_formats of {name}"))
        })
    }

    pub fn build_handler_error(&self, method: &str) -> PyErr {
        PyTypeError::new_err(format!("{} has no {method} method", self.info.name))
    }
}
