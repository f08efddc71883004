//! The options of a local cluster, which its directory remembers.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tuplelog_protocol::cluster::ClusterSettings;

use crate::cluster::{read_json, write_json};
use crate::cores::CoreAssignment;
use crate::error::LocalError;

const OPTIONS_FILE: &str = "options.json";
/// The most nodes of each role.
pub(crate) const MAX_NODE_COUNT: u32 = 1024;

/// The size and settings of a local cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalOptions {
    /// The number of servers, named `server-0`, `server-1` and so on.
    pub server_count: u32,
    /// The number of agents, named `agent-0`, `agent-1` and so on.
    pub agent_count: u32,
    /// Node `i` of each role is in `rack-(i % rack_count)`. `None` is one rack per server.
    pub rack_count: Option<u32>,
    /// The number of processes that each agent takes when jobs start.
    pub slot_count: u32,
    /// The number of further processes that each agent takes from lost agents.
    pub spare_slot_count: u32,
    /// The settings of a new cluster. `None` is the default for `server_count` servers.
    pub settings: Option<ClusterSettings>,
    /// Further arguments of `tuplelog server`. They override the generated ones.
    pub server_arguments: Vec<String>,
    /// Further environment variables of the agents, which their workers inherit.
    #[serde(default)]
    pub agent_environment: Vec<(String, String)>,
    /// The cores that the nodes run on.
    #[serde(default)]
    pub core_assignment: CoreAssignment,
}

impl Default for LocalOptions {
    fn default() -> Self {
        Self {
            server_count: 3,
            agent_count: 0,
            rack_count: None,
            slot_count: 1024,
            spare_slot_count: 1,
            settings: None,
            server_arguments: Vec::new(),
            agent_environment: Vec::new(),
            core_assignment: CoreAssignment::default(),
        }
    }
}

impl LocalOptions {
    /// Returns the options of the last start in `directory`, if there was one.
    pub fn load(directory: &Path) -> Result<Option<Self>, LocalError> {
        read_json(&directory.join(OPTIONS_FILE))
    }

    /// Makes these the options of the next start in `directory`.
    pub fn save(&self, directory: &Path) -> Result<(), LocalError> {
        write_json(directory, OPTIONS_FILE, self)
    }

    pub(crate) fn get_settings(&self) -> ClusterSettings {
        self.settings.clone().unwrap_or_else(|| ClusterSettings::new(self.server_count))
    }

    /// Returns these options with the settings of the cluster, which its first start fixes.
    pub(crate) fn resolve_settings(&self, previous: Option<Self>) -> Result<Self, LocalError> {
        let settings = previous.as_ref().unwrap_or(self).get_settings();
        if self.settings.as_ref().is_some_and(|requested| *requested != settings) {
            return Err(LocalError::InvalidOptions(format!(
                "the cluster was created with {settings:?}; other settings need a new directory"
            )));
        }
        Ok(Self { settings: Some(settings), ..self.clone() })
    }

    pub(crate) fn validate(&self) -> Result<(), LocalError> {
        let counts = [
            ("server", self.server_count, 1),
            ("agent", self.agent_count, 0),
            ("rack", self.rack_count.unwrap_or(1), 1),
        ];
        for (subject, count, minimum) in counts {
            if !(minimum..=MAX_NODE_COUNT).contains(&count) {
                return Err(LocalError::InvalidOptions(format!(
                    "the {subject} count is {count}; it must be {minimum} to {MAX_NODE_COUNT}"
                )));
            }
        }
        Ok(())
    }
}
