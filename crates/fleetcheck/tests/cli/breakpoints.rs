//! Holds the searches of a sandbox at a named step; see `crates/engine/src/breakpoint.rs`.

use std::collections::BTreeMap;

use crate::support::{Sandbox, wait_until};

impl Sandbox {
    /// Holds each member at the first step `name` from `min_level` on, and releases the members that
    /// wait at another breakpoint.
    pub fn set_breakpoint(&self, name: &str, min_level: u32) {
        self.write_file("next-breakpoint", format!("{name} {min_level}"));
        std::fs::rename(
            self.get_path("next-breakpoint"),
            self.get_path("breakpoint"),
        )
        .unwrap();
    }

    /// Releases the members.
    pub fn remove_breakpoint(&self) {
        std::fs::remove_file(self.get_path("breakpoint")).unwrap();
    }

    /// Keeps the timer `name` from expiring: `deadline`, or `early-report`, after which a walk is announced before it is shrunk.
    pub fn hold_timer(&self, name: &str) {
        self.write_file(&format!("held-{name}"), "");
    }

    pub fn release_timer(&self, name: &str) {
        std::fs::remove_file(self.get_path(&format!("held-{name}"))).unwrap();
    }

    /// Waits until `process_count` processes are held at the breakpoint, and returns the level of each
    /// by its process id. Fails if `has_ended` holds first.
    #[track_caller]
    pub fn wait_for_hits(
        &self,
        process_count: usize,
        mut has_ended: impl FnMut() -> bool,
    ) -> BTreeMap<u32, u32> {
        let breakpoint = self.read_file("breakpoint");
        let (name, min_level) = breakpoint.split_once(' ').unwrap();
        let min_level: u32 = min_level.parse().unwrap();
        let read_hit = |entry: std::fs::DirEntry| {
            let process_id = entry
                .file_name()
                .to_str()?
                .strip_prefix("hit-")?
                .parse()
                .ok()?;
            let text = std::fs::read_to_string(entry.path()).ok()?;
            let level = text
                .strip_prefix(name)?
                .strip_suffix('\n')?
                .trim()
                .parse()
                .ok()?;
            (level >= min_level).then_some((process_id, level))
        };
        let mut hits = BTreeMap::new();
        wait_until(|| {
            assert!(!has_ended(), "the run ended before {breakpoint:?}");
            let entries = std::fs::read_dir(self.get_path("")).unwrap().flatten();
            hits = entries.filter_map(read_hit).collect();
            hits.len() >= process_count
        });
        hits
    }
}
