//! The coupled job: rounds of an overlapped exchange in a ring and of collectives, under a small
//! retention limit. It checkpoints only when one is due, and runs in a space of its own.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use tuplelog_checker::history::{Call, Collective, Operation, Outcome};

use super::client::{Client, HALO_TAG, create_template};
use super::{WorkerOptions, get_stop_path};

pub const COUPLED_PROCESS_COUNT: u32 = 3;
/// A round retains up to 150 KiB, and a program can checkpoint only between two rounds.
pub const RETENTION_LIMIT: &str = "384KiB";
/// The last is too large to be copied for each recipient.
const ELEMENT_COUNTS: [u32; 4] = [1, 1, 300, 4100];
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Gives the changed ranks without a log the time to do harm before rank 0 diverges.
const CHANGED_START_DELAY: Duration = Duration::from_secs(1);

/// What rank 0 decides at the end of each round.
const CONTINUE: i64 = 0;
const STOP: i64 = 1;
const HOLD: i64 = 2;

/// Returns the file whose existence holds every rank at the end of a round. Rank 0 then has puts in
/// its log, and the others have an empty log.
pub fn get_hold_path(history_directory: &Path) -> PathBuf {
    history_directory.join("hold")
}

/// Returns the file that `rank` creates once it is held.
pub fn get_held_path(history_directory: &Path, rank: u32) -> PathBuf {
    history_directory.join(format!("held-{rank}"))
}

/// Returns the file whose existence makes new workers run a changed program.
pub fn get_change_path(history_directory: &Path) -> PathBuf {
    history_directory.join("changed")
}

pub fn run_rounds(client: &mut Client, options: &WorkerOptions, is_changed: bool) -> Result<()> {
    let directory = &options.history_directory;
    let (rank, size) = client.get_group_position()?;
    client.version = is_changed.into();
    if is_changed && rank == 0 {
        sleep(CHANGED_START_DELAY);
    }
    loop {
        // Every rank draws the same numbers from this.
        let mut random = fastrand::Rng::with_seed(options.seed ^ client.state.round);
        client.state.round += 1;
        let next_key = i64::from((rank + 1) % size);
        let halo = client.create_tuple(HALO_TAG, next_key);
        let template = create_template(HALO_TAG, Some(rank.into()));
        client.run_overlapped_exchange(
            halo,
            template,
            Duration::from_secs(1) / options.step_rate,
        )?;
        let mut collective = Collective {
            group: "coupled".into(),
            rank,
            size,
            operation: random.choice(Operation::ALL).expect("there are operations"),
            root: random.u32(..size),
            operand: client.draw_number(0..1 << 32),
            element_count: random.choice(ELEMENT_COUNTS).expect("there are lengths"),
        };
        client.run_call(Call::Collective(collective.clone()))?;
        let operand = if rank == 0 { decide_continuation(client, directory)? } else { CONTINUE };
        collective =
            Collective { operation: Operation::Allreduce, operand, element_count: 1, ..collective };
        match client.run_call(Call::Collective(collective))? {
            Outcome::Sums(sums) if sums == [STOP] => return Ok(()),
            Outcome::Sums(sums) if sums == [HOLD] => hold_rank(client, directory, rank)?,
            _ => {}
        }
        client.checkpoint_if_due()?;
    }
}

fn decide_continuation(client: &mut Client, directory: &Path) -> Result<i64> {
    let decision = match (get_stop_path(directory).exists(), get_hold_path(directory).exists()) {
        (true, _) => STOP,
        (_, true) => HOLD,
        _ => CONTINUE,
    };
    let Outcome::Value(decision) = client.run_call(Call::Record(decision))? else {
        unreachable!("`record` returns a value")
    };
    Ok(decision)
}

fn hold_rank(client: &mut Client, directory: &Path, rank: u32) -> Result<()> {
    if !get_hold_path(directory).exists() {
        return Ok(());
    }
    if rank > 0 {
        client.save_checkpoint(0, true)?;
    }
    File::create(get_held_path(directory, rank))?;
    while get_hold_path(directory).exists() {
        sleep(POLL_INTERVAL);
    }
    Ok(())
}
