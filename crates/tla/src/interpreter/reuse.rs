//! Skips the evaluations of calls and of a quantifier's body whose outcome is known from what an earlier one has read.
//! Only a sequential search does this. See `journal/design/evaluation-reuse.md` for the soundness argument.

#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::binders::visit_quantifier_bindings;
use super::environment::{Frame, Referent, Scope, StateView, find_local};
use super::evaluator::Environment;
use crate::rewrite::list_free_locals;
use crate::{
    Binder, Bound, Expr, ExprKind, LocalId, Pattern, Result, Specification, Value, VariableId,
};

/// Only an evaluation of this many steps is cached. Tests cache all.
const MIN_CACHED_STEP_COUNT: u64 = if cfg!(test) { 0 } else { 256 };
/// The cache is emptied when its entries have more locals, elements and reads than this.
const MAX_VALUE_COUNT: usize = 1 << 20;

/// Variables can share a bit, which then stands for all of them.
pub type VariableMask = u128;

pub fn get_variable_bit(variable: VariableId) -> VariableMask {
    1 << (variable % VariableMask::BITS as usize)
}

/// Faults that tests plant in their own thread, to show that they would find them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PlantedFault {
    /// A binding is skipped although the body has read the previous one.
    IgnoredBindingRead,
    /// A binding is skipped although the previous one had a solution, or accessed a register.
    IgnoredBindingEffect,
    /// An entry matches whatever the sets are, or the next state is.
    UncomparedSets,
    UncomparedNextState,
    /// A key omits the free locals.
    MissingLocals,
    /// The variables of a matching entry do not count as read by the enclosing site.
    LostReads,
    /// An evaluation that has accessed a register is cached.
    CachedEffect,
    /// An evaluation that has read the state which an action is constructing is cached.
    CachedPartialRead,
    /// A search ends without the deferred checks of its last steps.
    UncheckedLastSteps,
}

impl PlantedFault {
    #[inline]
    pub fn is_planted(self) -> bool {
        cfg_select! {
            test => tests::PLANTED_FAULT.get() == Some(self),
            _ => false,
        }
    }
}

/// Like [`visit_quantifier_bindings`]. With a [`ResultCache`], it skips the other elements of a bound once `test`
/// has failed without reading that bound. So `test` must record each of its effects in the evaluator.
pub fn search_bindings(
    bounds: &[Bound],
    sets: &[Arc<[Value]>],
    environment: Environment,
    test: &mut dyn FnMut(Environment) -> Result<bool>,
) -> Result<bool> {
    let evaluator = environment.evaluator;
    let (Some((bound, other_bounds)), Some(_)) =
        (bounds.split_last(), &evaluator.interpreter.result_cache)
    else {
        return visit_quantifier_bindings(bounds, sets, environment, test);
    };
    if sets.iter().any(|it| it.is_empty()) {
        return Ok(false);
    }
    let (other_sets, set) = sets.split_at(other_bounds.len());
    for element in set[0].iter() {
        let (locals, values) = bound.pattern.match_value(element, bound.set.span)?;
        let frame = Frame::bind_values(environment.scope, locals, values);
        let effect_count = evaluator.effect_count.get();
        if search_bindings(
            other_bounds,
            other_sets,
            environment.with_frame(&frame),
            test,
        )? {
            return Ok(true);
        }
        // A later element may not match a tuple pattern, which is an error.
        if matches!(bound.pattern, Pattern::Name(_))
            && (!frame.is_read() || PlantedFault::IgnoredBindingRead.is_planted())
            && (evaluator.effect_count.get() == effect_count
                || PlantedFault::IgnoredBindingEffect.is_planted())
        {
            #[cfg(test)]
            tests::SKIP_COUNT.with(|it| it.update(|count| count + u64::from(set[0].len() > 1)));
            break;
        }
    }
    Ok(false)
}

/// A part of a definition whose value may be cached.
#[derive(Clone, Copy)]
pub enum Site<'a> {
    Call(&'a Expr),
    /// The bounds with the values of their sets, and the body.
    Quantifier(&'a [Bound], &'a [Arc<[Value]>], &'a Expr),
}

#[derive(PartialEq, Eq, Hash)]
struct Key {
    address: usize,
    /// The values of the site's free locals.
    locals: Vec<Value>,
    is_next_partial: bool,
}

/// The last evaluation with a key.
struct Entry {
    sets: Vec<Arc<[Value]>>,
    /// Each variable that it has read, with its current and next value.
    reads: Vec<(VariableId, [Option<Value>; 2])>,
    read_variables: VariableMask,
    result: Value,
}

#[derive(Default)]
struct Entries {
    entries: FxHashMap<Key, Entry>,
    value_count: usize,
}

/// The results of calls and quantifiers in earlier states.
pub struct ResultCache {
    /// By the address of each site in the interpreter's specification, its free locals once it has been expensive.
    sites: FxHashMap<usize, OnceLock<Vec<LocalId>>>,
    entries: Mutex<Entries>,
}

impl<'a> Site<'a> {
    fn get_address(self) -> usize {
        match self {
            Self::Call(call) => std::ptr::from_ref(call).addr(),
            // No call lies within a pattern.
            Self::Quantifier(bounds, ..) => std::ptr::from_ref(&bounds[0].pattern).addr(),
        }
    }

    fn get_sets(self) -> &'a [Arc<[Value]>] {
        match self {
            Self::Call(_) => &[],
            Self::Quantifier(_, sets, _) => sets,
        }
    }

    fn list_free_locals(self) -> Vec<LocalId> {
        let (bounds, body) = match self {
            Self::Call(call) => (&[][..], call),
            Self::Quantifier(bounds, _, body) => (bounds, body),
        };
        let mut locals = list_free_locals(body);
        locals.retain(|local| {
            !bounds
                .iter()
                .any(|it| it.pattern.get_locals().contains(local))
        });
        locals
    }
}

/// Returns the value of `local`, if it has one without an evaluation.
fn find_value(scope: Scope, local: LocalId) -> Option<Value> {
    let (mut scope, mut local) = (scope, local);
    loop {
        let operator = match find_local(scope, local) {
            Referent::Value(value) => return Some(value.clone()),
            Referent::Operator(it) if it.is_recursive || !it.parameters.is_empty() => return None,
            Referent::Operator(operator) => operator,
        };
        match &operator.body.kind {
            ExprKind::Constant(value) => return Some(value.clone()),
            ExprKind::Local(inner, arguments) if arguments.is_empty() => {
                (scope, local) = (operator.scope, *inner)
            }
            _ => return None,
        }
    }
}

impl Entry {
    fn count_values(&self) -> usize {
        let result_items = match &self.result {
            Value::Set(elements) => Some(&**elements),
            result => result.get_function_values(),
        };
        let lists = self.sets.iter().map(|it| &**it).chain(result_items);
        1 + self.reads.len() + lists.map(<[_]>::len).sum::<usize>()
    }

    fn is_valid(&self, sets: &[Arc<[Value]>], [current, next]: [StateView; 2]) -> bool {
        (self.sets == sets || PlantedFault::UncomparedSets.is_planted())
            && self
                .reads
                .iter()
                .all(|(variable, [old_current, old_next])| {
                    old_current.as_ref() == current.get_variable(*variable)
                        && (old_next.as_ref() == next.get_variable(*variable)
                            || PlantedFault::UncomparedNextState.is_planted())
                })
    }
}

impl Entries {
    fn insert_entry(&mut self, key: Key, entry: Entry) {
        if self.value_count > MAX_VALUE_COUNT {
            *self = Self::default();
        }
        let local_count = key.locals.len();
        self.value_count += local_count + entry.count_values();
        if let Some(replaced) = self.entries.insert(key, entry) {
            self.value_count -= local_count + replaced.count_values();
        }
    }
}

/// Returns the result of `compute`, which evaluates `site`.
#[inline]
pub fn reuse_result(
    site: Site,
    environment: Environment,
    compute: impl FnOnce() -> Result<Value>,
) -> Result<Value> {
    match &environment.evaluator.interpreter.result_cache {
        Some(cache) => cache.get_or_compute(site, environment, compute),
        None => compute(),
    }
}

impl ResultCache {
    pub fn new(specification: &Specification) -> Self {
        let mut sites = FxHashMap::default();
        let mut pending = Vec::from_iter(specification.definitions.iter().map(|it| &it.body));
        while let Some(node) = pending.pop() {
            node.visit_children(|child| pending.push(child));
            let site = match &node.kind {
                ExprKind::Call(..) => Site::Call(node),
                ExprKind::Binder(Binder::Forall | Binder::Exists, bounds, body) => {
                    Site::Quantifier(bounds, &[], body)
                }
                _ => continue,
            };
            sites.insert(site.get_address(), OnceLock::new());
        }
        Self {
            sites,
            entries: Mutex::default(),
        }
    }

    #[inline(never)]
    fn get_or_compute(
        &self,
        site: Site,
        environment: Environment,
        compute: impl FnOnce() -> Result<Value>,
    ) -> Result<Value> {
        let (evaluator, context) = (environment.evaluator, environment.context);
        let is_cacheable = matches!(context.current, StateView::Complete(_))
            && !context.is_primed()
            && !context.is_existential;
        let Some(free_locals) = self.sites.get(&site.get_address()).filter(|_| is_cacheable) else {
            return compute();
        };
        let min_step_count = evaluator.step_count.get() + MIN_CACHED_STEP_COUNT;
        let Some(free_locals) = free_locals.get() else {
            let result = compute();
            if evaluator.step_count.get() >= min_step_count {
                free_locals.get_or_init(|| site.list_free_locals());
            }
            return result;
        };
        let locals = (free_locals.iter())
            .filter(|_| !PlantedFault::MissingLocals.is_planted())
            .map(|&local| find_value(environment.scope, local));
        let Some(locals) = locals.collect() else {
            return compute();
        };
        let key = Key {
            address: site.get_address(),
            locals,
            is_next_partial: matches!(context.next, StateView::Partial(_)),
        };
        // An evaluation that reads a partial state is not cached.
        let states = [
            context.current,
            if key.is_next_partial {
                StateView::Absent
            } else {
                context.next
            },
        ];
        let outer_reads = evaluator.read_variables.get();
        if let Some(entry) = self.entries.lock().entries.get(&key)
            && entry.is_valid(site.get_sets(), states)
        {
            #[cfg(test)]
            tests::HIT_COUNTS.with(|it| {
                it[usize::from(matches!(site, Site::Call(_)))].update(|count| count + 1)
            });
            if !PlantedFault::LostReads.is_planted() {
                (evaluator.read_variables).set(outer_reads | entry.read_variables);
            }
            return Ok(entry.result.clone());
        }
        let (effect_count, partial_read_count) = (
            evaluator.effect_count.get(),
            evaluator.partial_read_count.get(),
        );
        evaluator.read_variables.set(0);
        let result = compute();
        let read_variables = evaluator.read_variables.get();
        evaluator.read_variables.set(outer_reads | read_variables);
        let has_effect = evaluator.effect_count.get() != effect_count
            && !PlantedFault::CachedEffect.is_planted();
        let has_partial_read = key.is_next_partial
            && evaluator.partial_read_count.get() != partial_read_count
            && !PlantedFault::CachedPartialRead.is_planted();
        if let Ok(result) = &result
            && evaluator.step_count.get() >= min_step_count
            && !has_effect
            && !has_partial_read
        {
            let reads = (0..evaluator.specification.variables.len())
                .filter(|&variable| read_variables & get_variable_bit(variable) != 0)
                .map(|variable| {
                    (
                        variable,
                        states.map(|it| it.get_variable(variable).cloned()),
                    )
                });
            let entry = Entry {
                sets: site.get_sets().to_vec(),
                reads: reads.collect(),
                read_variables,
                result: result.clone(),
            };
            self.entries.lock().insert_entry(key, entry);
        }
        result
    }
}
