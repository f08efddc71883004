//! Keeps the tokens of a cluster as empty files in its rendezvous directory.
//!
//! The stamp of a token is the change time of its file, which no copy can preserve. So a token that is
//! redeemed or cancelled stays so, unless the whole file system is rolled back.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use tuplelog_replication::{Token, TokenResult, TokenStore};
use tuplelog_storage::fs::ignore_not_found;
use tuplelog_transport::ClusterFile;

const DIRECTORY_NAME: &str = "tokens";
/// This file exists once any server has had its data on another file system than the tokens.
const SEPARATE_DATA_NAME: &str = "separate-data";
const CANCELLED_EXTENSION: &str = "cancelled";

/// Returns the change time of the file at `path`, in nanoseconds.
pub(super) fn read_stamp(path: &Path) -> io::Result<u64> {
    let metadata = fs::symlink_metadata(path)?;
    Ok((metadata.ctime() * 1_000_000_000 + metadata.ctime_nsec()).cast_unsigned())
}

pub(super) struct TokenFiles {
    directory: PathBuf,
    store_path: PathBuf,
}

impl TokenFiles {
    /// Returns `None` for a cluster with seeds. Each of its machines may have its own rendezvous
    /// directory, on the disk of its data.
    pub fn locate(cluster: &ClusterFile, store_path: PathBuf) -> Option<Self> {
        let rendezvous =
            cluster.get_rendezvous_directory().filter(|_| cluster.seeds().is_empty())?;
        Some(Self { directory: rendezvous.join(DIRECTORY_NAME), store_path })
    }

    fn shares_file_system(&self) -> io::Result<bool> {
        let rendezvous = self.directory.with_file_name("");
        Ok(fs::metadata(rendezvous)?.dev() == fs::metadata(&self.store_path)?.dev())
    }

    /// Tells the other servers if a snapshot of the rendezvous directory would omit this store.
    pub fn announce_separate_data(&self) -> io::Result<()> {
        let path = self.directory.join(SEPARATE_DATA_NAME);
        if !self.shares_file_system()? && !path.try_exists()? {
            fs::create_dir_all(&self.directory)?;
            File::create(path)?;
            self.sync_directory()?;
        }
        Ok(())
    }

    /// Returns false if one snapshot can roll back the rendezvous directory and this store, but not
    /// every store. The old store would then find its tokens unused.
    pub fn can_vouch_for_store(&self) -> io::Result<bool> {
        Ok(!self.shares_file_system()? || !self.directory.join(SEPARATE_DATA_NAME).try_exists()?)
    }

    fn get_path(&self, id: u64) -> PathBuf {
        self.directory.join(format!("{id:016x}"))
    }

    fn read_token(&self, id: u64) -> io::Result<Token> {
        let path = self.get_path(id);
        // Opening the file makes an NFS client ask its server for the attributes.
        File::open(&path)?;
        Ok(Token { id, stamp: read_stamp(&path)? })
    }

    fn create_token(&self) -> io::Result<Token> {
        let id = fastrand::u64(..);
        fs::DirBuilder::new().recursive(true).create(&self.directory)?;
        File::create_new(self.get_path(id))?.sync_all()?;
        self.sync_directory()?;
        self.read_token(id)
    }

    /// Calls `change` on the file of `token`. Returns false if that is missing, or a restored copy.
    fn change_file(
        &self,
        token: Token,
        change: impl FnOnce(PathBuf) -> io::Result<()>,
    ) -> io::Result<bool> {
        let result = self.read_token(token.id).and_then(|found| match found == token {
            true => change(self.get_path(token.id)).map(|()| true),
            false => Ok(false),
        });
        match result {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result,
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }

    fn redeem_token(&self, token: Token) -> io::Result<bool> {
        Ok(self.can_vouch_for_store()?
            && self.change_file(token, fs::remove_file)?
            && self.sync_directory().is_ok())
    }

    fn cancel_token(&self, token: Token) -> io::Result<bool> {
        let cancelled_path = self.get_path(token.id).with_extension(CANCELLED_EXTENSION);
        self.change_file(token, |path| fs::rename(path, &cancelled_path))?;
        self.sync_directory()?;
        cancelled_path.try_exists()
    }

    fn discard_token(&self, token: Token) -> io::Result<()> {
        let path = self.get_path(token.id);
        [path.with_extension(CANCELLED_EXTENSION), path]
            .iter()
            .try_for_each(|path| ignore_not_found(fs::remove_file(path)))
    }

    /// Starts a thread that runs the requests, and ends after the last owner of the result.
    pub fn spawn_store(self) -> Arc<dyn TokenStore> {
        let (sender, requests) = mpsc::channel::<Request>();
        let run_requests = move || requests.into_iter().for_each(|request| request(&self));
        let builder = std::thread::Builder::new().name("tokens".into());
        builder.spawn(run_requests).expect("a thread can start");
        Arc::new(TokenThread(sender))
    }
}

type Request = Box<dyn FnOnce(&TokenFiles) + Send>;

/// A shared file system can hang, so no engine waits for it.
#[derive(Debug)]
struct TokenThread(mpsc::Sender<Request>);

impl TokenThread {
    fn submit_request<T: Send + Sync + 'static>(
        &self,
        request: impl FnOnce(&TokenFiles) -> io::Result<T> + Send + 'static,
    ) -> TokenResult<T> {
        let result = TokenResult::default();
        let slot = Arc::clone(&result);
        let run = move |files: &TokenFiles| {
            let log = |cause: &io::Error| tracing::debug!(%cause, "cannot write to {:?}", files.directory);
            slot.get_or_init(|| request(files).inspect_err(log).ok());
        };
        self.0.send(Box::new(run)).expect("the thread outlives its sender");
        result
    }
}

impl TokenStore for TokenThread {
    fn create_token(&self) -> TokenResult<Token> {
        self.submit_request(TokenFiles::create_token)
    }

    fn redeem_token(&self, token: Token) -> TokenResult<bool> {
        self.submit_request(move |files| files.redeem_token(token))
    }

    fn cancel_token(&self, token: Token) -> TokenResult<bool> {
        self.submit_request(move |files| files.cancel_token(token))
    }

    fn discard_token(&self, token: Token) {
        self.submit_request(move |files| files.discard_token(token));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_files(rendezvous: &Path, store_path: &Path) -> TokenFiles {
        TokenFiles { directory: rendezvous.join(DIRECTORY_NAME), store_path: store_path.into() }
    }

    #[test]
    fn store_beside_the_tokens_redeems_none_once_another_store_is_on_its_own_file_system() {
        let directory = tempfile::tempdir().unwrap();
        let [local, separate] =
            [directory.path(), Path::new("/proc")].map(|path| create_files(directory.path(), path));
        let redeem_new_token =
            |files: &TokenFiles| files.redeem_token(files.create_token().unwrap()).unwrap();
        local.announce_separate_data().unwrap();
        assert!(redeem_new_token(&local));

        separate.announce_separate_data().unwrap();

        assert_eq!([&local, &separate].map(redeem_new_token), [false, true]);
    }

    #[test]
    fn token_is_redeemed_once_although_its_file_is_restored() {
        let directory = tempfile::tempdir().unwrap();
        let files = create_files(directory.path(), directory.path());
        let token = files.create_token().unwrap();
        assert_eq!([(); 2].map(|()| files.redeem_token(token).unwrap()), [true, false]);

        // The change time has the resolution of the kernel tick.
        while File::create(files.get_path(token.id)).is_ok()
            && files.read_token(token.id).unwrap() == token
        {}

        assert!(!files.redeem_token(token).unwrap() && !files.cancel_token(token).unwrap());
    }

    #[test]
    fn cancellation_can_be_repeated_and_excludes_a_redemption() {
        let directory = tempfile::tempdir().unwrap();
        let files = create_files(directory.path(), directory.path());
        let token = files.create_token().unwrap();
        assert_eq!([(); 2].map(|()| files.cancel_token(token).unwrap()), [true; 2]);
        assert!(!files.redeem_token(token).unwrap());
        files.discard_token(token).unwrap();
        assert_eq!(fs::read_dir(&files.directory).unwrap().count(), 0);
    }
}
