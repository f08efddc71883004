//! The worker of the jobs in `servers.tar.gz`. Its calls must stay those of the stored logs.

use std::fs;

use tuplelog::{Error, Group, Process, Reduction, Value, template, tuple};

/// The ranks that are not retired.
pub const SURVIVOR_COUNT: u32 = 2;
/// Two chunks.
const FILE_BYTES: usize = (4 << 20) + 1;
/// A directory with a file of this length is streamed.
const STREAMED_BYTES: usize = (64 << 20) + 1;

fn sum_over_members(process: &mut Process, value: i64) -> i64 {
    loop {
        let group = Group::new("members", process.update_members().unwrap()).unwrap();
        match process.allreduce(value, Reduction::Sum, Some(&group)) {
            Err(Error::MembershipChanged { .. }) => {}
            Ok(Value::Int(sum)) => return sum,
            result => panic!("the result of allreduce is {result:?}"),
        }
    }
}

pub fn run_model() {
    let mut process = tuplelog::open().unwrap();
    let (rank, directory) = (process.rank().unwrap(), process.restart_path().unwrap());
    let [state_path, field_path] = ["state", "field"].map(|name| directory.join(name));
    let file_path = directory.with_extension("file");
    let is_streamed = rank == 1 && std::env::var("TUPLELOG_SPACE").unwrap() == "test";
    let field = vec![0; if is_streamed { STREAMED_BYTES } else { 1000 }];
    let [first_step, mut total] = if process.restore_directory(&directory).unwrap() {
        assert!(fs::read(&field_path).unwrap() == field);
        serde_json::from_slice(&fs::read(&state_path).unwrap()).unwrap()
    } else {
        [0, i64::from(rank) + 1]
    };
    for step in first_step..4 {
        assert!(rank < SURVIVOR_COUNT || step == 0, "this member is to be retired");
        let contents = [vec![0; FILE_BYTES], total.to_le_bytes().into()].concat();
        fs::write(&file_path, &contents).unwrap();
        process.put_file(tuple!["file", rank], &file_path).unwrap();
        fs::remove_file(&file_path).unwrap();
        total = 3 * total + sum_over_members(&mut process, total) + step;
        if step == 2 {
            process.put(tuple!["waiting", rank]).unwrap();
            process.read(&template!["continue"]).unwrap();
        }
        process.take_file(&template!["file", rank], &file_path, None).unwrap().unwrap();
        assert!(fs::read(&file_path).unwrap() == contents);
        if step == 0 {
            fs::create_dir_all(&directory).unwrap();
            fs::write(&state_path, format!("{:?}", [step + 1, total])).unwrap();
            fs::write(&field_path, &field).unwrap();
            process.checkpoint_directory_and_wait(&directory).unwrap();
        }
    }
    process.put(tuple!["result", rank, total]).unwrap();
    process.finish().unwrap();
}
