//! Compares the program with the pinned one after the open: the files that it loads later, and those that it may
//! read again.
//!
//! A later file is pinned by its path, since the members of a group may load different files under one name.

use std::collections::BTreeSet;
use std::ffi::{OsString, c_int, c_void};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant, SystemTime};
use std::{env, io};

use tuplelog_protocol::control::{ControlRequest, ControlResponse};
use tuplelog_protocol::ids::{Digest, ShardId};
use tuplelog_protocol::job::AssignmentId;
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::program::{Program, ProgramCheckResult, ProgramFile};
use tuplelog_protocol::timing::POLLING;
use tuplelog_session::SessionOptions;
use tuplelog_transport::{ClusterClient, Dialer, RequestError};

use super::file_digest::{
    FileHasher, hash_current_file, is_in_new_temporary_directory, is_newer_than_process,
    strip_temporary_directory,
};
use super::libraries::list_libraries;
use super::versions::{Version, read_version};
use super::{CLIENT_PACKAGE, Script, is_client_library, is_system_file, name_declared_file};
use crate::host_program::run_blocking;
use crate::{AsyncProcess, Error, Process, Result};

/// The name of a module, its file, and if they are known, when its import began and the contents at that time.
pub type LoadedModule = (String, PathBuf, Option<SystemTime>, Option<Vec<u8>>);

/// What the program had loaded at its open. It must be read before the files are hashed.
#[derive(Debug)]
pub(crate) struct ProgramSnapshot {
    declared_files: Vec<(PathBuf, Version)>,
    /// The script of `tuplelog exec`, which a shell reads while it runs, and whose models read the declared files.
    running_script: Option<(PathBuf, Version)>,
    loaded_paths: BTreeSet<PathBuf>,
    /// The entries of `TMPDIR` that contain the working directory, or a file that was loaded at the open.
    installation_names: BTreeSet<OsString>,
    library_load_count: u64,
    cache_directory: Option<PathBuf>,
}

impl ProgramSnapshot {
    pub fn read(
        script: Option<&Script>,
        declared_paths: Vec<PathBuf>,
        cache_directory: Option<PathBuf>,
    ) -> Self {
        let add_version = |path: PathBuf| {
            let version = read_version(&path);
            (path, version)
        };
        let library_load_count = count_library_loads();
        let _guard = crate::defer_fork();
        let libraries = list_libraries().into_iter().flatten().map(|library| library.path);
        let modules =
            script.iter().flat_map(|script| &script.modules).map(|(_, path)| path.clone());
        let loaded_paths: BTreeSet<_> = libraries.chain(modules).collect();
        let other_paths = [env::current_dir().ok(), script.and_then(|script| script.path.clone())];
        let installation_names = (loaded_paths.iter().chain(other_paths.iter().flatten()))
            .filter_map(|path| find_temporary_entry(path))
            .collect();
        Self {
            declared_files: declared_paths.into_iter().map(add_version).collect(),
            // An interpreter that links the client always has modules.
            running_script: (script.filter(|script| script.modules.is_empty()))
                .and_then(|script| script.path.clone().map(add_version)),
            loaded_paths,
            installation_names,
            library_load_count,
            cache_directory,
        }
    }

    fn is_outdated(&self) -> bool {
        self.library_load_count != count_library_loads()
            || self.declared_files.iter().any(|(path, version)| read_version(path) != *version)
    }

    /// Adds the files to `program` that have changed. A missing one gives no result, and may come back.
    fn hash_changed_files(&mut self, program: &mut Program) -> io::Result<()> {
        let hash_if_changed = |(path, version): &mut (PathBuf, Version)| {
            let current = read_version(path);
            if current.is_none() || current == *version {
                return Ok(None);
            }
            *version = current;
            ignore_missing(hash_current_file(path, self.cache_directory.as_deref()))
        };
        for file in &mut self.declared_files {
            let (digest, name) = (hash_if_changed(file)?, name_declared_file(&file.0));
            program.files.extend(digest.map(|digest| ProgramFile { name, digest }));
        }
        // A shell keeps reading the old file after its replacement.
        let get_inode = |version: Version| version.map(|(inode, ..)| inode);
        if let Some(script) = &mut self.running_script
            && get_inode(read_version(&script.0)) == get_inode(script.1)
            && let Some(digest) = hash_if_changed(script)?
        {
            program.main.digest = digest;
        }
        Ok(())
    }

    /// Adds the modules and the libraries to `program` that are new.
    fn hash_new_files(
        &mut self,
        modules: Vec<LoadedModule>,
        program: &mut Program,
    ) -> io::Result<()> {
        let load_count = count_library_loads();
        let has_new_library =
            std::mem::replace(&mut self.library_load_count, load_count) != load_count;
        let _guard = crate::defer_fork();
        let libraries = if has_new_library { list_libraries()? } else { Vec::new() };
        // An extension module is among the libraries.
        let modules = modules.into_iter().filter(|(name, path, ..)| {
            name.split('.').next() != Some(CLIENT_PACKAGE)
                && path.extension().is_none_or(|text| text != "so")
        });
        let files = (modules.map(|(_, path, load_time, source)| (path, None, load_time, source)))
            .chain(
                libraries
                    .into_iter()
                    .map(|library| (library.path, library.build_id_digest, None, None)),
            );
        let mut hasher = FileHasher::lock(self.cache_directory.as_deref());
        for (path, digest, load_time, source) in files {
            if self.loaded_paths.insert(path.clone()) && self.is_pinnable(&path) {
                let loaded_digest = source.map(|source| Digest::compute(&source));
                let digest = digest
                    .map_or_else(|| hasher.hash_late_file(&path, load_time, loaded_digest), Ok);
                let name = format!("loaded file {}", path.display());
                program
                    .files
                    .extend(ignore_missing(digest)?.map(|digest| ProgramFile { name, digest }));
            }
        }
        hasher.check_versions()
    }

    /// Libraries generate code in temporary and cache directories, with other bytes at each start or on each machine.
    fn is_pinnable(&self, path: &Path) -> bool {
        let is_cached =
            path.parent().is_some_and(|parent| parent.to_string_lossy().contains("cache"));
        let is_temporary = find_temporary_entry(path).is_some_and(|name| {
            strip_temporary_directory(path) == Some(name.as_ref())
                || is_in_new_temporary_directory(path)
                || (!self.installation_names.contains(&name) && is_newer_than_process(path))
        });
        !(is_system_file(path) || is_cached || is_client_library(path) || is_temporary)
            && path.metadata().is_ok_and(|metadata| metadata.nlink() > 0)
    }
}

/// Returns the name of the entry of `TMPDIR` that is `path`, or contains it.
fn find_temporary_entry(path: &Path) -> Option<OsString> {
    Some(strip_temporary_directory(path)?.iter().next()?.into())
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns how many shared objects this OS process has ever loaded.
fn count_library_loads() -> u64 {
    unsafe extern "C" fn read_count(
        module: *mut libc::dl_phdr_info,
        _: usize,
        count: *mut c_void,
    ) -> c_int {
        // SAFETY: `module` is valid during this call, and `count` is the variable below.
        unsafe { *count.cast() = (*module).dlpi_adds };
        1
    }
    let mut count = 0_u64;
    // The child of a fork would inherit the lock of the list of modules.
    let _guard = crate::defer_fork();
    // SAFETY: the callback does not unwind, and `count` outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(read_count), (&raw mut count).cast()) };
    count
}

pub(crate) struct ProgramMonitor {
    /// `None` while another thread reads the files.
    snapshot: Option<ProgramSnapshot>,
    /// Whether each call is checked, and not only a checkpoint and a `finish`.
    pub checks_each_call: bool,
    dialer: Dialer,
    assignment: AssignmentId,
    main: ProgramFile,
    deadline: Option<Duration>,
}

impl ProgramMonitor {
    /// Returns `None` unless the session is a stream of a worker.
    pub fn new(
        snapshot: Option<ProgramSnapshot>,
        options: &SessionOptions,
        dialer: &Dialer,
    ) -> Option<Box<Self>> {
        Some(Box::new(Self {
            checks_each_call: snapshot.as_ref()?.running_script.is_some(),
            snapshot,
            dialer: dialer.clone(),
            assignment: options.assignment?,
            main: options.program.as_ref()?.main.clone(),
            deadline: options.deadline,
        }))
    }
}

impl AsyncProcess {
    /// Pins `modules` and the libraries that are new, and compares the files that have changed. An error is fatal.
    pub(crate) async fn check_program(&mut self, modules: Vec<LoadedModule>) -> Result<()> {
        let Some(monitor) = self.program_monitor.as_mut() else { return Ok(()) };
        let Some(mut snapshot) = monitor.snapshot.take() else {
            // An earlier check was cancelled, and what it has found is lost.
            self.fail_session(Error::Interrupted);
            return self.check_failure();
        };
        let mut program = Program { main: monitor.main.clone(), files: Vec::new() };
        // `tuplelog exec` has one thread, which a hung file system must not block.
        let result = if monitor.checks_each_call || !modules.is_empty() || snapshot.is_outdated() {
            let hash_files = move || {
                let result = (snapshot.hash_changed_files(&mut program))
                    .and_then(|()| snapshot.hash_new_files(modules, &mut program));
                (snapshot, result.map(|()| program))
            };
            let program;
            (snapshot, program) = run_blocking(hash_files).await;
            match program {
                Ok(program) => Box::pin(self.pin_program(program)).await,
                Err(cause) => Err(Error::Configuration(format!(
                    "cannot identify the files of this program: {cause}"
                ))),
            }
        } else {
            Ok(())
        };
        self.program_monitor.as_mut().expect("it was present above").snapshot = Some(snapshot);
        result.or_else(|error| {
            self.fail_session(error.clone());
            self.check_failure().and(Err(error))
        })
    }

    /// It has a connection of its own, because the session may be in an exchange.
    async fn pin_program(&self, mut program: Program) -> Result<()> {
        let monitor = self.program_monitor.as_ref().expect("only a monitor finds files");
        if program.files.is_empty() && program.main == monitor.main {
            return Ok(());
        }
        program.files.sort_by(|first, second| first.name.cmp(&second.name));
        let mut check = program.build_check(monitor.assignment, self.identity.stream_index);
        let (client, process) =
            (ClusterClient::new(monitor.dialer.clone()), self.identity.name.clone());
        loop {
            let request = client.request_control(ControlRequest::CheckProgram(check.clone()));
            let error = match self.wait_for_control(request, monitor.deadline).await? {
                Ok(Some(ControlResponse::Program(ProgramCheckResult::Pinned))) => return Ok(()),
                Ok(Some(ControlResponse::Program(ProgramCheckResult::FilesNeeded)))
                    if check.files.is_none() =>
                {
                    check.files = Some(std::mem::take(&mut program.files));
                    continue;
                }
                Ok(Some(ControlResponse::Program(ProgramCheckResult::Changed(cause)))) => {
                    Error::ProgramChanged { process, cause }
                }
                Ok(_) => Error::InvalidResponse("a check of the program got another answer".into()),
                Err(RequestError::Refused(Refusal::Fenced { current })) => {
                    Error::Fenced { process, current }
                }
                Err(RequestError::Refused(Refusal::Finished)) => Error::AlreadyFinished { process },
                Err(cause) => Error::Refused(cause.to_string()),
            };
            return Err(error);
        }
    }

    /// Ends like a call of the session: at its deadline or its failure, and not by the progress timeout.
    async fn wait_for_control<T>(
        &self,
        request: impl Future<Output = T>,
        deadline: Option<Duration>,
    ) -> Result<T> {
        let (mut request, start_time) = (pin!(request), Instant::now());
        loop {
            self.check_failure().and_then(|()| self.record_activity())?;
            if let Ok(response) =
                tokio::time::timeout(POLLING.interrupt_interval, &mut request).await
            {
                return Ok(response);
            }
            if let Some(duration) = deadline.filter(|&duration| start_time.elapsed() >= duration) {
                let cause = "the check of the program has no answer".into();
                return Err(Error::Unavailable { shard: ShardId::CONTROL, duration, cause });
            }
        }
    }
}

impl Process {
    /// Pins those of `modules` that the open has not. An interpreter calls it before the first call after an import.
    #[doc(hidden)]
    pub fn pin_modules(&mut self, modules: Vec<LoadedModule>) -> Result<()> {
        self.block_on(async |process| process.check_program(modules).await)
    }
}
