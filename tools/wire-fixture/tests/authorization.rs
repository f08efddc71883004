//! Each kind of credential has exactly the rights in docs/operating/security.md, for every request.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::authorization::{Requirement, ScopedId, Target};
use tuplelog_protocol::control::ControlRequest;
use tuplelog_protocol::ids::{JobId, ProcessId, ShardId, SpaceId};
use tuplelog_protocol::message::{ClientMessageBody, ForwardableRequest, ForwardedRequest, Role};
use tuplelog_wire_fixture::Fuzzer;

/// A letter for each kind of credential, its role, and whether it is for the space `OWN_NAME`.
const CREDENTIALS: [(char, Role, bool); 6] = [
    ('S', Role::Server, false),
    ('A', Role::Agent, false),
    ('C', Role::Client, false),
    ('R', Role::Reader, false),
    ('w', Role::Writer, true),
    ('r', Role::Reader, true),
];

/// The credentials that may send each request, if all its ids and names are of that space.
const RIGHTS: [(&str, &str); 6] = [
    (
        "SACRwr",
        "Path GetRoutes HasJoined Echo GetVerification GetUptime GetVersions Probe ListMatches Gather \
         FetchTuples FetchTuplesOfSpace FetchChunk FetchChunkOfSpace Statistics FeedCursor Tuples \
         LastPutChunks ChunkOwners ChunkOwnersOfSpace GetStatus GetStatusOfSpace ResolveDigests ListJobs \
         ListJobsOfSpace ListSpaces FindSpace Describe DescribeById GetEnsemble WatchEnsemble LocateCopies \
         ListJobEvents GetJobSpec GetRedactedJobSpec ListProcesses Forward:Gather",
    ),
    ("SACR", "Activity"),
    (
        "SACw",
        "Call Watch DeclineHint StoreChunk PutChunk FlushChunk DiscardChunks ReleaseAbandonedChunks \
         ReleaseAbandonedChunksOfSpace Fence FenceFrom AwaitCapacity Revoke StageSlice CollectSlice Open:Spaces \
         CreateSpace SetSpaceLimits DeleteSpace DeleteIdleSpace ChangeJob ScaleJob DeleteJob ReportStrings \
         ReportRecovery ReportProgress ReportSlowRecovery ReportStall AdmitFlush CommitCheckpoint JoinGroup \
         SkipVerification Finish ForceFinish RestartProcess Forward:Call Forward:Fence Forward:FenceFrom",
    ),
    (
        "SAC",
        "ReportLinks RenewLease Heartbeat DeclareLoss ActivateVersion Open:NewSpace Open:ReservedSpace \
         CheckProgram OpenStream DescribeStandby Promote CompleteCheckpoint DiscardCheckpoint PollDirective \
         PollReports OfferHandover AwaitReplayBarrier Spawn SubmitJob UpdateJob BranchJob CompleteSpaceCopy \
         CheckScope ChangeServer ChangeAgent DeclareDead",
    ),
    ("A", "PollAssignments ReportExit ReportGangMachine ReportSpares ReportCopies"),
    (
        "S",
        "ApplyFeed ListReleases ListReleasesFrom ReleaseChunks ReleaseValue AcknowledgeReleases WithdrawCall \
         InHistory ServerHeartbeat ServerHeartbeatWithDrives ServerHeartbeatWithAges ReportLiveness GetFeed",
    ),
];

/// These may contain the id of another space: as a cursor, or where the shard compares the space of each
/// row with the one in the request, or the process with the one in the header. A wait for
/// capacity has no effect on its chunk.
const REQUESTS_WITH_UNCHECKED_IDS: &str = "ListJobs ListJobsOfSpace ListProcesses LastPutChunks \
    FetchChunk FetchChunkOfSpace ChunkOwnersOfSpace ReleaseAbandonedChunksOfSpace Call Forward:Call StoreChunk \
    PutChunk FlushChunk AwaitCapacity";

const OWN_NAME: &str = "own";
const OWN_IDS: [ScopedId; 3] =
    [ScopedId::Space(SpaceId(1)), ScopedId::Job(JobId(1)), ScopedId::Process(ProcessId(1))];

/// Returns the request as its server passes it on, if the credential allows it.
fn authorize_request(
    mut body: ClientMessageBody,
    role: Role,
    has_space: bool,
) -> Option<ClientMessageBody> {
    body.restrict_to_role(role);
    assert!(!has_space || body.restrict_to_space(OWN_NAME, Some(SpaceId(1))));
    let requirement = body.get_requirement();
    let is_inside = match &requirement {
        Requirement::Read(target) | Requirement::Write(target) => match target {
            Target::Public => true,
            Target::Cluster => false,
            Target::Name(name) => *name == OWN_NAME,
            Target::Ids(ids) => ids.iter().all(|id| OWN_IDS.contains(id)),
        },
        Requirement::Unrestricted | Requirement::Only(_) => true,
    };
    let is_allowed = requirement.allows_role(role) && (is_inside || !has_space);
    drop(requirement);
    is_allowed.then_some(body)
}

/// Generates requests, each with its name in the tables. Every variant occurs many times.
fn generate_requests(ids: &[u64], names: &[&str]) -> Vec<(String, ClientMessageBody)> {
    let strings = names.iter().map(|&name| name.into()).collect();
    let mut fuzzer = Fuzzer { numbers: ids.into(), boundary_percent: 0, strings, ..Fuzzer::new(0) };
    let generate_request = |index| {
        let body = match index % 3 {
            0 => fuzzer.generate_value(),
            1 => ClientMessageBody::Shard(ShardId::CONTROL, fuzzer.generate_value()),
            _ => {
                let request = fuzzer.generate_value::<ControlRequest>();
                ClientMessageBody::Shard(ShardId::CONTROL, request.into())
            }
        };
        let find_variant = |name: &str| {
            fuzzer.variants.iter().find(|(own, _)| *own == name).map(|(_, variant)| *variant)
        };
        let name = ["ControlRequest", "Inspection", "Request", "ServerRequest"]
            .into_iter()
            .find_map(find_variant);
        let name = match (name, find_variant("OpenGuard"), find_variant("ForwardableRequest")) {
            (Some(name), Some(guard), _) => format!("{name}:{guard}"),
            (Some(name), ..) => name.into(),
            (None, _, Some(name)) => format!("Forward:{name}"),
            (None, _, None) => "Path".into(),
        };
        (name, body)
    };
    (0..30_000).map(generate_request).collect()
}

#[test]
fn each_credential_may_send_exactly_its_documented_requests() {
    let rows = RIGHTS
        .into_iter()
        .flat_map(|(letters, names)| names.split_whitespace().map(move |name| (name, letters)));
    let (rights, mut seen_names) = (BTreeMap::from_iter(rows), BTreeSet::new());
    for (name, body) in generate_requests(&[1], &[OWN_NAME]) {
        let is_unforwardable = matches!(
            &body,
            ClientMessageBody::Forward(ForwardedRequest {
                request: ForwardableRequest::Control(request), ..
            }) if !request.is_forwardable()
        );
        let expected = if is_unforwardable { Some(&"S") } else { rights.get(&*name) };
        let allowed = (CREDENTIALS.into_iter()).filter(|&(_, role, has_space)| {
            authorize_request(body.clone(), role, has_space).is_some()
        });
        let actual = String::from_iter(allowed.map(|(letter, ..)| letter));
        assert_eq!(Some(&&*actual), expected, "the row of {name} in RIGHTS: {body:?}");
        seen_names.insert(name);
    }
    assert_eq!(Vec::from_iter(rights.keys()), Vec::from_iter(&seen_names));
}

#[test]
fn credential_for_one_space_sends_no_request_that_names_another() {
    for (name, body) in generate_requests(&[1, 1, 1, 2], &[OWN_NAME, "foreign"]) {
        let Some(body) = authorize_request(body, Role::Writer, true) else { continue };
        let text = format!("{body:?}");
        for text_before in ["space: ", "Space(", "CreateSpace { name: "] {
            assert!(!text.contains(&format!("{text_before}\"foreign\"")), "{text}");
        }
        // A `SpaceTableVersion` only orders the requests that create a space.
        assert!(!text.replace("last_space: SpaceId", "").contains("SpaceId(2)"), "{text}");
        if REQUESTS_WITH_UNCHECKED_IDS.split_whitespace().all(|other| other != name) {
            assert!(!text.contains("JobId(2)") && !text.contains("ProcessId(2)"), "{text}");
        }
    }
}
