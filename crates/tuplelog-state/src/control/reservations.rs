//! What workers occupy on an agent, and whether another one fits there.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::gang::{DeviceIndexes, Resources, WorkerShape};
use tuplelog_protocol::ids::{JobId, ProcessId};

use super::workers::LaunchSource;
use super::{Agent, ControlState, SlotKind};

/// What a worker or its standby has on one agent. One with the default shape has no such row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Reservation {
    pub shape: WorkerShape,
    pub devices: DeviceIndexes,
}

/// The slots and resources that are occupied on one agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The slots.
    pub slot_count: usize,
    /// The rest.
    pub resources: Resources,
}

impl Usage {
    /// Returns the sum of both.
    pub fn add_usage(self, other: Self) -> Self {
        Self {
            slot_count: self.slot_count + other.slot_count,
            resources: self.resources.saturating_add(other.resources),
        }
    }

    /// Returns the usage with one machine of a worker with `shape`.
    pub fn add_worker(self, shape: &WorkerShape) -> Self {
        self.add_usage(Self {
            slot_count: shape.slots_per_machine as usize,
            resources: shape.resources,
        })
    }

    /// Reverses [`Self::add_worker`].
    pub fn remove_worker(self, shape: &WorkerShape) -> Self {
        Self {
            slot_count: self.slot_count - shape.slots_per_machine as usize,
            resources: self.resources.saturating_sub(shape.resources),
        }
    }
}

impl Agent {
    /// Returns what its processes and standbys occupy.
    pub fn measure_usage(&self) -> Usage {
        let slot_count = self.processes.len() + self.standbys.len() - self.reservations.len();
        let usage = Usage { slot_count, ..Usage::default() };
        self.reservations.values().fold(usage, |usage, row| usage.add_worker(&row.shape))
    }

    /// Returns the kind of the last slot that one machine of `shape` would fill beside `usage`, if it fits.
    pub fn find_slot_kind(&self, usage: Usage, shape: &WorkerShape) -> Option<SlotKind> {
        let free_resources = self.descriptor.resources.saturating_sub(usage.resources);
        self.get_slot_kind(usage.add_worker(shape).slot_count - 1)
            .filter(|_| free_resources.contains(shape.resources))
    }

    /// Returns whether it can take one machine of a further worker with `shape`.
    pub fn can_take(&self, shape: &WorkerShape) -> bool {
        self.find_slot_kind(self.measure_usage(), shape).is_some()
    }

    /// Returns whether it could do that while it is up and idle.
    pub fn has_capacity_for(&self, shape: &WorkerShape) -> bool {
        let descriptor = &self.descriptor;
        descriptor.slot_count.saturating_add(descriptor.spare_slot_count) >= shape.slots_per_machine
            && descriptor.resources.contains(shape.resources)
    }

    /// Returns whether it has a machine of the gang `id`.
    pub fn has_gang(&self, id: ProcessId) -> bool {
        self.reservations.get(&id).is_some_and(|row| row.shape.is_gang())
    }

    /// Iterates over the assigned processes that have another shape than the default.
    pub fn iter_shapes(&self) -> impl Iterator<Item = (ProcessId, WorkerShape)> {
        let shapes = self.reservations.iter().map(|(&id, row)| (id, row.shape));
        shapes.filter(|(id, _)| self.processes.contains_key(id))
    }

    /// Iterates over the assigned processes that are no gangs, and so run on this machine alone.
    pub fn local_processes(&self) -> impl Iterator<Item = ProcessId> {
        self.processes().filter(|&id| !self.has_gang(id))
    }

    /// Returns the reservation that the worker `id` has here, or else one of the lowest free devices.
    pub(super) fn choose_reservation(
        &self,
        id: ProcessId,
        shape: WorkerShape,
    ) -> Option<Reservation> {
        let choose_indexes = |count: u32, select: fn(&DeviceIndexes) -> &Vec<u32>| {
            let rows = self.reservations.values();
            let used = BTreeSet::from_iter(rows.flat_map(|row| select(&row.devices)));
            (0..).filter(|index| !used.contains(index)).take(count as usize).collect()
        };
        let build_reservation = || {
            let cores = choose_indexes(shape.resources.core_count, |devices| &devices.cores);
            let gpus = choose_indexes(shape.resources.gpu_count, |devices| &devices.gpus);
            Reservation { shape, devices: DeviceIndexes { cores, gpus } }
        };
        (shape != WorkerShape::default())
            .then(|| self.reservations.get(&id).cloned().unwrap_or_else(build_reservation))
    }

    pub(super) fn get_devices(&self, id: ProcessId) -> DeviceIndexes {
        self.reservations.get(&id).map(|row| row.devices.clone()).unwrap_or_default()
    }
}

impl ControlState {
    /// Returns what the worker `id` declares, or the default for any other process.
    pub fn get_shape(&self, id: ProcessId) -> WorkerShape {
        let Some(worker) = self.tables.workers.get(&id) else { return WorkerShape::default() };
        match worker.launch {
            LaunchSource::Group { group_index, .. } => {
                self.tables.jobs.records[&worker.job].groups[group_index].shape
            }
            LaunchSource::Spawned { shape, .. } => shape,
        }
    }

    /// Returns the shape of the first group of gangs in `job`.
    pub fn find_gang_shape(&self, job: JobId) -> Option<WorkerShape> {
        let mut shapes = self.tables.jobs.records[&job].groups.iter().map(|group| group.shape);
        shapes.find(WorkerShape::is_gang)
    }

    /// Says what the worker `id` needs and how many agents have that, unless it needs only one slot. It may use
    /// the slots up to `last_kind`.
    pub fn describe_shortage(&self, id: ProcessId, last_kind: SlotKind) -> Option<String> {
        let shape = Some(self.get_shape(id)).filter(|shape| *shape != WorkerShape::default())?;
        let count_agents = |measure_usage: &dyn Fn(&Agent) -> Usage| {
            let agents = self.agents().values();
            let kinds = agents.filter_map(|row| row.find_slot_kind(measure_usage(row), &shape));
            kinds.filter(|kind| *kind <= last_kind).count()
        };
        let large_count = count_agents(&|_| Usage::default());
        let free_count = count_agents(&|agent| match agent.processes.contains_key(&id) {
            true => agent.measure_usage().remove_worker(&shape),
            false => agent.measure_usage(),
        });
        let name = &self.tables.logs[&id].name;
        Some(match large_count < shape.machine_count as usize {
            true => format!(
                "{name} needs {shape}, and the number of usable agents of that size is \
                 {large_count}; add agents, or change the group"
            ),
            false => format!(
                "{name} needs {shape}, and the number of agents with that much free is {free_count}"
            ),
        })
    }

    pub(super) fn assert_reservations_are_consistent(&self, agent: &Agent) {
        let workers = BTreeSet::from_iter(agent.processes().chain(agent.standbys()));
        let shapes = workers.into_iter().map(|id| (id, self.get_shape(id)));
        let expected = shapes.filter(|(_, shape)| *shape != WorkerShape::default());
        assert!(agent.reservations.iter().map(|(&id, row)| (id, row.shape)).eq(expected));
        let (mut cores, mut gpus) = (BTreeSet::new(), BTreeSet::new());
        for (id, Reservation { shape, devices }) in &agent.reservations {
            assert_eq!(devices.cores.len(), shape.resources.core_count as usize, "worker {id}");
            assert_eq!(devices.gpus.len(), shape.resources.gpu_count as usize, "worker {id}");
            assert!(devices.cores.iter().all(|index| cores.insert(index)), "worker {id}");
            assert!(devices.gpus.iter().all(|index| gpus.insert(index)), "worker {id}");
        }
    }
}
