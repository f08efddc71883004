//! Faults that matter only to a recovery, each followed by the loss of the machine that it affects.

use std::fs::{self, File};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tuplelog_checker::{CheckOptions, history};
use tuplelog_local::{NodeRole, Signal};

use crate::clock::get_time_ns;
use crate::corrupt_copies::corrupt_copies;
use crate::injector::{Injector, REPLICA_COUNT, STABLE_DURATION};
use crate::job::wait_until;
use crate::schedule::{RecoveryFault, RecoveryRound};
use crate::workload::get_promotion_crash_path;

/// Long enough for several checkpoints of each process.
const CHECKPOINT_DURATION: Duration = Duration::from_secs(8);
const TRANSFER_DURATION: Duration = Duration::from_millis(200);
/// Longer than the lease, so that the processes recover on other machines.
const OUTAGE_DURATION: Duration = Duration::from_secs(15);
/// Capacity for a few of the smallest checkpoints of the workload, and for no other.
const FULL_HOLDER_ARGUMENTS: [&str; 2] = ["--checkpoint-memory", "400B"];

impl Injector<'_> {
    /// Injects the fault of `round` into a healthy cluster, kills a machine, heals both, and returns
    /// the record. None of these faults is an outage, so every delay counts.
    pub fn run_recovery_round(
        &mut self,
        round: &RecoveryRound,
        history_directory: &Path,
    ) -> Result<history::Fault> {
        self.check_nodes_running()?;
        self.operator.wait_for_status("healthy", STABLE_DURATION, |_| true)?;
        if round.fault == RecoveryFault::ChangeProgram {
            return self.run_program_change(round.seed, history_directory);
        }
        let mut random = fastrand::Rng::with_seed(round.seed);
        let mut holders = self.list_nodes(NodeRole::Agent);
        random.shuffle(&mut holders);
        let index = holders.iter().position(|agent| self.has_workers(agent));
        let agent = holders.swap_remove(index.context("no worker is running")?);
        let description = format!("{:?} {}", round.fault, agent.name);
        let start_ns = get_time_ns();
        eprintln!("{:.3} {description}", start_ns as f64 / 1e9);
        let crash_path = get_promotion_crash_path(history_directory);
        let mut removed_server = None;
        match round.fault {
            RecoveryFault::LoseHolders => {
                holders.iter().try_for_each(|holder| self.cluster.kill_node(&holder.name))?;
            }
            RecoveryFault::CutOffHolders => {
                for holder in &holders {
                    self.partition_nodes(&[agent.ip], &[holder.ip])?;
                }
                sleep(CHECKPOINT_DURATION);
            }
            RecoveryFault::FillHolders => {
                for holder in &holders {
                    self.cluster.kill_node(&holder.name)?;
                    self.cluster.spawn_node_with_arguments(&holder.name, &FULL_HOLDER_ARGUMENTS)?;
                }
                sleep(CHECKPOINT_DURATION);
            }
            RecoveryFault::CorruptCopies => {
                let workers = self.cluster.list_workers(&agent.name)?;
                workers.iter().for_each(|worker| worker.handle.send_signal(Signal::STOP));
                // A transfer that is in progress would replace a corrupt copy.
                sleep(TRANSFER_DURATION);
                let copy_count: usize = holders.iter().map(corrupt_copies).sum::<Result<_>>()?;
                eprintln!("holders have {copy_count} corrupt copies");
            }
            RecoveryFault::CrashDuringPromotion => drop(File::create(&crash_path)?),
            RecoveryFault::DrainMachine => {
                self.operator.run_command(&["node", "drain", &agent.name])?;
                wait_until("the drained agent has no worker", || Ok(!self.has_workers(&agent)))?;
                let duration = Duration::from_nanos(get_time_ns() - start_ns);
                ensure!(duration <= CheckOptions::default().max_delay, "a drain took {duration:?}");
            }
            RecoveryFault::RemoveServer => removed_server = self.remove_server(&mut random)?,
            RecoveryFault::ChangeProgram => unreachable!("it has its own round"),
        }

        let kill_ns = get_time_ns();
        let workers = self.cluster.kill_machine(&agent.name)?;
        // The recovery must reach the holders, whether they are empty, stale, full or corrupt.
        self.network.heal_links()?;
        holders.iter().try_for_each(|holder| self.cluster.spawn_node(&holder.name))?;
        sleep(OUTAGE_DURATION);

        self.cluster.spawn_node(&agent.name)?;
        if let Some((name, store)) = removed_server {
            self.cluster.spawn_node(&name)?;
            sleep(STABLE_DURATION);
            self.activate_node(&store)?;
        }
        self.check_nodes_running()?;
        match round.fault {
            RecoveryFault::FillHolders => {
                for holder in &holders {
                    self.cluster.kill_node(&holder.name)?;
                    self.cluster.spawn_node(&holder.name)?;
                }
            }
            RecoveryFault::CrashDuringPromotion => fs::remove_file(crash_path)?,
            RecoveryFault::DrainMachine => self.activate_node(&agent.name)?,
            _ => {}
        }
        eprintln!("{:.3} healed", get_time_ns() as f64 / 1e9);
        Ok(history::Fault {
            start_ns,
            descriptions: vec![description],
            killed_processes: workers.into_iter().map(|worker| (worker.name, kill_ns)).collect(),
            drained_machines: Vec::from_iter(
                (round.fault == RecoveryFault::DrainMachine).then(|| agent.ip.to_string()),
            ),
            ..Default::default()
        })
    }

    /// Kills a server if the others suffice, and removes every store that is down. Returns the name
    /// and the store of that server.
    fn remove_server(&self, random: &mut fastrand::Rng) -> Result<Option<(String, String)>> {
        let status = self.operator.run_command(&["status"])?;
        let rows = status["servers"].as_array().context("`status` lists no servers")?;
        let get_text = |row: &Value, key: &str| row[key].as_str().unwrap_or_default().to_owned();
        let active =
            Vec::from_iter(rows.iter().filter(|row| row["up"] == true && row["state"] == "active"));
        let chosen = random.choice(&active).filter(|_| active.len() > REPLICA_COUNT).copied();
        chosen.map_or(Ok(()), |row| self.cluster.kill_node(&get_text(row, "name")))?;
        for row in rows.iter().filter(|row| row["up"] == false).chain(chosen) {
            // The command refuses a server until its replicas have been rebuilt.
            let arguments = ["node", "remove", &get_text(row, "store")];
            wait_until("the server is removed", || {
                Ok(self.operator.run_command(&arguments).is_ok())
            })?;
        }
        Ok(chosen.map(|row| (get_text(row, "name"), get_text(row, "store"))))
    }
}
