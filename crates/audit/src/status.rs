//! The output of `cluster status --json`, from which faults select their victims and their time.

use std::time::Duration;

use serde_json::Value;

use crate::history::RunId;

/// Every field is absent if no leader answered.
pub struct Status(pub Value);

impl Status {
    pub fn is_leader(&self, node: usize) -> bool {
        self.0["leader"]["node_id"] == node
    }

    pub fn get_active_run(&self) -> Option<RunId> {
        self.0["queue"][0]["id"].as_u64()
    }

    /// Returns the step of the active run's search, such as `exploring` or `liveness`.
    pub fn get_search_phase(&self) -> Option<&str> {
        let phase = self.get_live_run()?["progress"]["phase"].as_str();
        phase.filter(|phase| !phase.is_empty())
    }

    /// Makes a run that is in `phase` the active run, if there is one. By default that is the widest run.
    pub fn select_run_in_phase(mut self, phase: &str) -> Self {
        let mut runs = self.0["live"]["runs"].as_array().into_iter().flatten();
        if let Some(run) = runs.find(|run| run["progress"]["phase"] == phase).cloned() {
            let workers = self.0["live"]["workers"].as_array_mut();
            let is_member = |worker: &Value| {
                (worker["runs"].as_array()).is_some_and(|ids| ids.contains(&run["run"]))
            };
            workers
                .into_iter()
                .for_each(|workers| workers.retain(is_member));
            self.0["live"]["run"] = run;
        }
        self
    }

    pub fn get_run_age(&self) -> Option<Duration> {
        parse_duration(&self.get_live_run()?["elapsed"])
    }

    pub fn get_owned_state_count(&self, address: &str) -> Option<u64> {
        self.find_worker(address)?["metrics"]["owned_state_count"].as_u64()
    }

    pub fn find_worker(&self, address: &str) -> Option<&Value> {
        let mut workers = self.0["live"]["workers"].as_array()?.iter();
        workers.find(|worker| worker["address"] == address)
    }

    /// Returns whether `node` is a caught-up voter that the leader heard within `max_silence`.
    pub fn is_recovered(&self, node: usize, max_silence: Duration) -> bool {
        let mut members = self.0["members"].as_array().into_iter().flatten();
        members
            .find(|member| member["node_id"] == node)
            .is_some_and(|member| {
                ["is_up", "is_caught_up", "is_voter"]
                    .iter()
                    .all(|&field| member[field] == true)
                    && parse_duration(&member["silence"])
                        .is_some_and(|silence| silence < max_silence)
            })
    }

    fn get_live_run(&self) -> Option<&Value> {
        Some(&self.0["live"]["run"]).filter(|run| run["is_active"] == true)
    }
}

fn parse_duration(value: &Value) -> Option<Duration> {
    serde_json::from_value(value.clone()).ok()
}
