//! The checks that a request passes before anything is proposed for it.

use std::collections::BTreeSet;
use std::time::Duration;

use tuplelog_protocol::cluster::{ClusterSettings, ServerHeartbeat};
use tuplelog_protocol::codec;
use tuplelog_protocol::context::{MAX_INPUT_BYTES, SubmitterContext};
use tuplelog_protocol::control::{ControlRequest, OpenGuard};
use tuplelog_protocol::flush::FlushRequest;
use tuplelog_protocol::gang::{GangEvent, GangReport};
use tuplelog_protocol::inspect::ProcessFilter;
use tuplelog_protocol::job::{ExitCause, ExitReport, JobSpec, Launch, ProcessGroup, StandbyMode};
use tuplelog_protocol::join::Join;
use tuplelog_protocol::key::{MAX_REPORTED_STRING_COUNT, is_reportable_string};
use tuplelog_protocol::limits::{
    MAX_ELASTIC_RANK_COUNT, MAX_FIELD_COUNT, MAX_GROUP_SIZE, MAX_INLINE_BYTES, MAX_PAGE_LENGTH,
    MAX_SHARD_COUNT, MAX_STREAM_COUNT, MAX_STREAMED_CHECKPOINT_BYTES,
};
use tuplelog_protocol::message::Refusal;
use tuplelog_protocol::space::{SpaceLimits, SpaceSettings};
use tuplelog_protocol::tuple;

use crate::validation::{require, require_range};

const MAX_JOB_PROCESS_COUNT: u64 = 250_000;
const MAX_JOB_BYTES: usize = 4 << 20;
const MAX_LAUNCH_BYTES: usize = 256 << 10;
const MAX_PATH_BYTES: usize = 4096;
const MAX_OUTPUT_TAIL_BYTES: usize = 4096;
const MAX_KEY_DECLARATION_COUNT: usize = 256;
const MAX_TAG_BYTES: usize = 1024;
const MAX_DURATION: Duration = Duration::from_secs(365 * 24 * 3600);

pub(super) fn validate_request(request: &ControlRequest) -> Result<(), Refusal> {
    match request {
        ControlRequest::Open(open, guard) => {
            let is_copy = matches!(guard, OpenGuard::ReservedSpace(_));
            let max_index = if is_copy { MAX_STREAM_COUNT - 1 } else { 0 };
            require_range("the stream index", open.stream_index, 0..=max_index)?;
            validate_name("process", &open.name)?;
            validate_space(&open.space, &open.space_settings)
        }
        ControlRequest::CheckProgram(check) => {
            require_range("stream_index", check.stream_index, 0..=MAX_STREAM_COUNT - 1)?;
            require_range(
                "the size of the list of program files",
                codec::encode(check).len(),
                0..=MAX_JOB_BYTES,
            )
        }
        ControlRequest::Describe { space, name, .. } => {
            validate_name("space", space)?;
            validate_name("process", name)
        }
        ControlRequest::ListProcesses { filter: ProcessFilter::Space(space), .. } => {
            validate_name("space", space)
        }
        &ControlRequest::AdmitFlush(FlushRequest { length, part_count, stored_bytes, .. }) => {
            require_range("part_count", part_count, 1..=MAX_STREAM_COUNT)?;
            validate_checkpoint_length(length)?;
            let stored_bytes = stored_bytes.unwrap_or(0);
            require(stored_bytes <= length, || {
                format!("stored_bytes is {stored_bytes}; it must not exceed the length, {length}")
            })
        }
        ControlRequest::CommitCheckpoint { manifests, .. } => {
            manifests.iter().try_for_each(|manifest| validate_checkpoint_length(manifest.length))
        }
        ControlRequest::ReportCopies(report) => {
            require_range("idle_duration", report.idle_duration, Duration::ZERO..=MAX_DURATION)?;
            report.copies.iter().try_for_each(|header| validate_checkpoint_length(header.length))
        }
        ControlRequest::JoinGroup(Join { group, members, .. }) => {
            validate_name("process", &members.next_member)?;
            validate_name("group", &group.name)?;
            require_range("the size of the group", group.size, 1..=MAX_GROUP_SIZE)?;
            require_range("the rank", group.rank, 0..=group.size - 1)
        }
        ControlRequest::Spawn { name, command, stream_count, shape, .. } => {
            shape.validate().map_err(Refusal::Invalid)?;
            validate_stream_count(*stream_count)?;
            validate_name("process", name)?;
            validate_launch(&Launch { command: command.clone(), ..Launch::default() })
        }
        ControlRequest::ServerHeartbeat(heartbeat) => validate_heartbeat(heartbeat),
        ControlRequest::ServerHeartbeatWithDrives(contents) => validate_heartbeat(&contents.0),
        ControlRequest::ServerHeartbeatWithAges(contents) => validate_heartbeat(&contents.0),
        ControlRequest::PollAssignments { agent, .. } => {
            validate_name("agent", &agent.name)?;
            validate_name("rack", &agent.rack)
        }
        ControlRequest::ReportGangMachine(GangReport {
            event: GangEvent::Listening(endpoint),
            ..
        }) => validate_name("host", &endpoint.host),
        ControlRequest::ReportStrings(strings) => {
            require_range("the number of strings", strings.len(), 1..=MAX_REPORTED_STRING_COUNT)?;
            require(strings.iter().all(|text| is_reportable_string(text)), || {
                "a reported string has no digest, or is too long to display".into()
            })
        }
        ControlRequest::ResolveDigests(digests) => {
            require_range("the number of digests", digests.len(), 1..=MAX_PAGE_LENGTH)
        }
        ControlRequest::SubmitJob { spec, .. } | ControlRequest::UpdateJob { spec, .. } => {
            validate_job(spec)
        }
        ControlRequest::GetEnsemble { group, .. }
        | ControlRequest::WatchEnsemble { group, .. }
        | ControlRequest::ScaleJob { group, .. } => validate_name("group", group),
        ControlRequest::BranchJob(branch) => {
            validate_output_directory(branch.output_directory.as_ref())
        }
        ControlRequest::CreateSpace { name, settings, .. } => validate_space(name, settings),
        ControlRequest::SetSpaceLimits { limits, .. } => validate_limits(limits),
        _ => Ok(()),
    }
}

/// Shortens the texts of `report`. Refusing it would keep the worker from being restarted.
pub(super) fn truncate_report(mut report: ExitReport) -> ExitReport {
    let excess = report.output_tail.len().saturating_sub(MAX_OUTPUT_TAIL_BYTES);
    report.output_tail.drain(..report.output_tail.ceil_char_boundary(excess));
    if let ExitCause::LaunchFailed(reason) | ExitCause::MachineFault(reason) = &mut report.cause {
        reason.truncate(reason.floor_char_boundary(MAX_OUTPUT_TAIL_BYTES));
    }
    report
}

fn validate_stream_count(stream_count: u32) -> Result<(), Refusal> {
    require_range("stream_count", stream_count, 0..=MAX_STREAM_COUNT)
}

/// A spare starts before it has a slot, and a standby replaces one machine.
fn validate_group_shape(group: &ProcessGroup, standby_mode: StandbyMode) -> Result<(), Refusal> {
    let ProcessGroup { name, shape, spare_count, .. } = group;
    shape.validate().map_err(Refusal::Invalid)?;
    let has_devices = shape.resources.core_count > 0 || shape.resources.gpu_count > 0;
    require(*spare_count == 0 || !shape.is_gang() && !has_devices, || {
        format!(
            "group {name:?} has a spare_count of {spare_count}, but a spare starts without a \
             reservation, and each worker needs {shape}; set its spare_count to 0"
        )
    })?;
    require(standby_mode == StandbyMode::Cold || !shape.is_gang(), || {
        format!(
            "the workers of group {name:?} are gangs of {shape}, which have no warm or hot standbys; \
             remove `standby` from the job"
        )
    })
}

fn validate_name(kind: &str, name: &str) -> Result<(), Refusal> {
    tuple::validate_name(name).map_err(|error| Refusal::Invalid(format!("{kind} {error}")))
}

fn validate_checkpoint_length(length: u64) -> Result<(), Refusal> {
    require_range("the checkpoint length in bytes", length, 0..=MAX_STREAMED_CHECKPOINT_BYTES)
}

fn validate_heartbeat(heartbeat: &ServerHeartbeat) -> Result<(), Refusal> {
    validate_name("server", &heartbeat.server.name)?;
    validate_name("rack", &heartbeat.server.rack)?;
    validate_cluster_settings(&heartbeat.settings)
}

fn validate_cluster_settings(settings: &ClusterSettings) -> Result<(), Refusal> {
    let ClusterSettings { initial_server_count, replica_count, .. } = *settings;
    require([1, 3, 5].contains(&replica_count), || {
        format!("replica_count is {replica_count}; it must be 1, 3 or 5")
    })?;
    require(initial_server_count >= replica_count, || {
        format!(
            "initial_server_count is {initial_server_count}; it must be at least replica_count, \
             which is {replica_count}"
        )
    })?;
    require_range("tuple_shard_count", settings.tuple_shard_count, 1..=MAX_SHARD_COUNT)?;
    require_range("chunk_shard_count", settings.chunk_shard_count, 1..=MAX_SHARD_COUNT)?;
    require_range("checkpoint_shard_count", settings.checkpoint_shard_count, 0..=MAX_SHARD_COUNT)?;
    require_range("lease", settings.lease, Duration::from_millis(500)..=MAX_DURATION)
}

fn validate_space(name: &str, settings: &SpaceSettings) -> Result<(), Refusal> {
    validate_name("space", name)?;
    let threshold_bytes = settings.chunk_threshold_bytes as usize;
    require_range("chunk_threshold_bytes", threshold_bytes, 0..=MAX_INLINE_BYTES)?;
    let declarations = &settings.key_declarations;
    let declaration_range = 0..=MAX_KEY_DECLARATION_COUNT;
    require_range("the number of key declarations", declarations.len(), declaration_range)?;
    let mut tags = BTreeSet::new();
    for declaration in declarations {
        let (tag, indexes) = (&declaration.tag, &declaration.field_indexes);
        require_range("the length of a declared tag in bytes", tag.len(), 0..=MAX_TAG_BYTES)?;
        require(tags.insert(tag), || format!("tag {tag:?} has two key declarations; keep one"))?;
        require_range("the number of key fields", indexes.len(), 0..=MAX_FIELD_COUNT)?;
        for &index in indexes {
            require_range("a key field index", usize::from(index), 0..=MAX_FIELD_COUNT - 1)?;
        }
    }
    validate_limits(&settings.limits)
}

fn validate_limits(limits: &SpaceLimits) -> Result<(), Refusal> {
    for (name, duration) in [
        ("replay_budget", limits.replay_budget),
        ("recovery_target", limits.schedule.recovery_target),
        ("max_flush_age", limits.schedule.max_flush_age),
    ] {
        require_range(name, duration, Duration::from_millis(1)..=MAX_DURATION)?;
    }
    require(limits.retention_limit_bytes > 0, || {
        "retention_limit_bytes is 0; it must be at least 1".to_owned()
    })
}

fn validate_job(spec: &JobSpec) -> Result<(), Refusal> {
    validate_space(&spec.space, &spec.space_settings)?;
    let job_bytes = codec::measure_encoded_length(spec);
    require_range("the size of the job in bytes", job_bytes, 0..=MAX_JOB_BYTES)?;
    require_range("max_failure_count", spec.max_failure_count, 1..=u32::MAX)?;
    if let Some(timeout) = spec.progress_timeout {
        require_range("progress_timeout", timeout, Duration::from_secs(1)..=MAX_DURATION)?;
    }
    let process_count = spec.groups.iter().map(|group| u64::from(group.count)).sum();
    require_range("the number of processes", process_count, 1..=MAX_JOB_PROCESS_COUNT)?;
    let count_streams =
        |group: &ProcessGroup| u64::from(group.count) * u64::from(group.stream_count);
    let stream_count = spec.groups.iter().map(count_streams).fold(0, u64::saturating_add);
    require_range("the number of streams in the job", stream_count, 0..=MAX_JOB_PROCESS_COUNT)?;
    validate_output_directory(spec.output_directory.as_ref())?;
    validate_context(&spec.context)?;
    spec.groups.iter().try_for_each(|group| validate_group_shape(group, spec.standby_mode))?;
    let mut names = BTreeSet::new();
    for group in &spec.groups {
        let ProcessGroup { name, count, launch, stream_count, program_files, spare_count, .. } =
            group;
        validate_elasticity(group)?;
        require(*spare_count == 0 || *stream_count > 0, || {
            format!(
                "group {name:?} has a spare_count of {spare_count} and a stream_count of 0, so no \
                 `open` would stop its spares; set its spare_count to 0"
            )
        })?;
        validate_stream_count(*stream_count)?;
        program_files.iter().try_for_each(|path| validate_program_file(path))?;
        validate_name("group", name)?;
        validate_name("process", &format!("{name}-{}", count.saturating_sub(1)))?;
        require(names.insert(name), || format!("two groups are named {name:?}; rename one"))?;
        validate_launch(launch)?;
    }
    Ok(())
}

/// `min_count` may exceed the submitted count, because `job scale` adds members.
fn validate_elasticity(group: &ProcessGroup) -> Result<(), Refusal> {
    let Some(elasticity) = group.elasticity else { return Ok(()) };
    require_range("the count of an elastic group", group.count, 1..=MAX_ELASTIC_RANK_COUNT)?;
    require_range("min_count", elasticity.min_count, 1..=MAX_ELASTIC_RANK_COUNT)?;
    validate_name("process", &format!("{}-{}", group.name, MAX_ELASTIC_RANK_COUNT - 1))
}

/// The agent passes these in one variable, with newlines between them.
fn validate_program_file(path: &str) -> Result<(), Refusal> {
    require_range("the length of a program file in bytes", path.len(), 1..=MAX_PATH_BYTES)?;
    require(!path.contains(['\0', '\n']), || {
        format!("program file {path:?} must not contain a NUL character or a newline")
    })
}

fn validate_output_directory(path: Option<&String>) -> Result<(), Refusal> {
    let length = path.map_or(1, String::len);
    require_range("the length of output_directory in bytes", length, 1..=MAX_PATH_BYTES)
}

fn validate_launch(launch: &Launch) -> Result<(), Refusal> {
    let Launch { command, environment, working_directory } = launch;
    require(command.first().is_some_and(|program| !program.is_empty()), || {
        "the command is empty; it must name a program".to_owned()
    })?;
    let length = codec::measure_encoded_length(launch);
    require_range(
        "the size of the command and environment in bytes",
        length,
        0..=MAX_LAUNCH_BYTES,
    )?;
    validate_variables(environment)?;
    command.iter().chain(working_directory).try_for_each(|text| {
        require(!text.contains('\0'), || format!("{text:?} must not contain a NUL character"))
    })
}

fn validate_context(context: &SubmitterContext) -> Result<(), Refusal> {
    require_range("the size of the input in bytes", context.input.len(), 0..=MAX_INPUT_BYTES)?;
    require_range("the umask", context.umask.unwrap_or(0), 0..=0o777)?;
    require_range(
        "the size of the environment and input of the submitter in bytes",
        codec::measure_encoded_length(context),
        0..=MAX_LAUNCH_BYTES,
    )?;
    validate_variables(&context.environment)
}

fn validate_variables(environment: &[(String, String)]) -> Result<(), Refusal> {
    for (name, _) in environment {
        require(!name.is_empty() && !name.contains('='), || {
            format!("environment variable name {name:?} must not be empty or contain '='")
        })?;
    }
    environment.iter().flat_map(|(name, value)| [name, value]).try_for_each(|text| {
        require(!text.contains('\0'), || format!("{text:?} must not contain a NUL character"))
    })
}
