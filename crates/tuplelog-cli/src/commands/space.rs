//! `tuplelog space`.

use std::path::Path;
use std::process::ExitCode;

use anyhow::ensure;
use serde::Serialize;
use serde_json::json;
use tuplelog_admin::Admin;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{JobId, SpaceId};
use tuplelog_protocol::inspect::{ProcessFilter, ProcessState};
use tuplelog_protocol::job::JobState;
use tuplelog_protocol::space::{Space, SpaceVersion};
use tuplelog_protocol::tuple::validate_name;

use crate::GlobalOptions;
use crate::report::report_pending_shards;
use crate::space_copy::copy_space;
use crate::space_options::{LimitOptions, SpaceOptions};

#[derive(Debug, clap::Subcommand)]
pub enum Arguments {
    /// Create a space; it is an error if it exists with other settings
    Create {
        /// The name of the space
        name: String,
        #[command(flatten)]
        options: SpaceOptions,
    },
    /// List the spaces
    List,
    /// Show the settings, processes and jobs of a space
    Inspect {
        /// The name of the space
        name: String,
    },
    /// Delete a space with its tuples, processes, checkpoints and jobs
    Delete {
        /// The name of the space
        name: String,
        /// Delete it even if a job in it is running or can be resumed
        #[arg(long)]
        force: bool,
    },
    /// Copy a space whose jobs have ended to a new one, which has the rules of this release
    Upgrade {
        /// The name of the space, which stays as it is
        name: String,
        /// The name of the new space
        new_space: String,
    },
    /// Change the limits of a space; a process gets them when it is next opened
    SetLimits {
        /// The name of the space
        name: String,
        #[command(flatten)]
        limits: LimitOptions,
    },
}

#[derive(Serialize)]
struct SpaceRow {
    id: SpaceId,
    name: String,
    recovery_target_seconds: f64,
    max_flush_age_seconds: f64,
    replay_budget_seconds: f64,
    retention_limit_bytes: u64,
    chunk_threshold_bytes: u32,
    keys: Vec<String>,
}

impl From<&Space> for SpaceRow {
    fn from(space: &Space) -> Self {
        let keys = space.settings.key_declarations.iter().map(|key| {
            let indexes: Vec<String> = key.field_indexes.iter().map(u8::to_string).collect();
            format!("{}={}", key.tag, indexes.join(","))
        });
        Self {
            id: space.id,
            name: space.name.clone(),
            recovery_target_seconds: space.settings.limits.schedule.recovery_target.as_secs_f64(),
            max_flush_age_seconds: space.settings.limits.schedule.max_flush_age.as_secs_f64(),
            replay_budget_seconds: space.settings.limits.replay_budget.as_secs_f64(),
            retention_limit_bytes: space.settings.limits.retention_limit_bytes,
            chunk_threshold_bytes: space.settings.chunk_threshold_bytes,
            keys: keys.collect(),
        }
    }
}

#[derive(Serialize)]
struct SpaceDetails {
    #[serde(flatten)]
    row: SpaceRow,
    tuple_shard_count: u32,
    chunk_shard_count: u32,
    checkpoint_shard_count: u32,
    shards_per_tag: u32,
    /// Whether it has the rules of a release before 0.4.0.
    needs_upgrade: bool,
    process_count: usize,
    finished_count: usize,
    jobs: Vec<JobId>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn execute(global: &GlobalOptions, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&global.get_cluster_path()?)?;
    match arguments {
        Arguments::Create { name, options } => {
            global.print_record(&SpaceRow::from(&create_space(&admin, name, &options).await?))?;
        }
        Arguments::List => {
            let spaces = admin.list_spaces().await?;
            global.print_rows(&spaces.iter().map(SpaceRow::from).collect::<Vec<_>>())?;
        }
        Arguments::Inspect { name } => global.print_record(&inspect_space(&admin, name).await?)?,
        Arguments::Delete { name, force } => {
            global.check_unlogged_change("space delete")?;
            // The lookup by name refuses an incomplete copy.
            let mut spaces = admin.list_spaces().await?.into_iter();
            let space = match spaces.find(|space| space.name == name) {
                Some(space) => space.id,
                None => admin.find_space(&name).await?.id,
            };
            if force {
                admin.delete_space(space).await?;
            } else {
                admin.request_control(ControlRequest::DeleteIdleSpace { space }).await?;
            }
            admin.wait_for_feed(report_pending_shards).await?;
            global.print_report(&json!({ "deleted": name }), &format!("deleted space {name:?}"))?;
        }
        Arguments::Upgrade { name, new_space } => {
            global.check_unlogged_change("space upgrade")?;
            upgrade_space(&admin, &global.get_cluster_path()?, &name, &new_space).await?;
            global.print_record(&SpaceRow::from(&admin.find_space(&new_space).await?))?;
        }
        Arguments::SetLimits { name, limits } => {
            let mut space = admin.find_space(&name).await?;
            let limits = limits.override_limits(space.settings.limits)?;
            admin
                .request_control(ControlRequest::SetSpaceLimits { space: space.id, limits })
                .await?;
            space.settings.limits = limits;
            global.print_record(&SpaceRow::from(&space))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn create_space(
    admin: &Admin,
    name: String,
    options: &SpaceOptions,
) -> anyhow::Result<Space> {
    validate_name(&name)?;
    let settings = options.build_settings()?;
    let space = admin.create_space(&name, settings.clone()).await?;
    ensure!(
        space.settings == settings,
        "space {:?} exists with other settings; see `tuplelog space inspect`, and use `tuplelog \
         space set-limits` or another name",
        space.name
    );
    Ok(space)
}

async fn upgrade_space(
    admin: &Admin,
    cluster_path: &Path,
    name: &str,
    new_name: &str,
) -> anyhow::Result<()> {
    for job in admin.list_jobs().await?.iter().filter(|job| job.space == name) {
        ensure!(
            matches!(job.state, JobState::Finished | JobState::Cancelled),
            "job {0} in space {name:?} has not ended; complete or cancel it, or copy it with the \
             space by `tuplelog job branch {0} {new_name}`",
            job.id
        );
    }
    // A cancelled worker can make calls until its shards have learned of that.
    admin.wait_for_feed(report_pending_shards).await?;
    let complete = async |source, target| {
        admin.request_control(ControlRequest::CompleteSpaceCopy { source, target }).await.map(drop)
    };
    copy_space(admin, cluster_path, [name, new_name], complete).await
}

async fn inspect_space(admin: &Admin, name: String) -> anyhow::Result<SpaceDetails> {
    let space = admin.find_space(&name).await?;
    let processes = admin.list_processes(ProcessFilter::Space(name)).await?;
    let jobs = admin.list_jobs().await?;
    Ok(SpaceDetails {
        row: SpaceRow::from(&space),
        tuple_shard_count: space.tuple_shard_count,
        chunk_shard_count: space.chunk_shard_count,
        checkpoint_shard_count: space.checkpoint_shard_count,
        shards_per_tag: space.tag_spread,
        needs_upgrade: space.version < SpaceVersion::Format5,
        process_count: processes.len(),
        finished_count: processes.iter().filter(|row| row.state == ProcessState::Finished).count(),
        jobs: jobs.iter().filter(|job| job.space == space.name).map(|job| job.id).collect(),
    })
}
