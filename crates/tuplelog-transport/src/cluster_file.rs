//! The files that tell a client, an agent or a server how to find and authenticate its cluster.

use std::fmt::Debug;
use std::fs;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::limits::MAX_SHARD_COUNT;
use tuplelog_protocol::message::Role;
use tuplelog_protocol::timing::SUPERVISION;
use tuplelog_protocol::version::{OLDEST_WIRE_VERSION, WIRE_VERSION};

use crate::config_value::{self, deserialize_path, expand_home};
use crate::credential_files::{AUTHORITY_FILE, FileContents, generate_credential_files};
use crate::credentials::{Credentials, ROLES, get_role_name, read_pem, read_text};
use crate::empty_directory::check_restore_completion;
use crate::error::ClusterFileError;
use crate::restricted::Restriction;
use crate::trusted_directory::{
    check_file_permissions, check_permissions, check_replaceable_file, create_trusted_directory,
};

const RENDEZVOUS_DIRECTORY: &str = "rendezvous";
const BOOTSTRAP_TOKEN_FILE: &str = "bootstrap-token";
/// Under any umask, no other user may replace the files of a cluster or hide its servers.
pub(crate) const DIRECTORY_MODE: u32 = 0o755;
const CLIENT_FILE: &str = "client.toml";
const CERTIFICATE_BEGIN: &str = "-----BEGIN CERTIFICATE-----";
const CERTIFICATE_END: &str = "-----END CERTIFICATE-----";
const SHARD_COUNTS: RangeInclusive<u32> = 1..=MAX_SHARD_COUNT;
/// A worker renews its lease every 2.25 s at most, so a shorter lease would expire without a fault.
const LEASES: RangeInclusive<Duration> = SUPERVISION.min_lease..=Duration::from_hours(24);

/// The TOML document. Its paths are relative to its own directory.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    #[serde(deserialize_with = "deserialize_path")]
    authority: PathBuf,
    #[serde(deserialize_with = "deserialize_path")]
    credential: PathBuf,
    #[serde(default, deserialize_with = "deserialize_path")]
    rendezvous_directory: Option<PathBuf>,
    #[serde(default)]
    seeds: Vec<String>,
    #[serde(default, deserialize_with = "deserialize_path")]
    client_file: Option<PathBuf>,
    /// The active version with which the cluster was created. Only a server file has it, from release 0.9.0 on.
    initial_wire_version: Option<u32>,
    settings: Option<SettingsTable>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
struct SettingsTable(#[serde(with = "SettingsDefinition")] ClusterSettings);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ClusterSettings", deny_unknown_fields)]
struct SettingsDefinition {
    initial_server_count: u32,
    replica_count: u32,
    tuple_shard_count: u32,
    chunk_shard_count: u32,
    /// Releases before 0.7.0 refuse this key, and a restore of their backup must start with them.
    #[serde(default, skip_serializing_if = "is_zero")]
    checkpoint_shard_count: u32,
    #[serde(with = "config_value::duration")]
    lease: Duration,
    #[serde(with = "config_value::duration")]
    repair_delay: Duration,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl Document {
    fn validate(&self) -> Result<(), String> {
        for (key, path) in [
            ("authority", Some(&self.authority)),
            ("credential", Some(&self.credential)),
            ("rendezvous_directory", self.rendezvous_directory.as_ref()),
            ("client_file", self.client_file.as_ref()),
        ] {
            if path.is_some_and(|path| path.to_string_lossy().trim().is_empty()) {
                return Err(format!("{key} is empty; give a path relative to this file"));
            }
        }
        if self.rendezvous_directory.is_none() && self.seeds.is_empty() {
            return Err("no server can be found; set rendezvous_directory or seeds".into());
        }
        for seed in &self.seeds {
            let parts = seed.rsplit_once(':');
            if !parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok()) {
                return Err(format!("seed {seed:?} must have the form HOST:PORT"));
            }
        }
        if let Some(version) = self.initial_wire_version {
            validate_range("initial_wire_version", version, OLDEST_WIRE_VERSION..=WIRE_VERSION)?;
        }
        self.settings.as_ref().map_or(Ok(()), |table| validate_settings(&table.0))
    }
}

fn validate_settings(settings: &ClusterSettings) -> Result<(), String> {
    let &ClusterSettings { replica_count, initial_server_count, .. } = settings;
    if ![1, 3, 5].contains(&replica_count) {
        return Err(format!("replica_count is {replica_count}; it must be 1, 3 or 5"));
    }
    if initial_server_count < replica_count {
        return Err(format!(
            "initial_server_count is {initial_server_count}; it must be at least replica_count, \
             which is {replica_count}"
        ));
    }
    validate_range("tuple_shard_count", settings.tuple_shard_count, SHARD_COUNTS)?;
    validate_range("chunk_shard_count", settings.chunk_shard_count, SHARD_COUNTS)?;
    validate_range(
        "checkpoint_shard_count",
        settings.checkpoint_shard_count,
        0..=*SHARD_COUNTS.end(),
    )?;
    validate_range("lease", settings.lease, LEASES)
}

fn validate_range<T: Ord + Debug>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), String> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(format!("{key} is {value:?}; it must be from {:?} to {:?}", range.start(), range.end()))
}

/// The files in a cluster directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterPaths {
    /// The cluster file of workers and operators.
    pub client_file: PathBuf,
    /// The cluster file of agents.
    pub agent_file: PathBuf,
    /// The cluster file of servers.
    pub server_file: PathBuf,
    /// An empty file, in a cluster without seeds. The server that renames it bootstraps the control shard.
    pub bootstrap_token: PathBuf,
}

impl ClusterPaths {
    /// Returns the paths that [`create_cluster_files`] uses in `directory`.
    pub fn new(directory: &Path) -> Self {
        Self {
            client_file: directory.join(CLIENT_FILE),
            agent_file: directory.join("agent.toml"),
            server_file: directory.join("server.toml"),
            bootstrap_token: directory.join(BOOTSTRAP_TOKEN_FILE),
        }
    }
}

/// Creates the authority, the credentials and the cluster files of a new cluster in `directory`,
/// which is created if needed. Each of `seeds` is the `HOST:PORT` of a server; none is needed when
/// every machine sees `directory`. With seeds there is no bootstrap token, because its copies could
/// found the cluster twice, so the caller prepares the first store.
///
/// Fails without changing anything if `directory` already has one of the files.
pub fn create_cluster_files(
    directory: &Path,
    settings: ClusterSettings,
    seeds: &[String],
) -> Result<ClusterPaths, ClusterFileError> {
    ClusterFile::create_files(directory, settings, seeds, Some(WIRE_VERSION))
}

impl ClusterFile {
    /// Like [`create_cluster_files`], for a cluster whose servers start at `initial_wire_version`, or else at the
    /// oldest. An earlier release can read the files if it has that version.
    pub fn create_files(
        directory: &Path,
        settings: ClusterSettings,
        seeds: &[String],
        initial_wire_version: Option<u32>,
    ) -> Result<ClusterPaths, ClusterFileError> {
        check_restore_completion(directory)?;
        let mut files = generate_credential_files(directory, None)?;
        for role in ROLES {
            let name = get_role_name(role);
            let path = directory.join(format!("{name}.toml"));
            let document = Document {
                authority: AUTHORITY_FILE.into(),
                credential: format!("{name}.pem").into(),
                rendezvous_directory: Some(RENDEZVOUS_DIRECTORY.into()),
                seeds: seeds.to_vec(),
                client_file: (role != Role::Client).then(|| CLIENT_FILE.into()),
                initial_wire_version: initial_wire_version.filter(|_| role == Role::Server),
                settings: (role == Role::Server).then(|| SettingsTable(settings.clone())),
            };
            document.validate().map_err(|cause| describe_invalid(&path, cause))?;
            let text = format!(
                "# The {name} file of a tuplelog cluster. Paths are relative to this file.\n{}",
                toml::to_string(&document).expect("the document has only strings and integers")
            );
            files.push((path, 0o644, text));
        }
        if seeds.is_empty() {
            files.push((directory.join(BOOTSTRAP_TOKEN_FILE), 0o600, String::new()));
        }

        if let Some((path, ..)) = files.iter().find(|(path, ..)| path.exists()) {
            return Err(ClusterFileError::AlreadyExists { path: path.clone() });
        }
        create_trusted_directory(directory, DIRECTORY_MODE)
            .and_then(|_| {
                create_trusted_directory(&directory.join(RENDEZVOUS_DIRECTORY), DIRECTORY_MODE)
            })
            .and_then(|_| write_files(directory, &files))
            .map_err(|cause| ClusterFileError::Write { path: directory.to_owned(), cause })?;
        Ok(ClusterPaths::new(directory))
    }
}

fn write_files(directory: &Path, files: &[FileContents]) -> io::Result<()> {
    for (path, mode, text) in files {
        let mut file = fs::File::options().write(true).create_new(true).mode(*mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
    }
    fs::File::open(directory)?.sync_all()
}

fn describe_invalid(path: &Path, cause: impl ToString) -> ClusterFileError {
    ClusterFileError::Invalid { path: path.to_owned(), cause: cause.to_string() }
}

/// A loaded cluster file with its credential. Clones share the TLS configuration.
#[derive(Clone, Debug)]
pub struct ClusterFile {
    path: Arc<Path>,
    document: Arc<Document>,
    pub(crate) credentials: Arc<Credentials>,
}

impl ClusterFile {
    /// Reads the cluster file at `path` and the credential that it names. It fails if any user can replace those
    /// or the authority, and so could choose the cluster that gets the data of this process.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ClusterFileError> {
        let path = path.as_ref();
        let path = &expand_home(path).map_err(|cause| describe_invalid(path, cause))?;
        let describe_read = |cause| ClusterFileError::Read { path: path.to_owned(), cause };
        check_replaceable_file(path).map_err(|cause| describe_invalid(path, cause))?;
        let path = fs::canonicalize(path).map_err(describe_read)?;
        let text = fs::read_to_string(&path).map_err(describe_read)?;
        let document: Document =
            toml::from_str(&text).map_err(|cause| describe_invalid(&path, cause))?;
        document.validate().map_err(|cause| describe_invalid(&path, cause))?;
        let [authority, credential] =
            [&document.authority, &document.credential].map(|name| path.with_file_name(name));
        let credentials = Credentials::load(&authority, &credential)?;
        (check_replaceable_file(&authority).and(check_replaceable_file(&credential)))
            .map_err(|cause| describe_invalid(&path, cause))?;
        if credentials.role == Role::Server && document.settings.is_none() {
            return Err(describe_invalid(&path, "a server file needs a [settings] table"));
        }
        Ok(Self { path: path.into(), document: document.into(), credentials: credentials.into() })
    }

    /// Like [`load`](Self::load), but fails unless the credential has role `expected`. It also
    /// fails if any user can change what the node relies on.
    pub fn load_for_role(path: impl AsRef<Path>, expected: Role) -> Result<Self, ClusterFileError> {
        let file = Self::load(path)?;
        match file.role() {
            actual if actual == expected => {
                file.check_node_permissions()
                    .map_err(|cause| describe_invalid(file.path(), cause))?;
                Ok(file)
            }
            actual => {
                Err(ClusterFileError::WrongRole { path: file.path().into(), expected, actual })
            }
        }
    }

    /// Checks this file, its directory and the files that it names. Only a server trusts the contents
    /// of the rendezvous directory.
    fn check_node_permissions(&self) -> std::io::Result<()> {
        let Document { authority, credential, client_file, .. } = &*self.document;
        check_permissions(
            self.path.parent().expect("the path of a file has a parent"),
            DIRECTORY_MODE,
        )?;
        check_file_permissions(&self.path)?;
        for name in [authority, credential].into_iter().chain(client_file) {
            check_file_permissions(&self.path.with_file_name(name))?;
        }
        let rendezvous = self.get_rendezvous_directory().filter(|_| self.role() == Role::Server);
        rendezvous.map_or(Ok(()), |directory| check_permissions(&directory, DIRECTORY_MODE))
    }

    /// Writes a cluster file with a new credential to `directory`, and returns its path. This must be the
    /// file of the servers, whose key signs that.
    pub fn issue_credential(
        &self,
        restriction: &Restriction,
        directory: &Path,
    ) -> Result<PathBuf, ClusterFileError> {
        let server_path = self.path.with_file_name(&self.document.credential);
        let server_text = read_text(&server_path)?;
        let end =
            server_text.find(CERTIFICATE_END).expect("the loaded credential has a certificate");
        let start = server_text.find(CERTIFICATE_BEGIN).expect("that has a first line");
        let credential = restriction.issue_credential(&read_pem(&server_path)?)?
            + &server_text[start..end]
            + CERTIFICATE_END
            + "\n";
        let document = Document {
            authority: AUTHORITY_FILE.into(),
            credential: "client.pem".into(),
            rendezvous_directory: self.get_rendezvous_directory(),
            seeds: self.seeds().to_vec(),
            client_file: None,
            initial_wire_version: None,
            settings: None,
        };
        let path = directory.join(CLIENT_FILE);
        let text = toml::to_string(&document).map_err(|cause| describe_invalid(&path, cause))?;
        let authority = read_text(&self.path.with_file_name(&self.document.authority))?;
        let files = [
            (directory.join(&document.authority), 0o644, authority),
            (directory.join(&document.credential), 0o600, credential),
            (
                path.clone(),
                0o644,
                format!("# The credential of this file is {restriction:?}.\n{text}"),
            ),
        ];
        if let Some((path, ..)) = files.iter().find(|(path, ..)| path.exists()) {
            return Err(ClusterFileError::AlreadyExists { path: path.clone() });
        }
        create_trusted_directory(directory, DIRECTORY_MODE)
            .and_then(|_| write_files(directory, &files))
            .map_err(|cause| ClusterFileError::Write { path: directory.to_owned(), cause })?;
        Ok(path)
    }

    /// The absolute path of this file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Identifies the cluster: all of its credentials have the same id, also after a renewal.
    pub fn cluster_id(&self) -> &str {
        &self.credentials.cluster_id
    }

    /// The role of the credential.
    pub fn role(&self) -> Role {
        self.credentials.role
    }

    /// The settings of the cluster. A server file always has them.
    pub fn settings(&self) -> Option<&ClusterSettings> {
        self.document.settings.as_ref().map(|table| &table.0)
    }

    /// Returns the `initial_wire_version` of the file. Earlier releases write none.
    pub fn get_stored_wire_version(&self) -> Option<u32> {
        self.document.initial_wire_version
    }

    pub(crate) fn get_initial_wire_version(&self) -> u32 {
        self.document.initial_wire_version.unwrap_or(OLDEST_WIRE_VERSION)
    }

    /// The `HOST:PORT` of the servers that are asked for the addresses of the others.
    pub fn seeds(&self) -> &[String] {
        &self.document.seeds
    }

    /// Returns the absolute path of the cluster file for workers. For a client file it is its own.
    pub fn get_client_file_path(&self) -> PathBuf {
        let client_file = self.document.client_file.as_ref();
        client_file.map_or_else(|| self.path.to_path_buf(), |path| self.path.with_file_name(path))
    }

    /// Returns the absolute path of [`ClusterPaths::bootstrap_token`], whether or not it exists.
    pub fn get_bootstrap_token_path(&self) -> PathBuf {
        self.path.with_file_name(BOOTSTRAP_TOKEN_FILE)
    }

    /// Returns the absolute path of the directory in which servers publish their addresses.
    pub fn get_rendezvous_directory(&self) -> Option<PathBuf> {
        self.document.rendezvous_directory.as_ref().map(|path| self.path.with_file_name(path))
    }
}
