//! The tuples, calls and message filters that the scenarios share.

use std::time::Duration;

use tuplelog_protocol::call::Operation;
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{ShardId, SpaceId};
use tuplelog_protocol::key::TupleKey;
use tuplelog_protocol::message::Request;
use tuplelog_protocol::parts::CommitKind;
use tuplelog_protocol::space::SpaceLimits;
use tuplelog_protocol::tuple::{Template, Tuple};
use tuplelog_protocol::value::FieldType;
use tuplelog_protocol::{template, tuple};
use tuplelog_scenarios::{Client, Cluster, Message};
use tuplelog_session::{Call, CallOutput, Error};

/// Returns a tuple that [`item_template`] matches on one shard.
pub fn make_item(value: i64) -> Tuple {
    tuple!["item", value]
}

pub fn item_template() -> Template {
    template!["item", FieldType::Int]
}

/// Returns a tuple of tuple shard `shard_number` that the scatter [`task_template`] matches.
pub fn make_task(cluster: &mut Cluster, shard_number: u32, value: i64) -> Tuple {
    let routing = cluster.get_routing();
    let mut tasks = (0..).map(|key: i64| tuple!["task", key, value]);
    tasks.find(|task| routing.route_tuple(&TupleKey::from(task)).number == shard_number).unwrap()
}

pub fn task_template() -> Template {
    template!["task", FieldType::Int, FieldType::Int]
}

/// Returns a tuple with two chunks, one on each chunk shard.
pub fn make_large_tuple(fill_byte: u8) -> Tuple {
    tuple!["large", vec![fill_byte; 5 << 20]]
}

pub fn large_template() -> Template {
    template!["large", FieldType::Bytes]
}

/// Returns the template that matches only tuples that are equal to `tuple`.
pub fn make_exact_template(tuple: &Tuple) -> Template {
    Template(tuple.0.iter().cloned().map(Into::into).collect())
}

pub fn make_put(tuple: Tuple) -> Call {
    Call::Put(vec![tuple])
}

pub fn make_take(template: Template) -> Call {
    Call::Take { template, timeout: None }
}

pub fn make_try_take(template: Template) -> Call {
    Call::Take { template, timeout: Some(Duration::ZERO) }
}

/// The result of a take or read that matched `tuple`.
pub fn expect_match(tuple: &Tuple) -> Result<CallOutput, Error> {
    Ok(CallOutput::Tuple(Some(tuple.clone())))
}

pub const NO_MATCH: Result<CallOutput, Error> = Ok(CallOutput::Tuple(None));

/// What one [`run_step`] counts toward the retention limit.
pub const STEP_RETAINED_BYTES: u64 = 265;

pub fn run_step(cluster: &mut Cluster, worker: Client, step: i64) {
    cluster.put_tuple(worker, &make_item(step));
    assert_eq!(cluster.take_tuple(worker, &item_template()), make_item(step));
}

/// The limit applies from the next open.
pub fn set_retention_limit(cluster: &mut Cluster, retention_limit_bytes: u64) {
    let limits = SpaceLimits { retention_limit_bytes, ..SpaceLimits::default() };
    let request = ControlRequest::SetSpaceLimits { space: SpaceId(1), limits };
    cluster.send_request(ShardId::CONTROL, request.into()).unwrap();
}

pub fn count_tuples(cluster: &mut Cluster) -> u64 {
    cluster.sum_statistic(|statistics| statistics.tuple_count)
}

pub fn count_chunks(cluster: &mut Cluster) -> u64 {
    cluster.sum_statistic(|statistics| statistics.chunk_count)
}

pub fn is_put(message: &Message) -> bool {
    matches!(message.as_operation(), Some(Operation::Put(_)))
}

pub fn is_wait(message: &Message) -> bool {
    matches!(message.as_operation(), Some(Operation::Wait(_)))
}

pub fn is_attempt(message: &Message) -> bool {
    matches!(message.as_operation(), Some(Operation::Attempt(..)))
}

pub fn is_watch(message: &Message) -> bool {
    matches!(message.as_request(), Some(Request::Watch(_)))
}

pub fn is_probe(message: &Message) -> bool {
    matches!(message.as_request(), Some(Request::Probe(_)))
}

pub fn is_fence(message: &Message) -> bool {
    matches!(message.as_request(), Some(Request::Fence(_) | Request::FenceFrom(_)))
}

pub fn is_chunk_store(message: &Message) -> bool {
    message.as_request().is_some_and(|request| request.get_chunk().is_some())
}

pub fn is_checkpoint_commit(message: &Message) -> bool {
    matches!(
        message.as_control_request(),
        Some(ControlRequest::CommitCheckpoint { kind: CommitKind::Current, .. })
    )
}

pub fn is_recovery_report(message: &Message) -> bool {
    matches!(message.as_control_request(), Some(ControlRequest::ReportRecovery { .. }))
}

pub fn is_reply(message: &Message) -> bool {
    message.as_reply().is_some()
}

/// Does what `tuplelog process finish` does, which also frees the checkpoint of a finished external process.
pub fn force_finish(cluster: &mut Cluster, client: Client) {
    let session = cluster.get_session(client);
    let (process, incarnation) = (session.process_id(), session.incarnation());
    let request = ControlRequest::ForceFinish { process, incarnation }.into();
    cluster.send_request(ShardId::CONTROL, request).unwrap();
}
