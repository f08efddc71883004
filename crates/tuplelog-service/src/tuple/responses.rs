//! Builds responses from the applied state and the payload cache.
//!
//! The state may be later than the command that is being answered. Everything in it is committed,
//! and the determinants of a call stay until the session table refuses that call.

use tuplelog_protocol::call::{
    AttemptResult, CallHeader, Determinant, DeterminantPosition, Match, MatchBody,
};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::ids::{ProcessId, SpaceId, TupleId};
use tuplelog_protocol::inspect::Report;
use tuplelog_protocol::key::TemplateKey;
use tuplelog_protocol::limits::{MAX_INLINE_BYTES, MAX_PAGE_LENGTH};
use tuplelog_protocol::message::{Refusal, Response};
use tuplelog_state::tuple::TupleState;

use super::TupleService;
use crate::Leader;

/// A recovering process gathers from every shard at once, so each page carries few payloads.
const MAX_GATHERED_INLINE_BYTES: usize = 256 << 10;

/// Returns the determinants of the operations `indexes` of a call, or `None` if one is missing.
pub(super) fn respond_with_determinants(
    leader: &impl Leader<TupleService>,
    header: &CallHeader,
    indexes: &[u32],
) -> Result<Option<Response>, Refusal> {
    leader.state().sessions().check_call(header)?;
    let max_match_count = MAX_PAGE_LENGTH.div_ceil(indexes.len());
    let determinants: Option<Vec<_>> = (indexes.iter())
        .map(|&index| get_determinant(leader.state(), header, index, max_match_count))
        .collect();
    Ok(determinants.map(|mut determinants| {
        inline_payloads(leader, iter_matches(&mut determinants), MAX_INLINE_BYTES);
        Response::Determinants(determinants)
    }))
}

pub(super) fn respond_to_attempt(
    leader: &impl Leader<TupleService>,
    header: &CallHeader,
    index: u32,
    has_more: bool,
) -> Result<Response, Refusal> {
    let state = leader.state();
    // Without this check a trimmed hit would be reported as a miss.
    state.sessions().check_call(header)?;
    let mut determinant = get_determinant(state, header, index, MAX_PAGE_LENGTH);
    inline_payloads(leader, iter_matches(determinant.as_mut_slice()), MAX_INLINE_BYTES);
    Ok(Response::Attempted(AttemptResult { determinant, has_more }))
}

pub(super) fn respond_with_gathered(
    leader: &impl Leader<TupleService>,
    process: ProcessId,
    start: DeterminantPosition,
) -> Result<Response, Refusal> {
    let mut gathered = leader.state().gather(process, start)?;
    inline_payloads(leader, iter_matches(&mut gathered.determinants), MAX_GATHERED_INLINE_BYTES);
    Ok(Response::Gathered(gathered))
}

pub(super) fn respond_with_matches(
    leader: &impl Leader<TupleService>,
    process: ProcessId,
    position: DeterminantPosition,
    offset: u64,
) -> Response {
    let mut matches = leader.state().list_matches(process, position, offset);
    inline_payloads(leader, &mut matches, MAX_INLINE_BYTES);
    Response::Matches(matches)
}

pub(super) fn report_tuples(
    leader: &impl Leader<TupleService>,
    space: SpaceId,
    template: Option<&TemplateKey>,
    start: TupleId,
) -> Report {
    let (mut tuples, next_page) = leader.state().list_tuples(space, template, start);
    inline_payloads(leader, tuples.iter_mut().map(|(_, matched)| matched), MAX_INLINE_BYTES);
    Report::Tuples { tuples, next_page }
}

fn get_determinant(
    state: &TupleState,
    header: &CallHeader,
    index: u32,
    max_match_count: usize,
) -> Option<Determinant> {
    let position = DeterminantPosition { sequence: header.sequence, index };
    state.get_determinant(header.process, position, max_match_count)
}

fn iter_matches(determinants: &mut [Determinant]) -> impl Iterator<Item = &mut Match> {
    determinants.iter_mut().flat_map(|determinant| &mut determinant.matches)
}

/// Replaces stored bodies with cached payloads of at most `budget_bytes` in total.
fn inline_payloads<'a>(
    leader: &impl Leader<TupleService>,
    matches: impl IntoIterator<Item = &'a mut Match>,
    mut budget_bytes: usize,
) {
    for matched in matches {
        if let MatchBody::Stored { length } = matched.body
            && let Some(remaining_bytes) = budget_bytes.checked_sub(length as usize)
            && let Some(bytes) =
                leader.get_cached_payload(TupleState::get_payload_id(matched.tuple))
        {
            matched.body = MatchBody::Inline(Payload(bytes));
            budget_bytes = remaining_bytes;
        }
    }
}
