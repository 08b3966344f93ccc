//! Reports the likely modelling errors that evaluation meets in reachable states, as doubts.
//!
//! A decision tree answers most steps without the evaluator. But each of its paths was evaluated once, and a
//! speculation that meets a new mistake records no path. So every mistake is met on a reachable state.

use std::collections::HashSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use fleetcheck_frontend::{Doubt, DoubtName};
use fleetcheck_tla::{SourceFile, Span, Specification, is_builtin_source};
use rustc_hash::FxHashSet;

use super::Evaluator;
use crate::fault::Fallible;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Mistake {
    /// A key of an `EXCEPT` is not in the domain.
    MissingKey(Span),
    /// An `UNCHANGED` lists a variable to which the action has assigned another value.
    ChangedVariable(Span, usize),
}

#[derive(Default)]
struct SharedMistakes {
    sources: Vec<SourceFile>,
    variables: Vec<String>,
    mistakes: Mutex<HashSet<Mistake>>,
    count: AtomicUsize,
}

/// The mistakes that all copies of an evaluator have met.
#[derive(Clone, Default)]
pub struct MistakeLog {
    shared: Arc<SharedMistakes>,
    /// A subset of the shared ones, which needs no lock.
    known: FxHashSet<Mistake>,
    /// Their number at the last [`Self::take_remarks`].
    reported_count: usize,
}

impl MistakeLog {
    pub fn new(specification: &Specification) -> Self {
        let shared = SharedMistakes {
            sources: specification.sources.clone(),
            variables: specification.variables.clone(),
            ..SharedMistakes::default()
        };
        Self {
            shared: shared.into(),
            ..Self::default()
        }
    }

    fn lock_mistakes(&self) -> MutexGuard<'_, HashSet<Mistake>> {
        self.shared
            .mistakes
            .lock()
            .expect("no holder of the lock panics")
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
                    self.shared.variables.get(variable)?
                ),
            ),
        };
        let source = &self.shared.sources[span.file as usize];
        let line = source.text[..span.start as usize].matches('\n').count() as u32 + 1;
        (!is_builtin_source(source))
            .then(|| Doubt::new(name, &source.name, line, message).encode_remark())
    }

    pub fn list_remarks(&self) -> Vec<String> {
        if self.shared.count.load(Relaxed) == 0 {
            return Vec::new();
        }
        Vec::from_iter(
            self.lock_mistakes()
                .iter()
                .filter_map(|&it| self.format_remark(it)),
        )
    }

    /// As [`Self::list_remarks`], but returns nothing unless there is a new one.
    pub fn take_remarks(&mut self) -> Vec<String> {
        let count = self.shared.count.load(Relaxed);
        match std::mem::replace(&mut self.reported_count, count) == count {
            true => Vec::new(),
            false => self.list_remarks(),
        }
    }
}

impl Evaluator {
    /// Ends a speculation with [`Fault::Stopped`](crate::fault::Fault::Stopped) if `mistake` is new.
    #[cold]
    pub(super) fn record_mistake(&mut self, mistake: Mistake) -> Fallible<()> {
        if self.mistakes.known.contains(&mistake) {
            return Ok(());
        }
        let mut mistakes = self.mistakes.lock_mistakes();
        if self.budget.is_some() && !mistakes.contains(&mistake) {
            drop(mistakes);
            return self.abandon_speculation();
        }
        mistakes.insert(mistake);
        self.mistakes.shared.count.store(mistakes.len(), Relaxed);
        drop(mistakes);
        self.mistakes.known.insert(mistake);
        Ok(())
    }
}
