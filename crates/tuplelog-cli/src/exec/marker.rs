//! Saves the restart files that a model writes while it runs.
//!
//! Such a checkpoint restarts the script at its top. That leads to the right next call only if the script has
//! declared so, with a checkpoint of its own after its last call. The marker then only renews the files.

use std::os::fd::OwnedFd;
use std::path::PathBuf;

use tokio::io::{Interest, unix::AsyncFd};
use tokio::time::Instant;
use tuplelog::restart_directory::{ChangeTime, WriteVersion, read_write_version};
use tuplelog::{ArgumentError, AsyncProcess, Sequence};
use tuplelog_protocol::timing::POLLING;

use super::change_order::ChangeOrder;
use super::state_path::StatePath;
use super::workspace::Workspace;
use crate::report::print_notice;

pub(super) struct Marker {
    path: PathBuf,
    state_directory: PathBuf,
    state_path: Option<StatePath>,
    /// `None` only while another thread uses it.
    order: Option<ChangeOrder>,
    /// Readable while `order` has events.
    events: Option<AsyncFd<OwnedFd>>,
    /// Each `write` of the model has an event, so they are not read again before this time.
    read_at: Instant,
    /// Whether events of the marker have been read since the last poll.
    is_marker_written: bool,
    /// The newest version, with its time when it was first seen. A `chmod` or a new hard link advances that time.
    newest: Option<(WriteVersion, ChangeTime)>,
    /// Whether the newest version has been saved, or never can be.
    is_handled: bool,
    is_reported: bool,
}

impl Marker {
    pub async fn new(path: PathBuf, workspace: &Workspace) -> Self {
        // The command may create it, so this is no error.
        if let Some(directory) = path.parent().filter(|directory| !directory.is_dir()) {
            print_notice!(
                "tuplelog: the directory {directory:?} of --marker does not exist; no marker saves the \
                 state until the command creates it"
            );
        }
        let state_directory = workspace.state_directory.clone();
        let order = ChangeOrder::new(path.clone(), state_directory.clone());
        let mut marker = Self {
            events: order.clone_descriptor().and_then(|descriptor| {
                // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces it.
                unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }.ok()
            }),
            order: Some(order),
            read_at: Instant::now(),
            is_marker_written: false,
            path,
            state_directory,
            state_path: workspace.state_path.clone(),
            newest: None,
            is_handled: true,
            is_reported: false,
        };
        marker.skip_current_version().await;
        marker
    }

    /// Returns once [`Self::watch_new_directories`] is due. It may be cancelled.
    pub async fn wait_for_events(marker: Option<&Self>) {
        if let Some(Self { events: Some(events), read_at, .. }) = marker {
            tokio::time::sleep_until(*read_at).await;
            if let Ok(mut guard) = events.readable().await {
                return guard.clear_ready();
            }
        }
        std::future::pending().await
    }

    /// Only timestamps order the changes of a directory until it has a watch, so that does not wait for the next poll.
    pub async fn watch_new_directories(&mut self) {
        let (started_at, mut order) =
            (Instant::now(), self.order.take().expect("no poll is running"));
        self.is_marker_written |= order.read_events();
        if order.has_new_directory() {
            let watch_tree = move || {
                order.watch_tree();
                order
            };
            order = tokio::task::spawn_blocking(watch_tree).await.expect("a poll does not panic");
        }
        self.order = Some(order);
        // The listings of a large tree take at most half the time.
        self.read_at = Instant::now() + started_at.elapsed().max(POLLING.thread_interval);
    }

    /// Reads the version of the marker. Returns whether the state directory is known to have changed since.
    async fn poll_files(&mut self, update_watches: fn(&mut ChangeOrder)) -> bool {
        let (path, mut order) = (self.path.clone(), self.order.take().expect("no poll is running"));
        let poll = move || {
            let is_marker_written = order.read_events();
            update_watches(&mut order);
            (is_marker_written, order.has_later_change(), read_write_version(&path).ok(), order)
        };
        let (is_marker_written, has_later_change, current, order) =
            tokio::task::spawn_blocking(poll).await.expect("a poll does not panic");
        self.order = Some(order);
        let is_marker_written = std::mem::take(&mut self.is_marker_written) || is_marker_written;
        // `cp -p` of a constant file repeats the version, and advances only the status change time, like a `chmod`.
        let is_rewritten = is_marker_written && current != self.newest;
        if is_rewritten
            || current.map(|(version, _)| version) != self.newest.map(|(version, _)| version)
        {
            (self.newest, self.is_handled, self.is_reported) = (current, false, false);
        }
        has_later_change
    }

    fn complete_version(&mut self) {
        self.is_handled = true;
        self.order.iter_mut().for_each(ChangeOrder::forget_marker);
    }

    pub async fn skip_current_version(&mut self) {
        self.poll_files(ChangeOrder::watch_tree).await;
        self.complete_version();
    }

    /// Returns only a fatal error. After any other, the next call tries again.
    pub async fn save_if_written(
        &mut self,
        process: &mut AsyncProcess,
        restart_sequence: Sequence,
    ) -> tuplelog::Result<()> {
        self.poll_files(ChangeOrder::watch_new_directories).await;
        let Some((_, marked_at)) = self.newest.filter(|_| !self.is_handled) else { return Ok(()) };
        match self.save_state(process, restart_sequence, marked_at).await {
            Err(error) if !error.is_fatal() => {
                if !std::mem::replace(&mut self.is_reported, true) {
                    print_notice!(
                        "tuplelog: the files of marker {:?} are not saved: {error}",
                        self.path
                    );
                }
                Ok(())
            }
            result => result,
        }
    }

    async fn save_state(
        &mut self,
        process: &mut AsyncProcess,
        restart_sequence: Sequence,
        marked_at: ChangeTime,
    ) -> tuplelog::Result<()> {
        let refuse = |message: &str| Err(ArgumentError::Other(message.into()).into());
        if process.sequence() != restart_sequence {
            return refuse(
                "the script has made a call since its last `tuplelog checkpoint`; run that right before the model",
            );
        }
        self.state_path.as_ref().map_or(Ok(()), StatePath::check_unchanged)?;
        let (marked_version, directory) = (self.newest, self.state_directory.clone());
        let checkpoint = process.prepare_directory_checkpoint(directory, Some(marked_at)).await?;
        let has_later_change = self.poll_files(ChangeOrder::watch_tree).await;
        // The events are then those of the next version, which the next call saves.
        if self.newest != marked_version {
            return Ok(());
        }
        self.complete_version();
        if has_later_change {
            return refuse("the state directory has changed since the marker was written");
        }
        process.save_prepared_checkpoint(checkpoint, false).await
    }
}
