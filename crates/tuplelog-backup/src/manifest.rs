//! What one part of a backup contains.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::ClusterSettings;
use tuplelog_protocol::ids::{Digest, StoreId};
use tuplelog_server::{StoppedStore, StoreSummary, read_run_records};
use tuplelog_transport::ClusterFile;

use crate::error::Result;
use crate::files::{FileRecord, Transfer};

pub(crate) const MANIFEST_NAME: &str = "manifest.json";
pub(crate) const FILES_NAME: &str = "files";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub settings: ClusterSettings,
    pub seeds: Vec<String>,
    /// As in the server file. A backup of 0.9.0 or earlier lacks it.
    #[serde(default)]
    pub initial_wire_version: Option<u32>,
    /// The token of the last start or stop of each store, as the rendezvous directory had it.
    pub run_records: BTreeMap<StoreId, String>,
    pub stores: Vec<StoreCopy>,
    /// The data directories that could not be copied, each with the cause.
    pub unreadable_stores: Vec<(String, String)>,
    /// The other files of a cluster directory, such as the output of jobs.
    pub files: Vec<FileRecord>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoreCopy {
    /// The name of its server, or the path of its data directory within a cluster directory.
    pub name: String,
    pub summary: StoreSummary,
    /// The files of its logs, relative to the data directory.
    pub files: Vec<FileRecord>,
}

impl StoreCopy {
    /// Describes `store`, whose data directory is `data_path`.
    pub fn describe(name: String, data_path: &Path, store: &StoppedStore) -> Result<Self> {
        let summary = store.read_summary()?;
        let paths = store.list_log_files()?.into_iter();
        let files = paths.filter_map(|path| FileRecord::describe(data_path, path).transpose());
        Ok(Self { name, summary, files: files.collect::<Result<_>>()? })
    }

    /// Returns a checksum of the checksums of its files.
    pub fn compute_checksum(&self) -> String {
        let text =
            serde_json::to_vec(&self.files).expect("`FileRecord::describe` has serialized each");
        hex::encode(Digest::compute(&text).0)
    }

    pub fn build_transfer(&mut self, source: PathBuf, target: PathBuf) -> Transfer<'_> {
        Transfer { source, target, files: &mut self.files }
    }
}

impl Manifest {
    /// Returns a manifest without files for the server file `cluster`. The stores must be locked.
    pub fn new(cluster: &ClusterFile) -> Self {
        Self {
            settings: cluster.settings().expect("a server file has settings").clone(),
            seeds: cluster.seeds().to_vec(),
            initial_wire_version: cluster.get_stored_wire_version(),
            run_records: read_run_records(cluster),
            stores: Vec::new(),
            unreadable_stores: Vec::new(),
            files: Vec::new(),
        }
    }

    /// Returns the copy of a cluster directory from `source` to `target`.
    pub fn list_transfers(&mut self, source: &Path, target: &Path) -> Vec<Transfer<'_>> {
        let others =
            Transfer { source: source.into(), target: target.into(), files: &mut self.files };
        let stores = self.stores.iter_mut();
        let stores = stores
            .map(|store| store.build_transfer(source.join(&store.name), target.join(&store.name)));
        [others].into_iter().chain(stores).collect()
    }
}
