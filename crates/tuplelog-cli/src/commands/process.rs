//! `tuplelog process`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use serde_json::json;
use tuplelog_admin::Admin;
use tuplelog_admin::status::format_variant;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{Incarnation, JobId};
use tuplelog_protocol::inspect::{ClusterStatus, ProcessFilter, ProcessState, ProcessSummary};
use tuplelog_protocol::job::{environment, is_shell_process_name};

use crate::GlobalOptions;
use crate::export::{CheckpointFormat, export_checkpoint};
use crate::history::{Detail, gather_history, print_history};
use crate::replay::replay_process;
use crate::report::{print_notice, report_pending_shards};

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// List the unfinished processes, or all those of one space
    List {
        /// The name of the space
        #[arg(long, env = environment::SPACE)]
        space: Option<String>,
    },
    /// Show the state, the checkpoint and the last failure of a process
    Inspect(StreamReference),
    /// Print the calls of a process since its checkpoint
    History {
        #[command(flatten)]
        reference: StreamReference,
        /// Print every match with the contents of its bytes and arrays, as for the process of a `tuple` command
        #[arg(long)]
        contents: bool,
    },
    /// Write the newest checkpoint of a process to a file, and print its age; a finished process keeps its last one
    Export {
        #[command(flatten)]
        reference: StreamReference,
        /// The file to create, or the directory if the checkpoint is one
        file: PathBuf,
        /// The format of the file
        #[arg(long, default_value = "npz")]
        format: CheckpointFormat,
    },
    /// Run a program against the log of a process, read-only and without fencing it
    Replay {
        #[command(flatten)]
        reference: ProcessReference,
        /// A directory that no worker uses, in which the replay may restore and download files. Repeatable
        #[arg(long, value_name = "DIR")]
        writable_dir: Vec<PathBuf>,
        /// The program and its arguments
        #[arg(last = true, required = true)]
        command: Vec<String>,
    },
    /// Kill the worker of a process, and let its agent start another from the checkpoint
    Restart(ProcessReference),
    /// Let the replay barrier open without the streams of this worker. If its program has changed, the job
    /// then mixes two versions
    SkipVerification(ProcessReference),
    /// End an abandoned process permanently, which frees its log and its checkpoint, or free the last
    /// checkpoint of a finished process that no job owns
    Finish {
        #[command(flatten)]
        reference: ProcessReference,
        /// Finish it even if its job would start it again
        #[arg(long)]
        force: bool,
    },
}

#[derive(Debug, clap::Args)]
pub struct ProcessReference {
    /// The name of the process
    name: String,
    /// The name of its space; needed if the process has finished or the name is ambiguous
    #[arg(long, env = environment::SPACE)]
    space: Option<String>,
}

#[derive(Debug, clap::Args)]
pub struct StreamReference {
    #[command(flatten)]
    process: ProcessReference,
    /// The index of the stream, if the worker has several
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    stream: u32,
}

#[derive(Serialize)]
struct ProcessRow<'a> {
    space: &'a str,
    name: &'a str,
    stream: u32,
    job: Option<JobId>,
    state: String,
    incarnation: Incarnation,
    agent: Option<&'a str>,
    /// Those of a gang after the first, with commas between them.
    further_agents: Option<String>,
    standby_agent: Option<&'a str>,
    checkpoint_sequence: Option<u64>,
    checkpoint_bytes: Option<u64>,
    /// The first 32 bits, which keep the table narrow.
    checkpoint_digest: Option<String>,
    held_checkpoint_sequence: Option<u64>,
    last_failure: Option<String>,
}

impl<'a> ProcessRow<'a> {
    fn new(process: &'a ProcessSummary, cluster: &'a ClusterStatus) -> Self {
        let find_name = |id| {
            let mut agents = cluster.agents.iter().map(|agent| &agent.descriptor);
            agents.find(|agent| Some(agent.id) == id).map(|agent| &*agent.name)
        };
        Self {
            space: &process.space,
            name: &process.name,
            stream: process.stream.index,
            job: process.job,
            state: if process.is_retired {
                "retired".into()
            } else {
                format_variant(process.state)
            },
            incarnation: process.incarnation,
            agent: find_name(process.agent),
            further_agents: (!process.further_agents.is_empty()).then(|| {
                let names = process.further_agents.iter().filter_map(|&id| find_name(Some(id)));
                Vec::from_iter(names).join(",")
            }),
            standby_agent: find_name(process.standby_agent),
            checkpoint_sequence: process.checkpoint.map(|manifest| manifest.mark.sequence.0),
            checkpoint_bytes: process.checkpoint.map(|manifest| manifest.length),
            checkpoint_digest: (process.checkpoint)
                .map(|manifest| format!("{:08x}", u128::from_be_bytes(manifest.digest.0) >> 96)),
            held_checkpoint_sequence: process
                .held_checkpoint
                .map(|held| held.label.last_call.sequence.0),
            last_failure: process.last_failure.as_ref().map(|(cause, _)| cause.to_string()),
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&global.get_cluster_path()?)?;
    match arguments {
        Arguments::List { space } => {
            let processes = admin.list_processes(build_filter(space)).await?;
            let cluster = admin.get_cluster_status().await?;
            let rows = processes.iter().map(|process| ProcessRow::new(process, &cluster));
            global.print_rows(&rows.collect::<Vec<_>>())?;
        }
        Arguments::Inspect(reference) => {
            let process = reference.process.find_stream(&admin, reference.stream).await?;
            let mut record = json!(ProcessRow::new(&process, &admin.get_cluster_status().await?));
            let activity = process.activity.as_ref();
            record["stream_count"] = json!(process.stream.count);
            record["is_unverified"] = json!(process.is_unverified);
            record["host"] = json!(activity.map(|activity| &activity.location.host));
            record["pid"] = json!(activity.map(|activity| activity.location.pid));
            record["seconds_since_call"] =
                json!(activity.map(|activity| activity.time_since_call.as_secs()));
            record["last_failure_output"] = json!(process.last_failure.map(|(_, output)| output));
            global.print_record(&record)?;
        }
        Arguments::History { reference: StreamReference { process, stream }, contents } => {
            let ProcessSummary { space, name, .. } =
                match process.find_stream(&admin, stream).await? {
                    retired if retired.is_retired => retired,
                    _ => process.find_logged_stream(&admin, stream).await?,
                };
            let process = admin.describe_process(&space, &name, stream).await?;
            let detail = match (contents || is_shell_process_name(&name), global.json) {
                (false, _) => Detail::Summary,
                (true, false) => Detail::Text,
                (true, true) => Detail::Json,
            };
            let rows = gather_history(&admin, &process, detail).await?;
            print_history(global, &admin, &rows, detail).await?;
        }
        Arguments::Export { reference, file, format } => {
            let process = reference.process.find_stream(&admin, reference.stream).await?;
            let cluster_path = global.get_cluster_path()?;
            global.print_record(
                &export_checkpoint(&admin, &cluster_path, &process, format, &file).await?,
            )?;
        }
        Arguments::Replay { reference, writable_dir, command } => {
            let process = reference.find_logged_stream(&admin, 0).await?;
            replay_process(&admin, &global.get_cluster_path()?, &process, &writable_dir, &command)
                .await?;
            print_notice!("tuplelog: the program repeated every logged call of {:?}", process.name);
        }
        Arguments::Restart(reference) => {
            let ProcessSummary { id, space, name, incarnation, agent, epoch, .. } =
                reference.find_logged_stream(&admin, 0).await?;
            ensure!(
                agent.is_some(),
                "no agent is running {name:?}; see `tuplelog process inspect`"
            );
            admin.request_control(ControlRequest::RestartProcess { process: id, epoch }).await?;
            if incarnation > Incarnation(0) {
                let streams = admin.list_processes(ProcessFilter::Streams(id)).await?;
                let revoked = Vec::from_iter(streams.iter().map(|row| (row.id, incarnation)));
                admin.revoke_incarnations(&space, &revoked, report_pending_shards).await?;
            }
            global.print_report(
                &json!({ "restarted": name }),
                &format!("restarted process {name:?}"),
            )?;
        }
        Arguments::SkipVerification(reference) => {
            let ProcessSummary { id, name, incarnation, .. } =
                reference.find_logged_stream(&admin, 0).await?;
            let streams = admin.list_processes(ProcessFilter::Streams(id)).await?;
            ensure!(
                streams.iter().any(|stream| stream.is_unverified),
                "no replay barrier waits for {name:?}; `tuplelog status` names the awaited streams"
            );
            let request = ControlRequest::SkipVerification { process: id, incarnation };
            admin.request_control(request).await?;
            global.print_report(
                &json!({ "skipped": name }),
                &format!("the replay barrier no longer waits for process {name:?}"),
            )?;
        }
        Arguments::Finish { reference, force } => {
            global.check_unlogged_change("process finish")?;
            let ProcessSummary {
                id,
                name,
                space,
                incarnation,
                agent,
                group_position,
                job,
                state,
                is_retired,
                ..
            } = reference.find_stream(&admin, 0).await?;
            ensure!(
                job.is_none() || state != ProcessState::Finished || is_retired,
                "{name:?} has already finished; `tuplelog job delete` frees its checkpoint"
            );
            ensure!(agent.is_none(), "an agent is running {name:?}; use `tuplelog job cancel`");
            ensure!(incarnation.0 > 0, "{name:?} has not started yet; use `tuplelog job cancel`");
            ensure!(
                force || group_position.is_none(),
                "{name:?} is not abandoned: its job starts it when it is resumed or has a free slot; \
                 use `tuplelog job cancel`, or pass --force to let the job end without this process"
            );
            admin.request_control(ControlRequest::ForceFinish { process: id, incarnation }).await?;
            admin.wait_for_feed(report_pending_shards).await?;
            admin.free_abandoned_chunks(&space, report_pending_shards).await?;
            global.print_report(
                &json!({ "finished": name }),
                &format!("finished process {name:?}"),
            )?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn build_filter(space: Option<String>) -> ProcessFilter {
    space.map_or(ProcessFilter::Unfinished, ProcessFilter::Space)
}

impl ProcessReference {
    async fn find_stream(
        &self,
        admin: &Admin,
        stream_index: u32,
    ) -> anyhow::Result<ProcessSummary> {
        let name = &self.name;
        let mut processes = admin.list_processes(build_filter(self.space.clone())).await?;
        processes.retain(|process| process.name == *name);
        let workers = Vec::from_iter(processes.iter().filter(|process| process.stream.index == 0));
        let spaces = Vec::from_iter(workers.iter().map(|worker| &*worker.space));
        ensure!(
            spaces.len() < 2,
            "the spaces {spaces:?} each have a process {name:?}; pass --space"
        );
        let worker = workers.first().with_context(|| match &self.space {
            Some(space) => {
                format!("space {space:?} has no process {name:?}; see `tuplelog process list`")
            }
            None => {
                format!("no unfinished process is named {name:?}; pass --space for a finished one")
            }
        })?;
        let stream_count = worker.stream.count;
        processes.into_iter().find(|process| process.stream.index == stream_index).with_context(|| {
            format!("process {name:?} has no opened stream {stream_index}; its stream count is {stream_count}")
        })
    }

    async fn find_logged_stream(
        &self,
        admin: &Admin,
        stream_index: u32,
    ) -> anyhow::Result<ProcessSummary> {
        let process = self.find_stream(admin, stream_index).await?;
        if process.state == ProcessState::Finished {
            ensure!(
                !process.is_retired,
                "{:?} is retired; see `tuplelog process history`",
                process.name
            );
            bail!("{:?} has finished, which freed its log", process.name);
        }
        Ok(process)
    }
}
