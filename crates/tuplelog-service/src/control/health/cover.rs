//! The decision: the cheapest machines whose avoidance leaves no bad link in use.
//!
//! It is a weighted vertex cover, chosen greedily by the number of witnesses for a machine's cost.
//! Each bad link of a worker machine is a witness against it. Against a server, each other server and
//! each rack is one, because the machines of a rack share a switch.

use std::collections::{BTreeMap, BTreeSet};

use tuplelog_protocol::ids::{AgentId, StoreId};

use super::silence::is_widespread;

/// With these costs, one bad link of a machine with workers moves the leaders of that server, and two
/// move the workers.
const IDLE_MACHINE_COST: usize = 3;
const SERVER_COST: usize = 4;
const BUSY_MACHINE_COST: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::control) enum Machine {
    Server(StoreId),
    /// An agent and its workers.
    Agent(AgentId),
    /// All clients without an assignment. They count as one machine, which nothing can move.
    Clients,
}

/// A directed link to a server.
pub(super) type Link = (Machine, StoreId);

pub(super) struct WorkerMachine<'a> {
    pub rack: &'a str,
    pub has_workers: bool,
}

/// The running machines.
#[derive(Default)]
pub(super) struct Topology<'a> {
    pub servers: BTreeSet<StoreId>,
    pub agents: BTreeMap<AgentId, WorkerMachine<'a>>,
    /// The members of each shard.
    pub shards: Vec<Vec<StoreId>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Witness<'a> {
    Machine(Machine),
    Rack(&'a str),
}

/// Returns the machines to blame for `bad_links`. Of two equal ones, `is_preferred` selects one.
pub(super) fn choose_cover(
    topology: &Topology<'_>,
    bad_links: &[Link],
    is_preferred: impl Fn(Machine) -> bool,
) -> BTreeSet<Machine> {
    // If most worker machines look bad, the servers that they name may still explain it.
    let covers = [false, true].into_iter().map(|is_limited_to_servers| {
        topology.cover_links(bad_links.to_vec(), is_limited_to_servers, &is_preferred)
    });
    covers.into_iter().find(|cover| !topology.includes_most_machines(cover)).unwrap_or_default()
}

impl Topology<'_> {
    /// Returns whether the shards of `store` can be led by others, while `avoided` lead none.
    pub fn can_avoid_server(&self, store: StoreId, avoided: &BTreeSet<Machine>) -> bool {
        let is_successor = |other: &StoreId| {
            *other != store
                && self.servers.contains(other)
                && !avoided.contains(&Machine::Server(*other))
        };
        let mut own_shards = self.shards.iter().filter(|members| members.contains(&store));
        self.servers.contains(&store)
            && !is_widespread(count_servers(avoided) + 1, self.servers.len())
            && own_shards.all(|members| members.iter().any(is_successor))
    }

    fn includes_most_machines(&self, cover: &BTreeSet<Machine>) -> bool {
        let agents = cover.iter().filter(|machine| matches!(machine, Machine::Agent(_)));
        is_widespread(agents.count(), self.agents.len())
            || is_widespread(count_servers(cover), self.servers.len())
    }

    fn cover_links(
        &self,
        mut links: Vec<Link>,
        is_limited_to_servers: bool,
        is_preferred: impl Fn(Machine) -> bool,
    ) -> BTreeSet<Machine> {
        let mut cover = BTreeSet::new();
        while !links.is_empty() {
            let scores: Vec<_> = (self.list_witnesses(&links).into_iter())
                .filter(|(machine, _)| machine.get_store().is_some() || !is_limited_to_servers)
                .map(|(machine, all)| (all.len() as f64 / self.get_cost(machine, &cover), machine))
                .collect();
            let get_rank =
                |(score, machine): (f64, Machine)| (score, is_preferred(machine), machine);
            let best = scores.iter().copied().map(get_rank).max_by(|left, right| {
                left.partial_cmp(right).expect("a cost is positive, so a score is a number")
            });
            let (best_score, _, machine) = best.expect("each link ends at a server");
            cover.insert(machine);
            // Worker machines share no link, so those with the same score would follow one by one.
            if machine.get_store().is_none() {
                let equals = scores.iter().filter(|(score, _)| *score == best_score);
                cover.extend(equals.map(|row| row.1).filter(|other| other.get_store().is_none()));
            }
            links.retain(|&(source, target)| {
                !cover.contains(&source) && !cover.contains(&Machine::Server(target))
            });
        }
        cover
    }

    fn list_witnesses(&self, links: &[Link]) -> BTreeMap<Machine, BTreeSet<Witness<'_>>> {
        let mut witnesses = BTreeMap::<_, BTreeSet<_>>::new();
        for &(source, target) in links {
            let witness = match source {
                Machine::Agent(agent) => Witness::Rack(self.agents[&agent].rack),
                Machine::Server(_) | Machine::Clients => Witness::Machine(source),
            };
            witnesses.entry(Machine::Server(target)).or_default().insert(witness);
            witnesses.entry(source).or_default().insert(Witness::Machine(Machine::Server(target)));
        }
        witnesses
    }

    fn get_cost(&self, machine: Machine, cover: &BTreeSet<Machine>) -> f64 {
        (match machine {
            Machine::Server(store) if self.can_avoid_server(store, cover) => SERVER_COST,
            // Blaming it moves nothing, so that needs the word of most witnesses.
            Machine::Server(_) => {
                let racks: BTreeSet<_> = self.agents.values().map(|agent| agent.rack).collect();
                BUSY_MACHINE_COST * (self.servers.len() + racks.len()).max(3) / 2
            }
            Machine::Agent(agent) if !self.agents[&agent].has_workers => IDLE_MACHINE_COST,
            Machine::Agent(_) | Machine::Clients => BUSY_MACHINE_COST,
        }) as f64
    }
}

impl Machine {
    pub fn get_store(self) -> Option<StoreId> {
        if let Self::Server(store) = self { Some(store) } else { None }
    }
}

fn count_servers(machines: &BTreeSet<Machine>) -> usize {
    machines.iter().filter_map(|machine| machine.get_store()).count()
}
