//! Symbolic execution of the IR. Loops are unrolled and calls are inlined.
//!
//! Execution continues past a failure with arbitrary values. That is sound, because the failure's
//! condition is recorded, and it overrides every other result.

use fleetcheck_model::CancellationToken;
use fleetcheck_model::ir::{
    Base, Effects, Expr, Interval, Kind, Label, Location, Operator, Program,
};
use itertools::Itertools;

use super::flow::{Flow, Slots};
use crate::term::{TermId, Terms};

/// Operations that the execution of a whole program may take.
const MAX_WORK: usize = 1 << 22;
const MAX_ITERATION_COUNT: usize = 1 << 12;
/// Iterations of one loop that may end it depending on the state.
const MAX_CONDITIONAL_ITERATION_COUNT: usize = 256;
const MAX_CALL_DEPTH: usize = 32;
/// Slots of frame `n` start at `n * FRAME_SLOTS`. The state is frame 0.
const FRAME_SLOTS: usize = 1 << 32;

/// The slots that a location may denote, each with the condition under which it does.
type Candidates = Vec<(TermId, usize)>;

/// An executed [`Kind::Exit`].
struct Exit {
    /// Relative to the start of its block.
    condition: TermId,
    slots: Slots,
    value: TermId,
}

struct Block {
    label: Label,
    path_length: usize,
    exits: Vec<Exit>,
}

/// Every method that returns `None` has met a construct that is unsupported or too large.
pub struct Executor<'a> {
    program: &'a Program,
    terms: &'a Terms,
    stop: &'a CancellationToken,
    work: usize,
    pub flow: Flow<'a>,
    blocks: Vec<Block>,
    /// The index in `blocks` of the outermost block that was left early. An abandoned rule leaves all.
    outermost_exit: Option<isize>,
    frame: usize,
    frame_count: usize,
    call_depth: usize,
    /// The value of a [`Kind::Address`] is an index into this.
    references: Vec<Candidates>,
    /// The conditions under which evaluation has failed.
    pub failures: Vec<TermId>,
    pub covers: Vec<(usize, TermId)>,
}

impl<'a> Executor<'a> {
    pub fn new(program: &'a Program, terms: &'a Terms, stop: &'a CancellationToken) -> Self {
        Self {
            program,
            terms,
            stop,
            work: 0,
            flow: Flow::new(terms, program.layout.get_fields().len()),
            blocks: Vec::new(),
            outermost_exit: None,
            frame: 0,
            frame_count: 0,
            call_depth: 0,
            references: Vec::new(),
            failures: Vec::new(),
            covers: Vec::new(),
        }
    }

    /// Starts a routine with fresh locals, in the state that `slots` gives.
    pub fn begin_routine(&mut self, slots: Slots) {
        self.flow.restart_path(slots);
        self.frame_count += 1;
        self.frame = self.frame_count;
        self.failures.clear();
        self.covers.clear();
    }

    pub fn execute_condition(&mut self, expr: &Expr) -> Option<TermId> {
        let value = self.execute_expr(expr)?;
        Some(self.terms.create_condition(value))
    }

    pub fn execute_expr(&mut self, expr: &Expr) -> Option<TermId> {
        if self.flow.is_unreachable() {
            return Some(TermId::FALSE);
        }
        self.add_work(1)?;
        stacker::maybe_grow(64 << 10, 1 << 20, || self.execute_kind(expr))
    }

    fn add_work(&mut self, amount: usize) -> Option<()> {
        self.work += amount;
        (self.work < MAX_WORK && !self.stop.is_cancelled()).then_some(())
    }

    fn execute_kind(&mut self, expr: &Expr) -> Option<TermId> {
        let terms = self.terms;
        match expr.get_kind() {
            Kind::Constant(value) => return Some(terms.create_constant(*value)),
            Kind::Binary(operator, left, right, failure) => {
                let (left, right) = (self.execute_expr(left)?, self.execute_expr(right)?);
                if failure.is_some() {
                    self.fail_if(terms.create_failure(*operator, left, right));
                }
                return Some(terms.create_binary(*operator, left, right));
            }
            Kind::Check(value, allowed, _) => {
                let value = self.execute_expr(value)?;
                let bounds = [
                    (Operator::Less, allowed.low),
                    (Operator::Greater, allowed.high),
                ];
                for (operator, bound) in bounds {
                    self.fail_if(terms.create_binary(
                        operator,
                        value,
                        terms.create_constant(bound),
                    ));
                }
                return Some(value);
            }
            Kind::Not(operand) => return Some(terms.negate_term(self.execute_condition(operand)?)),
            Kind::All(items) => return self.execute_connective(items, true),
            Kind::Any(items) => return self.execute_connective(items, false),
            Kind::If(test, then, other) => {
                let test = self.execute_condition(test)?;
                return self.execute_branch(
                    test,
                    |executor| executor.execute_expr(then),
                    |executor| executor.execute_expr(other),
                );
            }
            Kind::Sequence(items) => {
                return (items.iter()).try_fold(TermId::FALSE, |_, item| self.execute_expr(item));
            }
            Kind::Block(label, body) => return self.execute_block(*label, body),
            Kind::Exit(label, value) => {
                let value = self.execute_expr(value)?;
                self.exit_block(*label, value)?;
            }
            Kind::Loop(body, _) => self.execute_loop(body)?,
            Kind::Call(function, arguments, _) => return self.execute_call(*function, arguments),
            Kind::Fail(_) => self.fail_if(TermId::TRUE),
            Kind::Abandon => {
                self.outermost_exit = Some(-1);
                self.flow.assume_condition(TermId::FALSE);
            }
            Kind::Cover(cover) => self.covers.push((*cover, self.flow.get_condition())),
            _ => return self.execute_access(expr.get_kind()),
        }
        Some(TermId::FALSE)
    }

    fn execute_access(&mut self, kind: &Kind) -> Option<TermId> {
        let mut locations = Vec::new();
        for access in kind.get_accesses() {
            let candidates = self.resolve_location(access.location)?;
            self.add_work(candidates.len() * access.length)?;
            locations.push(candidates);
        }
        match kind {
            Kind::Load(_) => return Some(self.flow.load_slot(&locations[0], 0)),
            Kind::Store(_, value) => {
                let value = self.execute_expr(value)?;
                self.flow.store_slot(&locations[0], 0, value);
            }
            Kind::Undefine(_, length) => (0..*length)
                .for_each(|offset| self.flow.store_slot(&locations[0], offset, TermId::FALSE)),
            Kind::Copy(.., length) => {
                let values = (0..*length).map(|offset| self.flow.load_slot(&locations[1], offset));
                for (offset, value) in values.collect_vec().into_iter().enumerate() {
                    self.flow.store_slot(&locations[0], offset, value);
                }
            }
            Kind::Compare(.., length) => {
                let equalities = (0..*length).map(|offset| {
                    let [left, right] =
                        [0, 1].map(|side| self.flow.load_slot(&locations[side], offset));
                    self.terms.create_binary(Operator::Equal, left, right)
                });
                return Some(conjoin_all(self.terms, equalities));
            }
            _ => {
                self.references.append(&mut locations);
                return Some(self.terms.create_constant(self.references.len() as i64 - 1));
            }
        }
        Some(TermId::FALSE)
    }

    fn resolve_location(&mut self, location: &Location) -> Option<Candidates> {
        let (terms, frame_start) = (self.terms, self.frame * FRAME_SLOTS);
        let mut candidates = match location.base {
            Base::State => vec![(TermId::TRUE, 0)],
            Base::Local => vec![(TermId::TRUE, frame_start)],
            Base::Reference(parameter) => {
                let reference = self
                    .flow
                    .load_slot(&[(TermId::TRUE, frame_start)], parameter);
                self.references
                    .get(terms.get_constant(reference)? as usize)?
                    .clone()
            }
        };
        candidates
            .iter_mut()
            .for_each(|candidate| candidate.1 += location.offset);
        for index in &location.indexes {
            let value = self.execute_expr(&index.value)?;
            // An index is outside its static range only after a failure.
            let Interval { low, high } = terms.get_range(value).intersect(index.value.get_range());
            self.add_work(candidates.len() * (low..=high).count())?;
            let elements = (low..=high).map(|element| {
                let test =
                    terms.create_binary(Operator::Equal, value, terms.create_constant(element));
                (test, element as usize * index.stride)
            });
            let combined = candidates.iter().cartesian_product(elements);
            candidates = combined
                .map(|(&(outer, slot), (test, offset))| {
                    (terms.conjoin_terms(outer, test), slot + offset)
                })
                .filter(|candidate| candidate.0 != TermId::FALSE)
                .collect();
        }
        Some(candidates)
    }

    fn fail_if(&mut self, condition: TermId) {
        let failure = self
            .terms
            .conjoin_terms(self.flow.get_condition(), condition);
        if failure != TermId::FALSE {
            self.failures.push(failure);
        }
    }

    /// Evaluates `items` until one differs from `neutral`.
    fn execute_connective(&mut self, items: &[Expr], neutral: bool) -> Option<TermId> {
        let terms = self.terms;
        let orient = |term| {
            if neutral {
                term
            } else {
                terms.negate_term(term)
            }
        };
        let path_length = self.flow.get_path_length();
        let mut values = Vec::new();
        for (index, item) in items.iter().enumerate() {
            if !(item.get_effects() - Effects::FAIL - Effects::COVER).is_empty() {
                // The path so far applies to the effects of the remaining items.
                self.flow.truncate_path(path_length);
                let test = conjoin_all(terms, values.iter().copied().map(orient));
                let execute_rest = |executor: &mut Self| {
                    let test = orient(executor.execute_condition(item)?);
                    executor.execute_branch(
                        test,
                        |executor| executor.execute_rest(&items[index + 1..], neutral),
                        |_| Some(orient(TermId::FALSE)),
                    )
                };
                return self.execute_branch(test, execute_rest, |_| Some(orient(TermId::FALSE)));
            }
            values.push(self.execute_condition(item)?);
            self.flow.assume_condition(orient(values[index]));
        }
        self.flow.truncate_path(path_length);
        Some(match neutral {
            true => conjoin_all(terms, values),
            false => disjoin_all(terms, values),
        })
    }

    fn execute_rest(&mut self, items: &[Expr], neutral: bool) -> Option<TermId> {
        stacker::maybe_grow(64 << 10, 1 << 20, || {
            self.execute_connective(items, neutral)
        })
    }

    fn execute_branch(
        &mut self,
        test: TermId,
        then: impl FnOnce(&mut Self) -> Option<TermId>,
        other: impl FnOnce(&mut Self) -> Option<TermId>,
    ) -> Option<TermId> {
        match test {
            TermId::TRUE => return then(self),
            TermId::FALSE => return other(self),
            _ => self.add_work(self.flow.slots.len() / 4)?,
        }
        let terms = self.terms;
        let (slots, path_length) = (self.flow.slots.clone(), self.flow.get_path_length());
        self.flow.assume_condition(test);
        let then_value = then(self)?;
        let then_completes = self.flow.get_condition_since(path_length + 1);
        let then_slots = std::mem::replace(&mut self.flow.slots, slots);
        self.flow.truncate_path(path_length);
        self.flow.assume_condition(terms.negate_term(test));
        let other_value = other(self)?;
        let other_completes = self.flow.get_condition_since(path_length + 1);
        self.flow.truncate_path(path_length);
        (self.flow).assume_condition(terms.create_select(test, then_completes, other_completes));
        let test = match (then_completes, other_completes) {
            (TermId::FALSE, _) => TermId::FALSE,
            (_, TermId::FALSE) => TermId::TRUE,
            _ => test,
        };
        self.flow.merge_slots(test, then_slots);
        Some(terms.create_select(test, then_value, other_value))
    }

    fn execute_block(&mut self, label: Label, body: &Expr) -> Option<TermId> {
        let (terms, path_length) = (self.terms, self.flow.get_path_length());
        let earlier_exit = self.outermost_exit.take();
        self.blocks.push(Block {
            label,
            path_length,
            exits: Vec::new(),
        });
        let mut value = self.execute_expr(body)?;
        let mut completes = self.flow.get_condition_since(path_length);
        for exit in self.blocks.pop()?.exits.into_iter().rev() {
            let test = if completes == TermId::FALSE {
                TermId::TRUE
            } else {
                exit.condition
            };
            self.flow.merge_slots(test, exit.slots);
            value = terms.create_select(test, exit.value, value);
            completes = terms.disjoin_terms(exit.condition, completes);
        }
        self.flow.truncate_path(path_length);
        if (self.outermost_exit).is_some_and(|index| index < self.blocks.len() as isize) {
            self.flow.assume_condition(completes);
        }
        self.outermost_exit = self.outermost_exit.into_iter().chain(earlier_exit).min();
        Some(value)
    }

    fn exit_block(&mut self, label: Label, value: TermId) -> Option<()> {
        self.add_work(self.flow.slots.len())?;
        let index = self.blocks.iter().rposition(|block| block.label == label)?;
        let block = &mut self.blocks[index];
        block.exits.push(Exit {
            condition: self.flow.get_condition_since(block.path_length),
            slots: self.flow.slots.clone(),
            value,
        });
        self.outermost_exit = self
            .outermost_exit
            .into_iter()
            .chain([index as isize])
            .min();
        self.flow.assume_condition(TermId::FALSE);
        Some(())
    }

    fn execute_loop(&mut self, body: &Expr) -> Option<()> {
        let mut conditional_count = 0;
        for _ in 0..MAX_ITERATION_COUNT {
            let condition = self.flow.get_condition();
            self.execute_expr(body)?;
            if self.flow.is_unreachable() {
                return Some(());
            }
            conditional_count += usize::from(self.flow.get_condition() != condition);
            if conditional_count > MAX_CONDITIONAL_ITERATION_COUNT {
                break;
            }
        }
        None
    }

    fn execute_call(&mut self, function: usize, arguments: &[Expr]) -> Option<TermId> {
        let values = arguments.iter().map(|argument| self.execute_expr(argument));
        let values: Vec<_> = values.collect::<Option<_>>()?;
        self.frame_count += 1;
        let caller = std::mem::replace(&mut self.frame, self.frame_count);
        let frame_start = self.frame * FRAME_SLOTS;
        self.flow.slots.extend((frame_start..).zip(values));
        self.call_depth += 1;
        if self.call_depth > MAX_CALL_DEPTH {
            return None;
        }
        let value = self.execute_expr(&self.program.functions[function].body)?;
        self.flow.slots.retain(|&slot, _| slot < frame_start);
        self.call_depth -= 1;
        self.frame = caller;
        Some(value)
    }
}

/// Returns a conjunction of logarithmic depth.
pub fn conjoin_all(terms: &Terms, items: impl IntoIterator<Item = TermId>) -> TermId {
    let conjunction =
        (items.into_iter()).tree_reduce(|left, right| terms.conjoin_terms(left, right));
    conjunction.unwrap_or(TermId::TRUE)
}

/// Returns a disjunction of logarithmic depth.
pub fn disjoin_all(terms: &Terms, items: impl IntoIterator<Item = TermId>) -> TermId {
    let disjunction =
        (items.into_iter()).tree_reduce(|left, right| terms.disjoin_terms(left, right));
    disjunction.unwrap_or(TermId::FALSE)
}
