//! Records the calls of a run for `tuplelog check`.
//!
//! Each process appends to a file on its own machine before a call and after it, so the history of
//! a killed worker is complete. Times come from the wall clock, which machines can share.

use std::ops::Deref;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use tuplelog::{AsyncProcess, Bytes, OpenOptions, Tuple};
use tuplelog_checker::HistoryFile;
use tuplelog_checker::history::{self, Call, Checkpoint, Event, Fault, Outcome, Wait};
use xxhash_rust::xxh3::xxh3_64;

use crate::data::{Selector, get_tag};

/// A process whose calls are recorded, if the run has a history.
pub struct RecordedProcess {
    process: AsyncProcess,
    file: Option<HistoryFile>,
    /// What the history says so far.
    is_standby: bool,
}

/// Every call needs `&mut`, so none can bypass the history.
impl Deref for RecordedProcess {
    type Target = AsyncProcess;

    fn deref(&self) -> &AsyncProcess {
        &self.process
    }
}

impl RecordedProcess {
    /// Opens the process `name`, or else that of the worker, and records it in `directory` if there is one.
    pub async fn open(
        options: &OpenOptions,
        name: Option<&str>,
        directory: Option<&Path>,
    ) -> Result<Self> {
        let record_start = |name: &str| -> Result<_> {
            let mut file = directory.map(|directory| create_file(directory, name)).transpose()?;
            if let Some(file) = &mut file {
                file.append_event(Event::Start { process: name.into(), machine: String::new() })?;
            }
            Ok(file)
        };
        let (file, process) = match name {
            Some(name) => (record_start(name)?, options.clone().name(name).open_async().await?),
            None => {
                let process = options.open_async().await?;
                (record_start(process.name())?, process)
            }
        };
        let mut this = Self { is_standby: process.is_standby(), process, file };
        if this.is_standby {
            this.record_event(|_| Ok(Event::Standby))?;
        }
        this.record_event(|process| {
            let checkpoint =
                process.restored_checkpoint().map(|bytes| describe_checkpoint(process, bytes));
            Ok(Event::Open { incarnation: process.incarnation().0, checkpoint })
        })?;
        Ok(this)
    }

    /// Returns the process, for a workload whose calls have no form in a history.
    pub fn get_unrecorded(&mut self) -> &mut AsyncProcess {
        assert!(self.file.is_none(), "the history would lack a call");
        &mut self.process
    }

    pub async fn put_many(&mut self, items: Vec<Tuple>) -> Result<()> {
        self.record_event(|_| Ok(Event::Invoke(Call::Put(describe_items(&items)?))))?;
        self.process.put_many(items).await?;
        self.record_event(|_| Ok(Event::Return(Outcome::Done)))
    }

    pub async fn take(&mut self, selector: Selector) -> Result<Tuple> {
        self.record_invocation(selector, |template| Call::Take { template, wait: Wait::Forever })?;
        let item = self.process.take(&selector.to_template()).await?;
        self.record_items(std::slice::from_ref(&item)).map(|()| item)
    }

    pub async fn take_many(&mut self, selector: Selector, max_count: usize) -> Result<Vec<Tuple>> {
        self.record_invocation(selector, |template| Call::TakeMany { template, max_count })?;
        let items = self.process.take_many(&selector.to_template(), max_count).await?;
        self.record_items(&items).map(|()| items)
    }

    pub async fn read(&mut self, selector: Selector) -> Result<Tuple> {
        self.record_invocation(selector, |template| Call::Read { template, wait: Wait::Forever })?;
        let item = self.process.read(&selector.to_template()).await?;
        self.record_items(std::slice::from_ref(&item)).map(|()| item)
    }

    pub async fn try_read(&mut self, selector: Selector) -> Result<Option<Tuple>> {
        self.record_invocation(selector, |template| Call::Read { template, wait: Wait::Never })?;
        let item = self.process.try_read(&selector.to_template()).await?;
        self.record_items(item.as_slice()).map(|()| item)
    }

    pub async fn checkpoint(&mut self, bytes: Bytes) -> Result<()> {
        self.record_event(|process| Ok(Event::Checkpoint(describe_checkpoint(process, &bytes))))?;
        Ok(self.process.checkpoint(bytes).await?)
    }

    pub async fn checkpoint_and_wait(&mut self, bytes: Bytes) -> Result<()> {
        self.record_event(|process| Ok(Event::Checkpoint(describe_checkpoint(process, &bytes))))?;
        self.process.checkpoint_and_wait(bytes).await?;
        // A replaying process ignores checkpoints, and a promotion may have prolonged the replay.
        let is_written = !self.process.is_replaying();
        if is_written { self.record_event(|_| Ok(Event::CheckpointCommitted)) } else { Ok(()) }
    }

    pub async fn finish(&mut self) -> Result<()> {
        self.record_event(|_| Ok(Event::Invoke(Call::Finish)))?;
        self.process.finish().await?;
        self.record_event(|_| Ok(Event::Return(Outcome::Done)))
    }

    /// Calls `create_event` only if the run has a history.
    fn record_event(
        &mut self,
        create_event: impl FnOnce(&AsyncProcess) -> Result<Event>,
    ) -> Result<()> {
        let Some(file) = &mut self.file else { return Ok(()) };
        if self.is_standby && !self.process.is_standby() {
            self.is_standby = false;
            file.append_event(Event::Promoted)?;
        }
        Ok(file.append_event(create_event(&self.process)?)?)
    }

    fn record_invocation(
        &mut self,
        selector: Selector,
        create_call: impl FnOnce(history::Template) -> Call,
    ) -> Result<()> {
        self.record_event(|_| Ok(Event::Invoke(create_call(describe_selector(selector)))))
    }

    fn record_items(&mut self, items: &[Tuple]) -> Result<()> {
        self.record_event(|_| Ok(Event::Return(Outcome::Tuples(describe_items(items)?))))
    }
}

/// Records that the workers with `names` were killed at `time`.
pub fn record_kill<'a>(
    directory: &Path,
    time: SystemTime,
    names: impl IntoIterator<Item = &'a String>,
) -> Result<()> {
    let start_ns = convert_to_unix_ns(time);
    let fault = Fault {
        start_ns,
        descriptions: vec!["kill".into()],
        killed_processes: names.into_iter().map(|name| (name.clone(), start_ns)).collect(),
        ..Fault::default()
    };
    Ok(create_file(directory, "faults")?.append_event(Event::Fault(fault))?)
}

fn create_file(directory: &Path, name: &str) -> Result<HistoryFile> {
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    Ok(HistoryFile::create(directory, name, || convert_to_unix_ns(SystemTime::now()))?)
}

fn convert_to_unix_ns(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

fn describe_checkpoint(process: &AsyncProcess, bytes: &[u8]) -> Checkpoint {
    Checkpoint { call_count: process.sequence().0, digest: xxh3_64(bytes) as u32 }
}

fn describe_items(items: &[Tuple]) -> Result<Vec<history::Tuple>> {
    let describe_item = |item: &Tuple| {
        Ok(history::Tuple {
            tag: item.get_str(0)?.to_owned(),
            key: item.get_int(1)?,
            id: item.get_int(2)?,
            digest: xxh3_64(item.get_bytes(3)?) as u32,
        })
    };
    items.iter().map(describe_item).collect()
}

fn describe_selector(selector: Selector) -> history::Template {
    let (tag_key, key, id) = match selector {
        Selector::Key(key) => (Some(key), Some(key), None),
        Selector::TagOf(key) => (Some(key), None, None),
        Selector::TagAndId(id) => (Some(id), None, Some(id)),
        Selector::Id(id) => (None, None, Some(id)),
    };
    history::Template { tag: tag_key.map(|key| get_tag(key).to_owned()), key, id }
}
