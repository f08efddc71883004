//! `store.json`, which names the store of a data directory, and what a server does without it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tuplelog_protocol::ids::{Digest, ShardKind, StoreId};
use tuplelog_protocol::version::{
    CHUNK_FORMAT_VERSION, CONTROL_FORMAT_VERSION, OLDEST_WIRE_VERSION, TUPLE_FORMAT_VERSION,
    WIRE_VERSION,
};
use tuplelog_storage::fs::FenceDirectory;

use super::bootstrap::CLAIM_FILE_NAME;
use super::error::ServerError;
use crate::engine::EngineLayout;

/// Version 2 has epochs in the names of log files, which a reader of version 1 would overlook.
/// Version 3 has increments of snapshots, which a reader of version 2 would take for damage.
/// Versions 5 to 10 have commands that a reader of the version before cannot decode.
/// From version 10 on, each stands for an active version, so an earlier release opens the directory until
/// `tuplelog upgrade finish`.
pub(super) const FORMAT_VERSION: u32 = convert_to_format_version(WIRE_VERSION);
// An earlier release must refuse the directory before it meets an entry that it cannot decode.
const _: () = assert!(matches!(
    (FORMAT_VERSION, CONTROL_FORMAT_VERSION, TUPLE_FORMAT_VERSION, CHUNK_FORMAT_VERSION),
    (14, 10, 6, 2)
));
const FIRST_VERSION_WITH_CHECKSUM: u32 = 4;
pub(super) const IDENTITY_FILE_NAME: &str = "store.json";
pub(super) const CLUSTER_ID_FILE_NAME: &str = "cluster-id";
pub(super) const UNCOMMITTED_FILE_NAME: &str = "uncommitted";
const STORE_DIRECTORY_PREFIX: &str = "store-";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Identity {
    pub format_version: u32,
    pub cluster_id: String,
    pub store: StoreId,
    pub layout: EngineLayout,
    /// The seed of the cluster file at whose address the store last served.
    pub seed: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Document {
    #[serde(flatten)]
    identity: Identity,
    checksum: Option<String>,
}

/// Returns the version of a directory whose server has `active_version`.
pub(super) const fn convert_to_format_version(active_version: u32) -> u32 {
    active_version - 1
}

impl Identity {
    /// Returns the active version that its server has reached.
    pub fn get_active_version(&self) -> u32 {
        (self.format_version + 1).max(OLDEST_WIRE_VERSION)
    }

    fn compute_checksum(&self) -> String {
        let fields = serde_json::to_vec(self).expect("an identity has only strings and integers");
        format!("{:032x}", u128::from_le_bytes(Digest::compute(&fields).0))
    }

    pub fn encode(&self) -> Vec<u8> {
        let document = Document { identity: self.clone(), checksum: Some(self.compute_checksum()) };
        serde_json::to_vec_pretty(&document).expect("an identity has only strings and integers")
    }

    /// Fails with the damage. The checksum of a later release is not verified.
    pub fn decode(text: &[u8]) -> Result<Self, String> {
        let Document { identity, checksum } =
            serde_json::from_slice(text).map_err(|cause| cause.to_string())?;
        let is_intact = match checksum {
            _ if identity.format_version > FORMAT_VERSION => true,
            Some(checksum) => checksum == identity.compute_checksum(),
            None => identity.format_version < FIRST_VERSION_WITH_CHECKSUM,
        };
        is_intact.then_some(identity).ok_or_else(|| "its checksum is wrong".into())
    }

    /// Refuses the identity of `data_path` if a later release has written it.
    pub fn check_format_version(&self, data_path: &Path) -> Result<(), ServerError> {
        let Self { format_version, .. } = *self;
        if format_version <= FORMAT_VERSION {
            return Ok(());
        }
        let problem = format!(
            "has format version {format_version}; this release reads up to version {FORMAT_VERSION}"
        );
        Err(ServerError::DataDirectory { path: data_path.to_owned(), problem })
    }

    /// Returns a log of the store that the layout lacks. The shards of that log would be founded again.
    fn find_unlisted_log(&self, data_path: &Path) -> Option<String> {
        let names = get_store_path(data_path, self.store).as_path().list_names().ok()?;
        names.into_iter().find(|name| {
            ShardKind::ALL.into_iter().any(|kind| {
                let number =
                    name.strip_prefix(&format!("{kind}-")).and_then(|suffix| suffix.parse().ok());
                number >= Some(self.layout.count_engines(kind))
            })
        })
    }
}

/// Returns `None` if the server becomes a new store: the file is missing or damaged, and its peers
/// can rebuild whatever the directory holds. Refuses the directory of another cluster or of a later
/// release.
pub(super) fn read_compatible_identity(
    data_path: &Path,
    cluster_id: &str,
    replica_count: u32,
) -> Result<Option<Identity>, ServerError> {
    let path = data_path.join(IDENTITY_FILE_NAME);
    let identity = match fs::read(&path) {
        Ok(text) => Identity::decode(&text),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Err("it is missing".into()),
        Err(cause) => return Err(ServerError::from_io(format!("read {path:?}"))(cause)),
    };
    let damage = match identity {
        Ok(identity) => {
            identity.check_format_version(data_path)?;
            check_cluster_id(data_path, &identity.cluster_id, cluster_id)?;
            let Some(log) = identity.find_unlisted_log(data_path) else {
                return Ok(Some(identity));
            };
            format!("its layout lacks the log {log}")
        }
        Err(damage) => damage,
    };
    let store_paths = list_committed_stores(data_path)
        .map_err(ServerError::from_io(format!("list {data_path:?}")))?;
    for store_path in &store_paths {
        if let Ok(stored_id) = fs::read_to_string(store_path.join(CLUSTER_ID_FILE_NAME)) {
            check_cluster_id(data_path, &stored_id, cluster_id)?;
        }
    }
    match store_paths.first() {
        Some(store_path) if replica_count == 1 => Err(ServerError::Damaged(format!(
            "{path:?} is invalid ({damage}), and {store_path:?} may have the only replicas of its \
             shards; restore that file"
        ))),
        Some(_) => {
            tracing::error!(
                ?path,
                damage,
                "the identity is damaged; retiring this store once its shards serve without it"
            );
            Ok(None)
        }
        None => Ok(None),
    }
}

pub(super) fn check_cluster_id(
    data_path: &Path,
    stored_id: &str,
    cluster_id: &str,
) -> Result<(), ServerError> {
    if stored_id == cluster_id {
        return Ok(());
    }
    let problem = format!(
        "belongs to another cluster, such as the one from which this one was restored; use its \
         cluster file or an empty directory or, if its PEM files were replaced by mistake, run \
         `tuplelog credentials renew --cluster-id {stored_id}`"
    );
    Err(ServerError::DataDirectory { path: data_path.to_owned(), problem })
}

/// Returns the store that `init` has created in `data_path`, until its first start has committed it.
pub(super) fn find_founding_store(
    data_path: &Path,
    cluster_id: &str,
) -> Result<Option<StoreId>, ServerError> {
    let describe_io = || ServerError::from_io(format!("read {data_path:?}"));
    let paths =
        data_path.list_names().map_err(describe_io())?.into_iter().map(|name| data_path.join(name));
    let is_founding = |path: &PathBuf| {
        [CLAIM_FILE_NAME, UNCOMMITTED_FILE_NAME].iter().all(|name| path.join(name).exists())
    };
    let Some(store_path) = paths.into_iter().find(is_founding) else { return Ok(None) };
    let stored_id =
        fs::read_to_string(store_path.join(CLUSTER_ID_FILE_NAME)).map_err(describe_io())?;
    check_cluster_id(data_path, &stored_id, cluster_id).map(|()| parse_store_id(&store_path))
}

/// Omits the stores that an interrupted first start has left, which never had a replica.
pub(super) fn list_committed_stores(data_path: &Path) -> io::Result<Vec<PathBuf>> {
    let mut store_paths = Vec::new();
    for path in data_path.list_names()?.into_iter().map(|name| data_path.join(name)) {
        if parse_store_id(&path).is_some() {
            let names = path.as_path().list_names()?;
            if !names.is_empty() && !names.iter().any(|name| name == UNCOMMITTED_FILE_NAME) {
                store_paths.push(path);
            }
        }
    }
    Ok(store_paths)
}

pub(super) fn get_store_path(data_path: &Path, store: StoreId) -> PathBuf {
    data_path.join(format!("{STORE_DIRECTORY_PREFIX}{store}"))
}

pub(super) fn parse_store_id(store_path: &Path) -> Option<StoreId> {
    let digits = store_path.file_name()?.to_str()?.strip_prefix(STORE_DIRECTORY_PREFIX)?;
    let store = StoreId(u64::from_str_radix(digits, 16).ok()?);
    (store.to_string() == digits).then_some(store)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMAT_1: &[u8] = include_bytes!("../../testdata/format-1/store.json");

    /// Returns a data directory with the identity of format 1 and its logs.
    fn create_directory() -> (tempfile::TempDir, Identity) {
        let (directory, identity) =
            (tempfile::tempdir().unwrap(), Identity::decode(FORMAT_1).unwrap());
        let store_path = get_store_path(directory.path(), identity.store);
        for engine in identity.layout.engines() {
            fs::create_dir_all(store_path.join(engine.to_string())).unwrap();
        }
        fs::write(directory.path().join(IDENTITY_FILE_NAME), FORMAT_1).unwrap();
        (directory, identity)
    }

    #[test]
    fn identity_of_format_1_is_readable() {
        let (directory, Identity { cluster_id, .. }) = create_directory();
        let identity = read_compatible_identity(directory.path(), &cluster_id, 1).unwrap().unwrap();
        assert_eq!((identity.format_version, identity.store), (1, StoreId(1)));
        assert_eq!(identity.layout.engines().count(), 3);
    }

    #[test]
    fn no_flipped_bit_yields_another_identity_of_this_release() {
        let identity = Identity {
            format_version: FORMAT_VERSION,
            store: StoreId(u64::MAX - 1),
            ..Identity::decode(FORMAT_1).unwrap()
        };
        let text = identity.encode();
        assert_eq!(Identity::decode(&text).unwrap().store, identity.store);
        for bit in 0..8 * text.len() {
            let mut damaged = text.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            if let Ok(decoded) = Identity::decode(&damaged) {
                assert!(decoded.format_version > FORMAT_VERSION || decoded.encode() == text);
            }
        }
    }

    #[test]
    fn layout_that_lacks_a_log_is_damage() {
        let (directory, identity) = create_directory();
        fs::create_dir(get_store_path(directory.path(), identity.store).join("tuple-1")).unwrap();
        let read = |count| read_compatible_identity(directory.path(), &identity.cluster_id, count);
        assert!(read(1).unwrap_err().to_string().contains("lacks the log tuple-1"));
        assert!(read(3).unwrap().is_none());
    }

    #[test]
    fn store_without_an_identity_is_replaced_only_if_it_is_replicated_or_uncommitted() {
        let (directory, identity) = create_directory();
        let store_path = get_store_path(directory.path(), identity.store);
        fs::write(store_path.join(CLUSTER_ID_FILE_NAME), &identity.cluster_id).unwrap();
        fs::remove_file(directory.path().join(IDENTITY_FILE_NAME)).unwrap();
        let read =
            |cluster_id, count| read_compatible_identity(directory.path(), cluster_id, count);
        assert!(matches!(read(&identity.cluster_id, 1), Err(ServerError::Damaged(_))));
        assert!(read(&identity.cluster_id, 3).unwrap().is_none());
        assert!(read("other", 3).unwrap_err().to_string().contains("another cluster"));
        fs::write(store_path.join(UNCOMMITTED_FILE_NAME), "").unwrap();
        assert!(read(&identity.cluster_id, 1).unwrap().is_none());
    }
}
