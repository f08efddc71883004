//! The decision: the cheapest machines whose avoidance leaves no bad link in use.
//!
//! It is a vertex cover, chosen greedily by the number of observers and then by cost. Each bad link of a
//! worker machine is an observer of its fault. For a server, each other server and each rack is one,
//! because the machines of a rack share a switch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use tuplelog_protocol::ids::{AgentId, StoreId};

use super::links::LinkFault;
use super::silence::is_widespread;

/// What avoiding a machine costs, in increasing order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cost {
    Nothing,
    Leaderships,
    Recoveries,
}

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
    /// For each server, the members of each of its shards.
    pub shards: BTreeMap<StoreId, Vec<Vec<StoreId>>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Observer<'a> {
    Machine(Machine),
    Rack(&'a str),
}

/// Returns the machines to blame for `bad_links`. Of two equal ones, it takes that with the greater preference.
pub(super) fn choose_cover<P: Ord>(
    topology: &Topology<'_>,
    bad_links: &BTreeMap<Link, LinkFault>,
    get_preference: impl Fn(Machine) -> P,
) -> BTreeSet<Machine> {
    // Blaming the only worker machine moves nothing, so its delays must not hide a server that it cannot reach.
    let hides_worse_fault = |source: Machine, fault: LinkFault| {
        let mut own_links = bad_links.range((source, StoreId(0))..=(source, StoreId(u64::MAX)));
        topology.agents.len() == 1
            && matches!((source, fault), (Machine::Agent(_), LinkFault::Slow))
            && own_links.any(|(_, fault)| *fault == LinkFault::Unreachable)
    };
    // If most worker machines look bad, the servers that they name may still explain it. If most servers
    // do too, load has made the links slow, and only those that are unreachable count.
    let attempts =
        [LinkFault::Slow, LinkFault::IsolatedWorker].map(|fault| [(fault, false), (fault, true)]);
    let mut covers = attempts.into_iter().flatten().map(|(min_fault, is_limited_to_servers)| {
        let links = (bad_links.iter())
            .filter(|&(link, &fault)| fault >= min_fault && !hides_worse_fault(link.0, fault))
            .map(|(link, _)| *link);
        topology.cover_links(links.collect(), is_limited_to_servers, &get_preference)
    });
    covers.find(|cover| !topology.includes_most_machines(cover)).unwrap_or_default()
}

impl Topology<'_> {
    /// Returns whether the shards of `store` can be led by others, while `avoided` lead none.
    pub fn can_avoid_server(&self, store: StoreId, avoided: &BTreeSet<Machine>) -> bool {
        let is_successor = |other: &StoreId| {
            *other != store
                && self.servers.contains(other)
                && !avoided.contains(&Machine::Server(*other))
        };
        let mut own_shards = self.shards.get(&store).into_iter().flatten();
        self.servers.contains(&store)
            && !is_widespread(count_servers(avoided) + 1, self.servers.len())
            && own_shards.all(|members| members.iter().any(is_successor))
    }

    /// Faults hit a few machines or racks. More busy machines than there are racks, in most racks, are load.
    fn includes_most_machines(&self, cover: &BTreeSet<Machine>) -> bool {
        let agents = self.agents.iter().filter(|(id, _)| cover.contains(&Machine::Agent(**id)));
        let busy_racks: Vec<_> = (agents.clone().filter(|(_, agent)| agent.has_workers))
            .map(|(_, agent)| agent.rack)
            .collect();
        let rack_count = self.count_racks();
        is_widespread(agents.count(), self.agents.len())
            || is_widespread(count_servers(cover), self.servers.len())
            || busy_racks.len() > rack_count
                && is_widespread(BTreeSet::from_iter(busy_racks).len(), rack_count)
    }

    fn count_racks(&self) -> usize {
        BTreeSet::from_iter(self.agents.values().map(|agent| agent.rack)).len()
    }

    /// No rank rises as the cover grows. So a machine is ranked again only when it is first in the queue,
    /// and the cost stays near that of one pass over the links.
    fn cover_links<P: Ord>(
        &self,
        links: Vec<Link>,
        is_limited_to_servers: bool,
        get_preference: impl Fn(Machine) -> P,
    ) -> BTreeSet<Machine> {
        let mut neighbors = BTreeMap::<_, Vec<_>>::new();
        for &(source, target) in &links {
            neighbors.entry(Machine::Server(target)).or_default().push(source);
            neighbors.entry(source).or_default().push(Machine::Server(target));
        }
        let (mut cover, rack_count) = (BTreeSet::new(), self.count_racks());
        let rank_machine = |machine, cover: &BTreeSet<Machine>| {
            let others = neighbors[&machine].iter().filter(|other| !cover.contains(other));
            let count = BTreeSet::from_iter(others.map(|&other| self.get_observer(other))).len();
            (count > 0).then(|| {
                let rank = self.rank_machine(machine, count, rack_count, cover);
                (rank, get_preference(machine), machine)
            })
        };
        let candidates = (neighbors.keys())
            .filter(|machine| machine.get_store().is_some() || !is_limited_to_servers);
        let mut queue =
            BinaryHeap::from_iter(candidates.filter_map(|&own| rank_machine(own, &cover)));
        while let Some((.., machine)) = queue.pop() {
            match rank_machine(machine, &cover) {
                Some(entry) if queue.peek().is_some_and(|next| entry < *next) => queue.push(entry),
                Some(_) => _ = cover.insert(machine),
                None => {}
            }
        }
        // A server that was chosen later may explain every link of an idle machine that cost nothing.
        let unexplained_links =
            links.iter().filter(|(_, store)| !cover.contains(&Machine::Server(*store)));
        let sources = BTreeSet::from_iter(unexplained_links.map(|(source, _)| *source));
        cover.retain(|machine| machine.get_store().is_some() || sources.contains(machine));
        cover
    }

    fn get_observer(&self, machine: Machine) -> Observer<'_> {
        match machine {
            Machine::Agent(agent) => Observer::Rack(self.agents[&agent].rack),
            Machine::Server(_) | Machine::Clients => Observer::Machine(machine),
        }
    }

    /// Blaming a server that the shards need moves nothing, so it ranks last unless most observers agree.
    fn rank_machine(
        &self,
        machine: Machine,
        observer_count: usize,
        rack_count: usize,
        cover: &BTreeSet<Machine>,
    ) -> (bool, usize, Reverse<Cost>) {
        let is_useful = machine.get_store().is_none_or(|store| {
            self.can_avoid_server(store, cover)
                || is_widespread(observer_count, self.servers.len().saturating_sub(1) + rack_count)
        });
        let cost = match machine {
            Machine::Agent(agent) if !self.agents[&agent].has_workers => Cost::Nothing,
            Machine::Server(_) => Cost::Leaderships,
            Machine::Agent(_) | Machine::Clients => Cost::Recoveries,
        };
        (is_useful, observer_count, Reverse(cost))
    }
}

impl Machine {
    pub fn get_store(self) -> Option<StoreId> {
        if let Self::Server(store) = self { Some(store) } else { None }
    }
}

/// Servers come first in the order of machines.
fn count_servers(machines: &BTreeSet<Machine>) -> usize {
    machines.iter().map_while(|machine| machine.get_store()).count()
}
