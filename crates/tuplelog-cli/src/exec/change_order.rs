//! Tells whether this machine has written the marker, and whether it has changed the state directory since.
//!
//! Timestamps cannot show that within one tick of their clock, and a script continues at once after the last marker
//! of its model. inotify has the order, but only of the changes that this machine makes.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

/// `CLOSE_WRITE` also follows a read through a writable descriptor, and `ATTRIB` a `chmod`, so they are no changes. They
/// only end a write or a `touch` of the marker. `EXCL_UNLINK` omits the writes to a file that is no longer in its directory.
const WATCHED_EVENTS: WatchFlags = (WatchFlags::MODIFY.union(WatchFlags::CLOSE_WRITE))
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::CREATE)
    .union(WatchFlags::DELETE)
    .union(WatchFlags::MOVE)
    .union(WatchFlags::EXCL_UNLINK);

pub(super) struct ChangeOrder {
    /// `None` beyond the limit of the user.
    inotify: Option<OwnedFd>,
    marker_path: PathBuf,
    state_directory: PathBuf,
    marker_watch: Option<i32>,
    state_watches: HashSet<i32>,
    /// `None` unless this machine has written the current marker since [`Self::forget_marker`].
    has_later_change: Option<bool>,
    /// Whether the next `CLOSE_WRITE` of the marker ends a write or a `touch`.
    is_marker_open: bool,
    /// Whether a directory has appeared since the last [`Self::watch_tree`].
    has_new_directory: bool,
    /// The latest status change time that a directory had when it got its watch. Its earlier changes have no events.
    unwatched_changed_at: Option<(i64, i64)>,
}

impl ChangeOrder {
    pub fn new(marker_path: PathBuf, state_directory: PathBuf) -> Self {
        Self {
            inotify: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok(),
            marker_path,
            state_directory,
            marker_watch: None,
            state_watches: HashSet::new(),
            has_later_change: None,
            is_marker_open: false,
            has_new_directory: false,
            unwatched_changed_at: None,
        }
    }

    /// Returns a descriptor that is readable while events are queued.
    pub fn clone_descriptor(&self) -> Option<OwnedFd> {
        self.inotify.as_ref()?.try_clone().ok()
    }

    pub fn has_new_directory(&self) -> bool {
        self.has_new_directory
    }

    fn add_watch(&self, directory: &Path) -> Option<i32> {
        inotify::add_watch(self.inotify.as_ref()?, directory, WATCHED_EVENTS).ok()
    }

    /// Adds the directories that the script has created or replaced.
    pub fn watch_new_directories(&mut self) {
        match self.has_new_directory {
            true => self.watch_tree(),
            false => self.watch_roots(),
        }
    }

    fn watch_roots(&mut self) {
        let watch = self.marker_path.parent().and_then(|parent| self.add_watch(parent));
        // The order is that of a marker in the replaced directory.
        if std::mem::replace(&mut self.marker_watch, watch) != watch {
            self.has_later_change = None;
        }
        self.state_watches.extend(self.add_watch(&self.state_directory));
    }

    /// Watches the directories that the tree has now, instead of those that it had.
    pub fn watch_tree(&mut self) {
        let earlier_watches = std::mem::take(&mut self.state_watches);
        self.watch_roots();
        self.has_new_directory = false;
        let mut pending = vec![self.state_directory.clone()];
        while let Some(directory) = pending.pop() {
            let watch = self.add_watch(&directory);
            // Only the directory of the marker changes together with that.
            if watch.is_some_and(|watch| !earlier_watches.contains(&watch))
                && watch != self.marker_watch
            {
                self.unwatched_changed_at =
                    self.unwatched_changed_at.max(read_change_time(&directory));
            }
            self.state_watches.extend(watch);
            let entries = fs::read_dir(directory).into_iter().flatten().flatten();
            let is_directory =
                |entry: &fs::DirEntry| entry.file_type().is_ok_and(|kind| kind.is_dir());
            pending.extend(entries.filter(is_directory).map(|entry| entry.path()));
        }
        for &watch in earlier_watches.difference(&self.state_watches) {
            if let Some(inotify) =
                self.inotify.as_ref().filter(|_| Some(watch) != self.marker_watch)
            {
                let _ = inotify::remove_watch(inotify, watch);
            }
        }
    }

    /// Returns whether the marker has been written or replaced since the last call.
    pub fn read_events(&mut self) -> bool {
        let Some(inotify) = &self.inotify else { return false };
        let mut is_marker_written = false;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(inotify, &mut buffer);
        let marker_name = self.marker_path.file_name().map(OsString::from).unwrap_or_default();
        while let Ok(event) = events.next() {
            let is_marker = Some(event.wd()) == self.marker_watch
                && event
                    .file_name()
                    .is_some_and(|name| name.to_bytes() == marker_name.as_encoded_bytes());
            let flags = event.events();
            let is_change = event.file_name().is_some()
                && !flags.intersects(ReadFlags::CLOSE_WRITE | ReadFlags::ATTRIB);
            self.has_new_directory |= is_change
                && flags.contains(ReadFlags::ISDIR)
                && self.state_watches.contains(&event.wd());
            if flags.contains(ReadFlags::QUEUE_OVERFLOW) {
                self.has_later_change = None;
            } else if is_marker {
                if flags.intersects(ReadFlags::DELETE | ReadFlags::MOVED_FROM) {
                    self.has_later_change = None;
                } else if is_change || self.is_marker_open && flags.contains(ReadFlags::CLOSE_WRITE)
                {
                    self.has_later_change = Some(false);
                }
                self.is_marker_open =
                    flags.intersects(ReadFlags::CREATE | ReadFlags::MODIFY | ReadFlags::ATTRIB);
                is_marker_written |= is_change;
            } else if is_change && self.state_watches.contains(&event.wd()) {
                self.has_later_change = self.has_later_change.map(|_| true);
            }
        }
        is_marker_written
    }

    /// Returns whether the state directory has changed after the marker. It is false if the order is unknown.
    pub fn has_later_change(&self) -> bool {
        let has_unwatched_change = || {
            self.unwatched_changed_at.is_some()
                && read_change_time(&self.marker_path)
                    .is_some_and(|marked_at| self.unwatched_changed_at > Some(marked_at))
        };
        self.has_later_change.is_some_and(|has_event| has_event || has_unwatched_change())
    }

    /// Another machine may write the next version, which then has no event.
    pub fn forget_marker(&mut self) {
        (self.has_later_change, self.unwatched_changed_at) = (None, None);
    }
}

fn read_change_time(path: &Path) -> Option<(i64, i64)> {
    path.metadata().ok().map(|metadata| (metadata.ctime(), metadata.ctime_nsec()))
}
