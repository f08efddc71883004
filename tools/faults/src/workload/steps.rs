//! The random steps of a worker. Each tag has a discipline under which no call waits forever.

use std::time::Duration;

use anyhow::Result;
use tuplelog_checker::history::{Call, Outcome, Template, Wait};

use super::client::{Client, create_template};
use super::{WorkerOptions, build_command, get_stop_path};
use crate::clock::get_time_ns;

/// Few keys make processes contend, and these many reach most shards.
const KEY_COUNT: i64 = 12;
const MAX_ARCHIVED_COUNT: u32 = 100;
const STOP_VALUE: i64 = -1;

/// Runs steps until the stop file exists. `own_key` is a key that no other process has.
pub fn run_steps(client: &mut Client, own_key: i64, options: &WorkerOptions) -> Result<()> {
    loop {
        match client.draw_number(0..1000) {
            0..300 => access_pool(client)?,
            300..400 => exchange_keyed_tuples(client)?,
            400..500 => exchange_bag_tuples(client)?,
            500..600 => move_token(client)?,
            600..750 => read_any_tuples(client, own_key)?,
            750..800 => rotate_archive(client, own_key)?,
            800..898 => {
                client.put_tuples("request", [own_key])?;
                receive_reply(client, own_key)?;
            }
            898..900 => {
                let WorkerOptions { history_directory, seed, step_rate, .. } = options;
                let program = std::env::current_exe()?;
                let mut command = build_command(&program, history_directory, *seed, *step_rate)?;
                command.push(own_key.to_string());
                client.spawn_process(&command)?;
                receive_reply(client, own_key)?;
            }
            _ => {
                let is_stopped = get_stop_path(&options.history_directory).exists();
                let value = if is_stopped { STOP_VALUE } else { get_time_ns() as i64 };
                if client.run_call(Call::Record(value))? == Outcome::Value(STOP_VALUE) {
                    return Ok(());
                }
            }
        }
        client.checkpoint_occasionally()?;
        if !client.is_replaying() {
            std::thread::sleep(Duration::from_secs(1) / options.step_rate);
        }
    }
}

fn draw_keys(client: &mut Client) -> Vec<i64> {
    (0..client.draw_number(1..5)).map(|_| client.draw_number(0..KEY_COUNT)).collect()
}

fn draw_bounded_wait(client: &mut Client) -> Wait {
    match client.draw_number(0..3) {
        0 => Wait::TimeoutMs(client.draw_number(1..60) as u64),
        _ => Wait::Never,
    }
}

/// Takes outnumber puts, so the pool is often empty, and every wait is bounded.
fn access_pool(client: &mut Client) -> Result<()> {
    let key = client.draw_number(0..KEY_COUNT);
    let template = create_template("pool", (client.draw_number(0..3) == 0).then_some(key));
    let wait = draw_bounded_wait(client);
    match client.draw_number(0..10) {
        0..3 => client.put_tuples("pool", [key]).map(drop),
        3..8 => client.take_tuple(template, wait).map(drop),
        8 => client.fetch_tuples(Call::Read { template, wait }).map(drop),
        _ => client.fetch_tuples(Call::ReadAll { template, max_count: None }).map(drop),
    }
}

/// Each process takes from a key only as many tuples as it has put there.
fn exchange_keyed_tuples(client: &mut Client) -> Result<()> {
    let keys = draw_keys(client);
    client.put_tuples("queue", keys.iter().copied())?;
    let templates = keys.iter().map(|&key| create_template("queue", Some(key))).collect();
    client.fetch_tuples(Call::TakeEach(templates)).map(drop)
}

/// Each process takes from the bag only as many tuples as it has put into it.
fn exchange_bag_tuples(client: &mut Client) -> Result<()> {
    let keys = draw_keys(client);
    let mut remaining_count = client.put_tuples("bag", keys)?.len();
    while remaining_count > 0 {
        let template = create_template("bag", None);
        if client.draw_number(0..4) == 0 {
            client.fetch_tuples(Call::Read { template: template.clone(), wait: Wait::Forever })?;
        }
        let call = match client.draw_number(0..3) {
            0 => Call::Take { template, wait: Wait::Forever },
            1 => Call::TakeEach(vec![template; remaining_count]),
            _ => Call::TakeMany { template, max_count: remaining_count },
        };
        remaining_count = remaining_count.saturating_sub(client.fetch_tuples(call)?.len());
    }
    Ok(())
}

/// Puts the next token before it takes the last one. A scatter for the tag of the process then
/// always has a match, though the match moves between shards.
fn move_token(client: &mut Client) -> Result<()> {
    let tag = format!("token-{}", client.get_group_position()?.0);
    for _ in 0..3 {
        let key = client.draw_number(0..1000);
        let next = client.put_tuples(&tag, [key])?.pop();
        if let Some(last) = std::mem::replace(&mut client.state.token, next) {
            let key = (client.draw_number(0..2) == 0).then_some(last.key);
            let template = Template { id: Some(last.id), ..create_template(&tag, key) };
            client.take_tuple(template, Wait::Never)?;
        }
    }
    Ok(())
}

fn read_any_tuples(client: &mut Client, own_key: i64) -> Result<()> {
    let rank = client.draw_number(0..client.get_group_position()?.1.into());
    let call = match client.draw_number(0..40) {
        0 => Call::ReadAll { template: create_template("archive", Some(own_key)), max_count: None },
        1..4 => Call::ReadAll { template: create_template("archive", None), max_count: Some(3) },
        4..8 => {
            let template = Template { key: Some(rank), ..Template::default() };
            Call::Read { template, wait: draw_bounded_wait(client) }
        }
        _ => Call::Read {
            template: create_template(&format!("token-{rank}"), None),
            wait: Wait::Never,
        },
    };
    client.fetch_tuples(call).map(drop)
}

/// Archived tuples live for minutes, through snapshots, cleaning and the moves of replicas.
fn rotate_archive(client: &mut Client, own_key: i64) -> Result<()> {
    client.put_tuples("archive", [own_key])?;
    if client.state.archived_count < MAX_ARCHIVED_COUNT {
        client.state.archived_count += 1;
        return Ok(());
    }
    client.take_tuple(create_template("archive", Some(own_key)), Wait::Never).map(drop)
}

/// A responder or a spawned process owes this reply, and neither waits for anything else.
fn receive_reply(client: &mut Client, own_key: i64) -> Result<()> {
    let template = create_template("reply", Some(own_key));
    if client.draw_number(0..3) == 0 {
        client.fetch_tuples(Call::Read { template: template.clone(), wait: Wait::Forever })?;
    }
    client.take_tuple(template, Wait::Forever).map(drop)
}
