//! The rollback markers of the servers, which are outside the directory of the cluster.

use std::path::Path;

use tuplelog_storage::marker_directory::{
    MEMORY_PARENT, PERSISTENT_PARENT, remove_marker_directories,
};

use crate::cluster::LocalCluster;
use crate::error::LocalError;

impl LocalCluster {
    /// Removes the rollback markers of the stopped server `name`, as a move to another machine
    /// does.
    pub fn remove_rollback_markers(&self, name: &str) -> Result<(), LocalError> {
        remove_rollback_markers_under(&self.get_node(name)?.data_dir)
    }
}

/// Removes the rollback markers of each data directory under the canonical path `directory`.
pub(crate) fn remove_rollback_markers_under(directory: &Path) -> Result<(), LocalError> {
    let parents = [MEMORY_PARENT, PERSISTENT_PARENT].map(Path::new);
    parents.into_iter().filter(|parent| parent.exists()).try_for_each(|parent| {
        remove_marker_directories(parent, |data_path| data_path.starts_with(directory))
            .map_err(LocalError::for_path(parent))
    })
}
