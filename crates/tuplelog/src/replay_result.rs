//! Tells `tuplelog process replay` how a read-only replay ended. The exit status of the program
//! cannot: a complete replay is an error to it, and a wrapper script may hide a divergence.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use tuplelog_protocol::replay_report::{ReplayEvent, ReplayReport};
use tuplelog_protocol::timing::POLLING;
use tuplelog_session::Session;

use crate::Error;
use crate::options::StreamPosition;
use crate::session_driver::report_warning;

/// Reports the progress of one stream of the replayed worker.
#[derive(Debug)]
pub(crate) struct ReplayReporter {
    path: PathBuf,
    stream: StreamPosition,
    is_open: bool,
    last_event: Option<ReplayEvent>,
}

impl ReplayReporter {
    pub fn new(path: PathBuf, stream: StreamPosition) -> Self {
        Self { path, stream, is_open: false, last_event: None }
    }

    /// Records that the session has gathered its log.
    pub fn record_open(&mut self) {
        self.is_open = true;
    }

    /// Reports what has changed in `session`.
    pub fn report_progress(&mut self, session: &Session) {
        match session.failure() {
            Some(Error::ReplayComplete { .. }) => self.report_event(ReplayEvent::Complete),
            Some(error) => self.report_event(ReplayEvent::Failed(error.to_string())),
            None if self.is_open
                && session.sequence() >= session.recovery_statistics().frontier =>
            {
                self.report_event(ReplayEvent::Verified)
            }
            None => {}
        }
    }

    /// Returns a future that completes once every stream has repeated its log, or one has failed.
    ///
    /// The end of one log is an error that ends the whole program, so it must wait for the others. Their
    /// logged calls depend only on completed calls, and so not on the call that waits here.
    pub fn wait_for_all_streams(&self) -> impl Future<Output = ()> + use<> {
        let (path, stream_count) = (self.path.clone(), self.stream.count);
        async move {
            while let Ok(report) = fs::read_to_string(&path).map(|text| ReplayReport::parse(&text))
                && report.failure.is_none()
                && report.find_unverified_stream(stream_count).is_some()
            {
                tokio::time::sleep(POLLING.query_interval).await;
            }
        }
    }

    fn report_event(&mut self, event: ReplayEvent) {
        if self.last_event.as_ref() == Some(&event) {
            return;
        }
        let line = self.last_event.insert(event).format_line(self.stream.index);
        let file = File::options().append(true).open(&self.path);
        if let Err(cause) = file.and_then(|mut file| file.write_all(line.as_bytes())) {
            report_warning(&format!("cannot report the result of the replay: {cause}"));
        }
    }
}

impl Drop for ReplayReporter {
    /// A worker with one stream may open it again.
    fn drop(&mut self) {
        if self.last_event.is_none() && self.stream.count > 1 {
            let cause =
                format!("stream {} was closed before the end of its log", self.stream.index);
            self.report_event(ReplayEvent::Failed(cause));
        }
    }
}
