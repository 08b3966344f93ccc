//! Reports the likely modelling errors that evaluation meets in reachable states, as doubts.
//!
//! A decision tree answers most steps without the evaluator. But each of its paths was evaluated once, and a
//! speculation that meets a new mistake records no path. So every mistake is met on a reachable state.

use std::sync::{Arc, Mutex, MutexGuard};

use fleetcheck_frontend::{Doubt, DoubtName};
use fleetcheck_tla::{
    Insertion, SourceFile, Span, Specification, find_line_number, is_builtin_source,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Evaluator;
use crate::fault::Fallible;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Mistake {
    /// A key of an `EXCEPT` is not in the domain.
    MissingKey(Span),
    /// An `UNCHANGED` lists a variable to which the action has assigned another value.
    ChangedVariable(Span, usize),
}

#[derive(Clone, Default)]
pub struct MistakeLog {
    sources: Arc<[SourceFile]>,
    insertions: Arc<[Insertion]>,
    variables: Arc<[String]>,
    /// Those that this copy of the evaluator has met.
    own: FxHashSet<Mistake>,
    /// Their number at the last [`Self::take_remarks`].
    reported_count: usize,
    /// Those of all copies since [`Self::unshare_mistakes`], each with whether a needed evaluation has met it.
    shared: Arc<Mutex<FxHashMap<Mistake, bool>>>,
    /// A flat search would skip the current evaluation.
    pub is_unneeded: bool,
}

impl MistakeLog {
    pub fn new(specification: &Specification) -> Self {
        Self {
            sources: specification.sources[..].into(),
            insertions: specification.insertions[..].into(),
            variables: specification.variables[..].into(),
            ..Self::default()
        }
    }

    pub fn count_mistakes(&self) -> usize {
        self.own.len()
    }

    /// Forgets the mistakes of the other copies.
    pub fn unshare_mistakes(&mut self) {
        self.shared = Arc::new(Mutex::new(self.own.iter().map(|&it| (it, true)).collect()));
    }

    fn lock_shared(&self) -> MutexGuard<'_, FxHashMap<Mistake, bool>> {
        self.shared.lock().expect("no holder of the lock panics")
    }

    fn format_remark(&self, mistake: Mistake) -> Option<String> {
        let (name, span, message) = match mistake {
            Mistake::MissingKey(span) => (
                DoubtName::MissingKey,
                span,
                "this EXCEPT changes nothing in a reachable state, because its key is not in the domain".to_owned(),
            ),
            Mistake::ChangedVariable(span, variable) => (
                DoubtName::UnchangedConflict,
                span,
                format!(
                    "this UNCHANGED excludes a step from a reachable state, because the action has changed `{}`",
                    self.variables.get(variable)?
                ),
            ),
        };
        let source = &self.sources[span.file as usize];
        let line = find_line_number(&source.text, &self.insertions, span);
        (!is_builtin_source(source))
            .then(|| Doubt::new(name, &source.name, line, message).encode_remark())
    }

    pub fn list_shared_remarks(&self) -> Vec<(String, bool)> {
        (self.lock_shared().iter())
            .filter_map(|(&it, &is_needed)| Some((self.format_remark(it)?, is_needed)))
            .collect()
    }

    /// Lists the mistakes of this copy, if one of them is new.
    pub fn take_remarks(&mut self) -> Vec<String> {
        match std::mem::replace(&mut self.reported_count, self.own.len()) == self.own.len() {
            true => Vec::new(),
            false => Vec::from_iter(self.own.iter().filter_map(|&it| self.format_remark(it))),
        }
    }
}

impl Evaluator {
    /// Ends a speculation with [`Fault::Stopped`](crate::fault::Fault::Stopped) if `mistake` is new.
    #[cold]
    pub(super) fn record_mistake(&mut self, mistake: Mistake) -> Fallible<()> {
        if self.mistakes.own.contains(&mistake) {
            return Ok(());
        }
        self.abandon_speculation()?;
        self.mistakes.own.insert(mistake);
        // What a walk meets can depend on timing, so only its own caller learns of it.
        if self.budget.is_none() {
            *self.mistakes.lock_shared().entry(mistake).or_default() |= !self.mistakes.is_unneeded;
        }
        Ok(())
    }
}
