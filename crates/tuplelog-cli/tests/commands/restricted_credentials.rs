//! Credentials that are read-only or for one space, and the export of a checkpoint that only agents have.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tuplelog::{ANY, Error, OpenOptions, template, tuple};
use tuplelog_admin::{Admin, AdminError};
use tuplelog_protocol::call::{Call, CallHeader, Fence, MatchBody, Operation};
use tuplelog_protocol::chunk::{ChunkId, ChunkOwner, StoreChunk};
use tuplelog_protocol::codec::Payload;
use tuplelog_protocol::control::{ControlRequest, JobChange};
use tuplelog_protocol::ids::{Digest, Incarnation, JobId, ProcessId, Sequence, ShardId, TupleId};
use tuplelog_protocol::inspect::{Inspection, Report};
use tuplelog_protocol::message::{FetchMode, Refusal, Request, Response};
use tuplelog_transport::RequestError;

use crate::support::{TestCluster, wait_until};

fn issue_credential(cluster: &TestCluster, name: &str, options: &str) -> PathBuf {
    let directory = cluster.0.directory().display();
    let arguments = format!("credentials issue --dir {directory} --output-dir {directory}/{name}");
    cluster.get_json(&format!("{arguments} {options}"))["cluster_file"].as_str().unwrap().into()
}

/// Returns standard output and standard error together.
#[track_caller]
fn run_with(cluster: &TestCluster, file: &Path, arguments: &str, expected_code: i32) -> String {
    let (stdout, stderr) =
        cluster.expect_exit(&format!("--cluster {} {arguments}", file.display()), expected_code);
    stdout + &stderr
}

#[test]
fn read_only_credential_inspects_everything_and_changes_nothing() {
    let cluster = TestCluster::start(1);
    let file = issue_credential(&cluster, "reader", "--read-only");
    cluster.get_json("tuple put answer 42");
    cluster.get_json("run --space test --detach --stream-count 0 -- sleep 1000");

    for arguments in ["status", "job list", "job events 1", "process list", "space list"] {
        run_with(&cluster, &file, arguments, 0);
    }
    assert!(run_with(&cluster, &file, "tuple list", 0).contains("42"));
    for arguments in [
        "tuple put answer 43",
        "tuple take answer int",
        "job cancel 1",
        "space delete test --force",
        "node drain agent-0",
        "run --detach -- true",
    ] {
        let output = run_with(&cluster, &file, arguments, 1);
        assert!(output.contains("read-only credential does not allow"), "{arguments}: {output}");
    }

    assert_eq!(cluster.get_json("job suspend 1 --timeout 0")["state"], "suspended");
    run_with(&cluster, &file, "job attach 1", 75);
    assert_eq!(cluster.get_json("tuple take answer int")[1], 42);
}

#[test]
fn credential_for_one_space_uses_that_and_reaches_no_other() {
    let cluster = TestCluster::start(1);
    let file = issue_credential(&cluster, "own", "--space own");
    let mut other = cluster.open_process("other");
    other.put(tuple!["secret", 1, vec![7u8; 9000]]).unwrap();
    cluster.get_json("run --space test --detach --stream-count 0 -- sleep 1000");
    let options = OpenOptions::new().cluster(&file).name("analysis");

    let (small, large) =
        (tuple!["field", 1, vec![1u8; 9000]], tuple!["field", 2, vec![2u8; 1 << 20]]);
    for _ in ["live", "replayed"] {
        let mut process = options.clone().space("own").open().unwrap();
        process.put_many(vec![small.clone(), large.clone()]).unwrap();
        assert!(process.take(&template!["field", 1, ANY]).unwrap() == small);
        assert!(process.take(&template![ANY, 2, ANY]).unwrap() == large);
    }
    options
        .clone()
        .space("own")
        .name("saver")
        .open()
        .unwrap()
        .checkpoint_and_wait("state")
        .unwrap();
    let restored = options.clone().space("own").name("saver").open().unwrap();
    assert_eq!(restored.restored_checkpoint(), Some(&b"state"[..]));

    assert!(matches!(options.space("test").open(), Err(Error::Authentication(_))));
    for arguments in ["job list", "space list", "process list --space own"] {
        assert!(!run_with(&cluster, &file, arguments, 0).contains("test"), "{arguments}");
    }
    for command in ["take --timeout 60s", "read --timeout 60s", "list"] {
        let output = run_with(&cluster, &file, &format!("tuple {command} --space test secret"), 1);
        assert!(output.contains(r#"only for space "own""#), "{command}: {output}");
    }
    run_with(&cluster, &file, "status", 0);
    let output = run_with(&cluster, &file, "run --space own --detach -- true", 1);
    assert!(output.contains("single-space credential does not allow"), "{output}");
    tokio::runtime::Runtime::new().unwrap().block_on(send_foreign_ids(&file, &other));
    other.take(&template!["secret", 1, ANY]).unwrap();
    run_with(&cluster, &file, "space delete own --force", 0);
}

/// A shard takes the space of a process from the request, so each id must be checked by itself.
async fn send_foreign_ids(file: &Path, other: &tuplelog::Process) {
    let admin = Admin::connect(file).unwrap().with_timeout(Duration::from_secs(120));
    let own = admin.find_space("own").await.unwrap();
    let (space, process, incarnation) = (own.id, other.process_id(), Incarnation(9));
    let header = CallHeader {
        space,
        process,
        incarnation,
        sequence: Sequence(9),
        call_hash: Default::default(),
    };
    let cancel =
        ControlRequest::ChangeJob { job: JobId(1), revision: 0, change: JobChange::Cancel };
    for (shard, request) in [
        (ShardId::tuple(0), Request::Call(Call { header, operation: Operation::Record(None) })),
        (
            ShardId::tuple(0),
            Request::Fence(Fence { space, process, incarnation, checkpoint: Default::default() }),
        ),
        (ShardId::tuple(0), Request::Gather { process, start: Default::default() }),
        (ShardId::CONTROL, ControlRequest::GetJobSpec { job: JobId(1) }.into()),
        (ShardId::CONTROL, cancel.into()),
    ] {
        let result = admin.request(shard, request).await;
        let is_refused = matches!(
            result,
            Err(AdminError::Request(RequestError::Refused(Refusal::OutsideSpace(_))))
        );
        assert!(is_refused, "{result:?}");
    }
    let mut payload_count = 0;
    for shard in (0..own.tuple_shard_count).map(ShardId::tuple) {
        let fetch = Request::FetchTuples((0..9).map(TupleId).collect(), FetchMode::Mandatory);
        let Ok(Response::Payloads(payloads)) = admin.request(shard, fetch).await else { panic!() };
        for payload in payloads.into_iter().flatten() {
            assert_eq!(tuplelog::Tuple::decode(&payload.0).unwrap().0[0], "field".into());
            payload_count += 1;
        }
    }
    assert_eq!(payload_count, 1);
}

#[test]
fn credential_for_one_space_neither_reads_nor_frees_a_chunk_of_another() {
    let cluster = TestCluster::start(0);
    let file = issue_credential(&cluster, "own", "--space own");
    cluster.get_json("space create own");
    let (mut producer, secret) = (cluster.open_process("producer"), tuple![vec![7u8; 1 << 20]]);
    producer.put(secret.clone()).unwrap();
    producer.finish().unwrap();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let [admin, guest] = [&cluster.0.cluster_file(), &file]
            .map(|file| Admin::connect(file).unwrap().with_timeout(Duration::from_secs(120)));
        admin.wait_for_feed(|_| {}).await.unwrap();
        let (other, own) =
            (admin.find_space("test").await.unwrap(), guest.find_space("own").await.unwrap());
        for shard in (0..other.tuple_shard_count).map(ShardId::tuple) {
            let listing = Inspection::Tuples { space: other.id, template: None, start: TupleId(0) };
            let Ok(Report::Tuples { tuples, .. }) = admin.inspect_shard(shard, listing).await
            else {
                panic!()
            };
            let Some((_, matched)) = tuples.first() else { continue };
            let MatchBody::Chunked(value) = &matched.body else { panic!("{matched:?}") };
            let (chunk_shard, chunk) = value.chunks().next().unwrap();

            let fetch = Request::FetchChunk(chunk, FetchMode::Mandatory);
            assert_eq!(
                guest.request(chunk_shard, fetch).await.unwrap(),
                Response::Payloads(vec![None])
            );
            let puts = vec![(value.process, Sequence(1))];
            let listing = Inspection::ChunkOwnersOfSpace { space: own.id, puts, start: TupleId(0) };
            let report = guest.inspect_shard(shard, listing).await.unwrap();
            assert_eq!(report, Report::ChunkOwners { owners: Vec::new(), next_page: None });
            let release = Request::ReleaseAbandonedChunksOfSpace(own.id, vec![chunk]);
            return drop(guest.request(chunk_shard, release).await.unwrap());
        }
        panic!("no shard has the tuple");
    });

    assert!(cluster.open_process("consumer").take(&template![ANY]).unwrap() == secret);
}

#[test]
fn job_delete_frees_the_chunks_that_an_interrupted_cancel_has_left() {
    let cluster = TestCluster::start(1);
    let file = issue_credential(&cluster, "own", "--space test");
    cluster.get_json("run --space test --detach -- sleep 1000");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let admin = runtime.block_on(async { Admin::connect(&file) }).unwrap();
    let admin = admin.with_timeout(Duration::from_secs(120));
    let count_chunks =
        || match runtime.block_on(admin.inspect_shard(ShardId::chunk(0), Inspection::Statistics)) {
            Ok(Report::Statistics(statistics)) => statistics.chunk_count,
            result => panic!("{result:?}"),
        };
    runtime.block_on(async {
        let (space, process, sequence) =
            (admin.find_space("test").await.unwrap().id, ProcessId(1), Sequence(1));
        let header = CallHeader {
            space,
            process,
            incarnation: Incarnation(1),
            sequence,
            call_hash: Default::default(),
        };
        let owner = ChunkOwner::Put { sequence, index: 0, digest: Digest([0; 16]) };
        let store = StoreChunk {
            header,
            chunk: ChunkId { process, owner, part: 0 },
            payload: Payload("x".into()),
        };
        admin.request(ShardId::chunk(0), Request::StoreChunk(store)).await.unwrap();
        let revision = admin.get_job(JobId(1)).await.unwrap().revision;
        let cancel =
            ControlRequest::ChangeJob { job: JobId(1), revision, change: JobChange::Cancel };
        admin.request_control(cancel).await.unwrap();
    });
    assert_eq!(count_chunks(), 1);

    run_with(&cluster, &file, "job delete 1", 0);

    assert_eq!(count_chunks(), 0);
}

#[test]
fn connection_of_a_credential_follows_its_space_when_that_is_created_again() {
    let cluster = TestCluster::start(0);
    let file = issue_credential(&cluster, "own", "--space own");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let guest = runtime.block_on(async { Admin::connect(&file) }).unwrap();
    let guest = guest.with_timeout(Duration::from_secs(120));
    let count_payloads = |shard_count| {
        let fetch = Request::FetchTuples((0..9).map(TupleId).collect(), FetchMode::Mandatory);
        let count_on_shard = |shard| match runtime.block_on(guest.request(shard, fetch.clone())) {
            Ok(Response::Payloads(payloads)) => payloads.iter().flatten().count(),
            result => panic!("{result:?}"),
        };
        (0..shard_count).map(ShardId::tuple).map(count_on_shard).sum::<usize>()
    };
    assert_eq!(count_payloads(1), 0);
    for tuple_count in [1, 2] {
        for _ in 0..tuple_count {
            cluster.get_json("tuple put --space own answer 42");
        }
        let shard_count = runtime.block_on(guest.find_space("own")).unwrap().tuple_shard_count;
        wait_until("it gets the payloads", || {
            (count_payloads(shard_count) == tuple_count).then_some(())
        });
        cluster.get_json("space delete own --force");
    }
}

#[test]
fn each_credential_runs_exactly_its_documented_commands() {
    let cluster = TestCluster::start(1);
    let files = [
        ("all", "--read-only"),
        ("reader", "--read-only --space test"),
        ("writer", "--space test"),
        ("guest", "--space guest"),
    ]
    .map(|(name, options)| issue_credential(&cluster, name, options));
    cluster.open_process("external").checkpoint_and_wait("state").unwrap();
    cluster.get_json("tuple put answer 42");
    cluster.get_json("run --space test --detach --stream-count 0 -- sleep 1000");
    let export = format!(
        "process export --space test external {}/export --format raw",
        cluster.0.directory().display()
    );
    let (readers, writer, nobody) =
        ([true, true, true, false], [false, false, true, false], [false; 4]);
    for (arguments, rights) in [
        ("status", [true; 4]),
        ("space list", [true; 4]),
        ("job list", [true; 4]),
        ("job events 1", readers),
        ("process list --space test", readers),
        ("process inspect --space test external", readers),
        ("process history --space test external", readers),
        (&export, readers),
        ("tuple list --space test", readers),
        ("run --space test --detach --name other -- true", nobody),
        ("job update 1 --max-failures 9", nobody),
        ("node drain agent-0", nobody),
        ("tuple read --space test answer int", writer),
        ("space set-limits test --replay-budget 1h", writer),
        ("process restart --space test worker-0", writer),
        ("process finish --space test external", writer),
        ("job suspend 1 --timeout 0", writer),
        ("job branch 1 copy", nobody),
        ("job resume 1", writer),
        ("job cancel 1", writer),
        ("job delete 1", writer),
        ("space delete test --force", writer),
    ] {
        for (file, is_allowed) in files.iter().zip(rights) {
            let _ = fs::remove_file(cluster.0.directory().join("export"));
            run_with(&cluster, file, arguments, i32::from(!is_allowed));
        }
    }
}

#[test]
#[ignore = "this is the worker of the export test"]
fn run_saving_worker() {
    let mut process = tuplelog::open().unwrap();
    if process.restored_checkpoint().is_none() {
        process.checkpoint_and_wait("cycle 39").unwrap();
    }
    if process.restored_checkpoint() != Some(b"cycle 70") {
        process.put(tuple!["cycle", 70]).unwrap();
        process.checkpoint("cycle 70").unwrap();
    }
    process.take(&template!["stop"]).unwrap();
    process.finish().unwrap();
}

#[test]
fn export_reads_the_newest_checkpoint_from_an_agent() {
    let cluster = TestCluster::start(2);
    let program = std::env::current_exe().unwrap();
    cluster.get_json(&format!(
        "run --space test --detach --replay-budget 1h --max-flush-age 1h -- {} --exact \
         restricted_credentials::run_saving_worker --ignored",
        program.display()
    ));
    let inspect_worker = || cluster.get_json("process inspect worker-0");
    wait_until("a holder has it", || {
        (inspect_worker()["held_checkpoint_sequence"] == 1).then_some(())
    });
    let export = |file: &Path, name: &str| {
        let path = cluster.0.directory().join(name);
        let arguments = format!("process export worker-0 {} --format raw", path.display());
        let report = cluster.get_json(&format!("--cluster {} {arguments}", file.display()));
        assert_eq!(fs::read_to_string(path).unwrap(), "cycle 70");
        assert!(report["age_seconds"].as_u64().unwrap() < 1000, "{report}");
        report["is_durable"] == true
    };

    for file in
        [cluster.0.cluster_file(), issue_credential(&cluster, "own", "--read-only --space test")]
    {
        let is_durable = export(&file, &format!("{}.export", file.components().count()));
        assert!(!is_durable || inspect_worker()["checkpoint_sequence"] == 1);
    }
    cluster.get_json("tuple put stop");
    cluster.expect_exit("job attach test", 0);
    assert!(export(&cluster.0.cluster_file(), "last.export"));
}
