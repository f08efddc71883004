//! Keeps the tokens of a cluster as empty files in its rendezvous directory.
//!
//! The stamp of a token is the change time of its file, which no copy can preserve. So a token that is
//! redeemed or cancelled stays so, unless the whole file system is rolled back.
//!
//! A `chmod` or a copy over the file changes that time too. Such a token cannot be redeemed, but it can be
//! cancelled, because the birth time of its file shows that it was never redeemed.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, UNIX_EPOCH};

use tuplelog_protocol::timing::POLLING;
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

/// Returns false for a missing file.
fn map_not_found(result: io::Result<bool>) -> io::Result<bool> {
    match result {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result,
    }
}

pub(super) struct TokenFiles {
    directory: PathBuf,
    /// The data directory and the further drives of this server.
    drive_paths: Vec<PathBuf>,
}

impl TokenFiles {
    /// Returns `None` for a cluster with seeds. Each of its machines may have its own rendezvous
    /// directory, on the disk of its data.
    pub fn locate(cluster: &ClusterFile, drive_paths: Vec<PathBuf>) -> Option<Self> {
        let rendezvous =
            cluster.get_rendezvous_directory().filter(|_| cluster.seeds().is_empty())?;
        Some(Self { directory: rendezvous.join(DIRECTORY_NAME), drive_paths })
    }

    fn shares_file_system(&self, path: &Path) -> io::Result<bool> {
        let rendezvous = self.directory.with_file_name("");
        Ok(fs::metadata(rendezvous)?.dev() == fs::metadata(path)?.dev())
    }

    /// Tells every server if a snapshot of the rendezvous directory would omit a drive of this one.
    fn announce_separate_data(&self) -> io::Result<()> {
        let path = self.directory.join(SEPARATE_DATA_NAME);
        for drive_path in &self.drive_paths {
            if !self.shares_file_system(drive_path)? && !path.try_exists()? {
                fs::create_dir_all(&self.directory)?;
                File::create(&path)?;
                self.sync_directory()?;
            }
        }
        Ok(())
    }

    /// Returns false if one snapshot can roll back the rendezvous directory and `path`, but not every
    /// drive of the cluster. The old files at `path` would then find their tokens unused.
    pub fn can_vouch_for_path(&self, path: &Path) -> io::Result<bool> {
        if !self.shares_file_system(path)? {
            return Ok(true);
        }
        self.announce_separate_data()?;
        Ok(!self.directory.join(SEPARATE_DATA_NAME).try_exists()?)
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

    /// Returns false if the file of `token` is missing, changed, or a restored copy.
    fn check_token(&self, token: Token) -> io::Result<bool> {
        map_not_found(self.read_token(token.id).map(|found| found == token))
    }

    /// Returns whether the file of `token` is the one that was created. A redemption removes its only
    /// link, because a second link changes the stamp. So no restore brings that file back.
    fn is_unredeemed(&self, token: Token) -> io::Result<bool> {
        let birth_time = File::open(self.get_path(token.id))?.metadata()?.created().ok();
        Ok(birth_time == Some(UNIX_EPOCH + Duration::from_nanos(token.stamp))
            || self.check_token(token)?)
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }

    fn redeem_token(&self, token: Token, log_path: &Path) -> io::Result<bool> {
        Ok(self.can_vouch_for_path(log_path)?
            && self.check_token(token)?
            && map_not_found(fs::remove_file(self.get_path(token.id)).map(|()| true))?
            && self.sync_directory().is_ok())
    }

    fn cancel_token(&self, token: Token) -> io::Result<bool> {
        let cancelled_path = self.get_path(token.id).with_extension(CANCELLED_EXTENSION);
        if map_not_found(self.is_unredeemed(token))? {
            ignore_not_found(fs::rename(self.get_path(token.id), &cancelled_path))?;
        }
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
    pub fn spawn_thread(self) -> TokenThread {
        let (sender, requests) = mpsc::channel::<Request>();
        let run_requests = move || {
            loop {
                // The rendezvous directory may be mounted late, or be emptied.
                if let Err(cause) = self.announce_separate_data() {
                    tracing::debug!(%cause, "cannot write to {:?}", self.directory);
                }
                match requests.recv_timeout(POLLING.background_interval) {
                    Ok(request) => request(&self),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        };
        let builder = std::thread::Builder::new().name("tokens".into());
        builder.spawn(run_requests).expect("a thread can start");
        TokenThread(sender)
    }
}

type Request = Box<dyn FnOnce(&TokenFiles) + Send>;

/// A shared file system can hang, so no engine waits for it.
#[derive(Clone, Debug)]
pub(super) struct TokenThread(mpsc::Sender<Request>);

impl TokenThread {
    /// Returns the tokens of the log at `log_path`, which may be a link to another drive.
    pub fn create_store(&self, log_path: PathBuf) -> Arc<dyn TokenStore> {
        Arc::new(LogTokens { thread: self.clone(), log_path })
    }
}

#[derive(Debug)]
struct LogTokens {
    thread: TokenThread,
    log_path: PathBuf,
}

impl LogTokens {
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
        self.thread.0.send(Box::new(run)).expect("the thread outlives its sender");
        result
    }
}

impl TokenStore for LogTokens {
    fn create_token(&self) -> TokenResult<Token> {
        self.submit_request(TokenFiles::create_token)
    }

    fn check_token(&self, token: Token) -> TokenResult<bool> {
        self.submit_request(move |files| files.check_token(token))
    }

    fn redeem_token(&self, token: Token) -> TokenResult<bool> {
        let log_path = self.log_path.clone();
        self.submit_request(move |files| files.redeem_token(token, &log_path))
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

    fn create_files(rendezvous: &Path, drive_paths: &[&Path]) -> TokenFiles {
        let drive_paths = drive_paths.iter().map(PathBuf::from).collect();
        TokenFiles { directory: rendezvous.join(DIRECTORY_NAME), drive_paths }
    }

    fn run_script(directory: &Path, script: &str) {
        // The times of files have the resolution of the kernel tick.
        std::thread::sleep(Duration::from_millis(30));
        let mut command = std::process::Command::new("sh");
        assert!(command.args(["-ec", script]).current_dir(directory).status().unwrap().success());
    }

    #[test]
    fn log_beside_the_tokens_redeems_one_only_if_every_drive_of_the_cluster_is_there() {
        // Each bit puts one of the two drives of one of two servers on another file system.
        for layout in 0..16 {
            let directory = tempfile::tempdir().unwrap();
            let is_separate = |index: usize| layout >> index & 1 == 1;
            let paths = [0, 1, 2, 3].map(|index| {
                if is_separate(index) { Path::new("/proc") } else { directory.path() }
            });
            let [own, other] =
                [&paths[..2], &paths[2..]].map(|paths| create_files(directory.path(), paths));
            other.announce_separate_data().unwrap();

            for (index, path) in paths[..2].iter().enumerate() {
                let link_path = directory.path().join(format!("log-{index}"));
                std::os::unix::fs::symlink(path, &link_path).unwrap();
                let is_redeemed =
                    own.redeem_token(own.create_token().unwrap(), &link_path).unwrap();
                assert_eq!(is_redeemed, is_separate(index) || layout == 0, "{layout:04b} {index}");
            }
        }
    }

    #[test]
    fn token_is_redeemed_once_although_its_file_is_restored() {
        let directory = tempfile::tempdir().unwrap();
        let files = create_files(directory.path(), &[directory.path()]);
        let token = files.create_token().unwrap();
        assert_eq!(
            [(); 2].map(|()| files.redeem_token(token, directory.path()).unwrap()),
            [true, false]
        );

        // The change time has the resolution of the kernel tick.
        while File::create(files.get_path(token.id)).is_ok()
            && files.read_token(token.id).unwrap() == token
        {}

        assert!(
            !files.redeem_token(token, directory.path()).unwrap()
                && !files.cancel_token(token).unwrap()
        );
    }

    #[test]
    fn changed_token_is_never_redeemed_and_is_cancelled_only_if_it_was_not_redeemed() {
        // The script before a possible redemption, the one after it, and whether the file stays the same.
        for (backup, change, keeps_file) in [
            ("true", "chmod -R o-rwx tokens", true),
            ("cp -a tokens copy", "cp -aT copy tokens", true),
            ("true", "cp -al tokens copy; rm -r tokens; cp -al copy tokens", true),
            ("cp -a tokens copy", "rm -r tokens; cp -a copy tokens", false),
        ] {
            for is_redeemed in [false, true] {
                let directory = tempfile::tempdir().unwrap();
                let files = create_files(directory.path(), &[directory.path()]);
                let token = files.create_token().unwrap();
                // A file system may lack birth times.
                let birth_time = fs::metadata(files.get_path(token.id)).unwrap().created().ok();
                let has_birth_time =
                    birth_time == Some(UNIX_EPOCH + Duration::from_nanos(token.stamp));
                run_script(directory.path(), backup);
                assert!(!is_redeemed || files.redeem_token(token, directory.path()).unwrap());
                run_script(directory.path(), change);

                assert!(!files.check_token(token).unwrap(), "{change}");
                assert!(!files.redeem_token(token, directory.path()).unwrap(), "{change}");
                let expected = keeps_file && has_birth_time && !is_redeemed;
                assert_eq!(files.cancel_token(token).unwrap(), expected, "{change} {is_redeemed}");
            }
        }
    }

    #[test]
    fn cancellation_can_be_repeated_and_excludes_a_redemption() {
        let directory = tempfile::tempdir().unwrap();
        let files = create_files(directory.path(), &[directory.path()]);
        let token = files.create_token().unwrap();
        assert_eq!([(); 2].map(|()| files.cancel_token(token).unwrap()), [true; 2]);
        assert!(!files.redeem_token(token, directory.path()).unwrap());
        files.discard_token(token).unwrap();
        assert_eq!(fs::read_dir(&files.directory).unwrap().count(), 0);
    }
}
