//! Counterexample-guided abstraction refinement for the reachability of a goal.
//!
//! An abstract state has values for the *tracked* slots, and all others are unknown. Global assumptions
//! are ignored, which only adds states.

use std::cell::RefCell;

use indexmap::IndexMap;

use crate::interpreter::evaluation::{Address, Evaluated, Evaluation, Interrupt};
use crate::interpreter::unknown_values::{create_unknown_slot, has_pure_expressions};
use crate::interpreter::{Instantiation, Interpreter, Slot, State};
use crate::typed::Property;

/// The step that first led to an abstract state.
#[derive(Clone, Copy)]
struct Edge {
    parent_index: usize,
    rule_index: usize,
}

pub(super) struct AbstractSearch<'a> {
    interpreter: &'a Interpreter<'a>,
    origin: &'a [Slot],
    goal: &'a Instantiation<'a, Property>,
    is_tracked: Vec<bool>,
    /// The tracked slots that have blocked a path. The others are only needed for the values of these or of the goal.
    is_blocking: Vec<bool>,
    /// Packed states in breadth-first order, whose untracked slots are those of `origin`.
    states: IndexMap<Box<[u64]>, Option<Edge>>,
    expanded_count: usize,
    /// No refinement excludes the goal.
    has_failed: bool,
}

impl<'a> AbstractSearch<'a> {
    pub fn new(
        interpreter: &'a Interpreter<'a>,
        origin: &'a [Slot],
        goal: &'a Instantiation<'a, Property>,
    ) -> Self {
        Self {
            interpreter,
            origin,
            goal,
            is_tracked: vec![false; origin.len()],
            is_blocking: vec![false; origin.len()],
            states: IndexMap::from([(interpreter.pack_state(origin), None)]),
            expanded_count: 0,
            has_failed: !has_pure_expressions(interpreter.model),
        }
    }

    /// Expands up to `state_count` more states. Returns whether the goal is now known to be unreachable.
    pub fn prove_unreachable(&mut self, state_count: usize) -> bool {
        for _ in 0..state_count {
            if self.has_failed {
                break;
            }
            let address = match self.expand_next_state() {
                Ok(false) if self.expanded_count == self.states.len() => return true,
                Ok(false) => continue,
                // The steps that needed the other slots may no longer occur.
                Ok(true) => self.find_blocking_slot().inspect(|&address| {
                    self.is_tracked.clone_from(&self.is_blocking);
                    self.is_blocking[address] = true;
                }),
                Err(Interrupt::Unknown(address)) => Some(address),
                Err(_) => None,
            };
            match address.filter(|&address| !self.is_tracked[address]) {
                Some(address) => self.is_tracked[address] = true,
                None => self.has_failed = true,
            }
            self.states.truncate(1);
            self.expanded_count = 0;
        }
        false
    }

    /// Returns true, without expanding it, if the next state satisfies the goal.
    fn expand_next_state(&mut self) -> Evaluated<bool> {
        let (interpreter, parent_index) = (self.interpreter, self.expanded_count);
        let state = self.replace_untracked(&self.get_state(parent_index), create_unknown_slot);
        let mut evaluation = Evaluation::new_abstract(interpreter, &state);
        let Property {
            header, condition, ..
        } = self.goal.declaration;
        let result = evaluation.bind_header(header, &self.goal.arguments);
        if ignore_failure(result.and_then(|()| evaluation.evaluate_condition(condition)))? {
            return Ok(true);
        }
        for (rule_index, rule) in interpreter.rules.iter().enumerate() {
            let mut evaluation = Evaluation::new_abstract(interpreter, &state);
            if ignore_failure(evaluation.run_rule(rule.declaration, &rule.arguments))? {
                let successor = self.replace_untracked(&evaluation.globals, |it| self.origin[it]);
                evaluation.require_known(&successor)?;
                let edge = Edge {
                    parent_index,
                    rule_index,
                };
                (self.states.entry(interpreter.pack_state(&successor))).or_insert(Some(edge));
            }
        }
        self.expanded_count += 1;
        Ok(false)
    }

    /// Runs the path to the next abstract state concretely. Returns the last untracked slot that its
    /// first impossible step reads.
    fn find_blocking_slot(&self) -> Option<Address> {
        let edges = std::iter::successors(self.states[self.expanded_count], |it| {
            self.states[it.parent_index]
        });
        let mut state = self.origin.to_vec();
        for edge in Vec::from_iter(edges).into_iter().rev() {
            let (rule, addresses) = (&self.interpreter.rules[edge.rule_index], RefCell::default());
            let mut evaluation = Evaluation::new(self.interpreter, &state);
            evaluation.read_addresses = Some(&addresses);
            if !matches!(
                evaluation.run_rule(rule.declaration, &rule.arguments),
                Ok(true)
            ) {
                return addresses
                    .take()
                    .into_iter()
                    .rfind(|&it| !self.is_tracked[it]);
            }
            state = evaluation.globals.into_owned();
        }
        None
    }

    fn get_state(&self, index: usize) -> State {
        let (words, _) = self
            .states
            .get_index(index)
            .expect("the index is that of a state");
        self.interpreter.layout.unpack_state(words)
    }

    fn replace_untracked(&self, state: &[Slot], get_slot: impl Fn(Address) -> Slot) -> State {
        let select_slot = |address: Address| match self.is_tracked[address] {
            true => state[address],
            false => get_slot(address),
        };
        (0..state.len()).map(select_slot).collect()
    }
}

/// A step that fails has no successor, and a goal that fails does not hold.
fn ignore_failure(result: Evaluated<bool>) -> Evaluated<bool> {
    match result {
        Err(interrupt) if interrupt.excludes_successor() => Ok(false),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the abstraction excludes the goal, if one rule has `body` and `key` takes every value.
    fn is_goal_excluded(declarations: &str, body: &str) -> bool {
        let text = format!(
            "type Key: record value: 0..3; end;
            var key, saved: Key; is_done, is_open: boolean; {declarations}
            startstate begin clear key; clear saved; is_done := false; is_open := false; end;
            rule key.value := (key.value + 1) % 4; end;
            rule var copy: 0..3; begin {body} end;
            liveness is_done;"
        );
        let model = crate::parse_model("model.m", text, &[]).unwrap();
        let interpreter = Interpreter::new(&model);
        AbstractSearch::new(&interpreter, &[Some(0); 4], &interpreter.liveness[0])
            .prove_unreachable(1000)
    }

    #[test]
    fn a_goal_is_excluded_only_if_it_is_unreachable() {
        let declarations = "function is_last(n: 0..3): boolean; begin if n = 3 then return true; end; return false; end;";
        for body in [
            "if key.value = 3 then GOAL end;",
            "if key.value = 0 then error \"zero\"; elsif key.value = 1 then return; else GOAL end;",
            "if key.value = 3 then GOAL else assume false; end;",
            "copy := 0; if key.value = 3 then copy := 1; end; if copy = 1 then GOAL end;",
            "copy := key.value; if copy = 3 then GOAL end;",
            "assert key.value = 3; assume key.value = 3; GOAL",
            "if key.value = 3 | copy = 0 then GOAL end;",
            "if !(key.value < 3 & true) then GOAL end;",
            "if key = saved then GOAL end;",
            "saved := key; key.value := (key.value + 1) % 4; if key != saved then GOAL end;",
            "if key.value = 3 then undefine saved; end; if isundefined(saved.value) then GOAL end;",
            "switch key.value case 3: GOAL end;",
            "while key.value = 3 do key.value := 0; GOAL end;",
            "for i := 3 to key.value by 1 do GOAL end;",
            "if exists i: 3..3 do i = key.value end then GOAL end;",
            "if is_last(key.value) then GOAL end;",
        ] {
            for (assignment, expected) in
                [("is_done := true;", false), ("is_done := is_open;", true)]
            {
                let body = body.replace("GOAL", assignment);
                assert_eq!(is_goal_excluded(declarations, &body), expected, "{body}");
            }
        }
    }

    #[test]
    fn a_side_effect_behind_an_unknown_operand_is_not_ignored() {
        let declarations = "function finish(): 0..3; begin is_done := true; return 0; end;";
        assert!(!is_goal_excluded(
            declarations,
            "copy := key.value + finish();"
        ));
    }
}
