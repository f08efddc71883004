//! Keeps the addresses of the servers in a data directory, so that a process finds them while every seed
//! is down. They are only hints, and only a cluster with seeds has the file.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tuplelog_protocol::ids::StoreId;
use tuplelog_protocol::timing::POLLING;

use super::Dialer;

impl Dialer {
    /// The name of the file in the data directory of a server or an agent.
    pub const ADDRESS_FILE_NAME: &str = "server-addresses";

    /// Adds the addresses that a running process keeps at `path`, if that is readable.
    pub(super) fn import_address_file(&self, path: &Path) {
        if !self.cluster().seeds().is_empty() {
            self.import_addresses(&std::fs::read_to_string(path).unwrap_or_default());
        }
    }

    /// Starts this new dialer with the addresses that an earlier process has left at `path`. They may be of
    /// any age, so they count as failed: they are tried, but any other source replaces them.
    #[must_use]
    pub fn with_saved_addresses(self, path: &Path) -> Self {
        self.import_address_file(path);
        for (store, address) in self.book().list_addresses() {
            self.book().mark_failed(store, address);
        }
        self
    }

    /// Writes the known addresses to `path` whenever they change, or the file is gone.
    pub async fn keep_address_file(self, path: PathBuf) {
        let mut saved_addresses = Vec::new();
        while !self.cluster().seeds().is_empty() {
            let (dialer, path) = (self.clone(), path.clone());
            let update = move || dialer.update_address_file(&path, saved_addresses);
            saved_addresses = tokio::task::spawn_blocking(update).await.unwrap_or_default();
            tokio::time::sleep(POLLING.background_interval).await;
        }
    }

    /// Takes and returns the addresses that the file at `path` has.
    fn update_address_file(
        &self,
        path: &Path,
        saved_addresses: Vec<(StoreId, SocketAddr)>,
    ) -> Vec<(StoreId, SocketAddr)> {
        let addresses = self.book().list_addresses();
        if addresses.is_empty() || (addresses == saved_addresses && path.exists()) {
            return saved_addresses;
        }
        let write_file = || -> io::Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
            file.write_all(self.format_addresses(&addresses).unwrap_or_default().as_bytes())?;
            file.as_file().sync_all()?;
            Ok(file.into_temp_path().persist(path)?)
        };
        match write_file() {
            Ok(()) => addresses,
            Err(cause) => {
                tracing::debug!(%cause, "cannot save the addresses of the servers in {path:?}");
                saved_addresses
            }
        }
    }
}
