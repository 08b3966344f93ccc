//! `import-histories.json.gz` holds logs of format 3 that use every import rule, each with the run that
//! the state machine of that format selected for each handle. Never regenerate it.

use std::collections::BTreeMap;

use redb::Durability;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::RunId;
use crate::log::{LogState, RunHandle, RunPhase};
use crate::store::{ENTRIES, LogCopy, Store, encode_row};

#[derive(Deserialize)]
struct ImportHistory {
    name: String,
    commands: Vec<Value>,
    selections: BTreeMap<String, Option<(RunId, RunPhase)>>,
}

#[test]
fn every_handle_selects_the_same_run_after_a_migration() {
    let fixture = flate2::read::GzDecoder::new(&include_bytes!("import-histories.json.gz")[..]);
    let histories: Vec<ImportHistory> = serde_json::from_reader(fixture).unwrap();
    assert!(!histories.is_empty());
    for history in histories {
        let directory = tempfile::tempdir().unwrap();
        let [old, new] =
            ["old", "new"].map(|name| Store::open(&directory.path().join(name), name).unwrap());
        old.write(Durability::Immediate, |transaction| {
            let mut entries = transaction.open_table(ENTRIES)?;
            for (index, command) in (0..).zip(&history.commands) {
                let entry = json!({"payload": {"Normal": {"Run": command}}});
                entries.insert(index, &*encode_row(&entry)?)?;
            }
            Ok(())
        })
        .unwrap();
        drop(old);
        let source = LogCopy::open(&directory.path().join("old"), directory.path()).unwrap();
        let commands = source.into_migration("").map(Result::unwrap).collect();
        let mut state = LogState::default();
        new.apply_commands(&mut state, commands).unwrap();
        for (text, expected) in history.selections {
            let handle = state
                .ids
                .resolve_handle(text.parse::<RunHandle>().unwrap())
                .unwrap();
            let run = new
                .find_run(&state, handle.id)
                .unwrap()
                .filter(|run| handle.matches(run));
            let actual = run.map(|run| (run.id, run.get_phase()));
            assert_eq!(actual, expected, "{text} in {}", history.name);
        }
    }
}
