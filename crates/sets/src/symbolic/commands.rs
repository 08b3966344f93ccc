//! The terms of rules and properties.

use fleetcheck_model::CancellationToken;
use fleetcheck_model::analysis::{Analysis, merge_masks};
use fleetcheck_model::ir::{Command, Condition, Expr, Operator, Program};

use super::Obstacle;
use super::execution::{Executor, disjoin_all};
use super::flow::Slots;
use super::slices::Slices;
use crate::term::{Shape, TermId, Terms};

/// The outcomes of a rule, each as the condition on the state under which it occurs.
#[derive(Clone)]
pub struct RuleTerms {
    pub fires: TermId,
    pub is_pruned: TermId,
    pub fails: TermId,
    /// It fires or is pruned.
    pub is_transition: TermId,
    /// A simpler term that equals `is_transition` where the rule does not fail.
    pub is_enabled: TermId,
    /// It fires, and the successor differs from the state.
    pub changes_state: TermId,
    /// The fields that may change, each with its new code.
    pub writes: Vec<(u32, TermId)>,
    pub covers: Vec<(usize, TermId)>,
}

impl RuleTerms {
    /// `is_kept` says whether the successor satisfies the assumptions.
    pub fn new(
        terms: &Terms,
        is_enabled: TermId,
        fails: TermId,
        is_kept: TermId,
        writes: Vec<(u32, TermId)>,
    ) -> Self {
        let is_transition = terms.conjoin_terms(is_enabled, terms.negate_term(fails));
        let fires = terms.conjoin_terms(is_transition, is_kept);
        let differences = writes.iter().map(|&(field, code)| {
            terms.create_binary(
                Operator::NotEqual,
                code,
                terms.create_term(Shape::Field(field)),
            )
        });
        Self {
            fires,
            is_pruned: terms.conjoin_terms(is_transition, terms.negate_term(is_kept)),
            fails,
            is_transition,
            is_enabled,
            changes_state: terms.conjoin_terms(fires, disjoin_all(terms, differences)),
            covers: Vec::new(),
            writes,
        }
    }
}

pub struct ConditionTerms {
    /// It is true and does not fail.
    pub holds: TermId,
    pub fails: TermId,
}

pub struct Translator<'a> {
    program: &'a Program,
    terms: &'a Terms,
    slices: &'a Slices,
    analysis: Analysis<'a>,
    executor: Executor<'a>,
}

impl<'a> Translator<'a> {
    pub fn new(
        program: &'a Program,
        terms: &'a Terms,
        slices: &'a Slices,
        stop: &'a CancellationToken,
    ) -> Self {
        let analysis = Analysis::new(program);
        let mut written = vec![0; program.layout.get_word_count()];
        for rule in &program.rules {
            merge_masks(
                &mut written,
                &analysis.get_command_footprint(rule).write_mask,
            );
        }
        let start_codes = find_start_codes(Executor::new(program, terms, stop), program);
        let fields = program.layout.get_fields().iter().enumerate();
        let initial_codes = fields.map(|(index, field)| {
            let start_code = start_codes.as_ref().and_then(|codes| codes[index]);
            (start_code.filter(|_| field.get_code(&written) == 0))
                .unwrap_or_else(|| slices.read_field(terms, index))
        });
        let mut executor = Executor::new(program, terms, stop);
        executor.flow.initial_codes = initial_codes.collect();
        Self {
            program,
            terms,
            slices,
            analysis,
            executor,
        }
    }

    pub fn translate_rules(&mut self) -> Result<Vec<RuleTerms>, Obstacle> {
        (self.program.rules.iter())
            .map(|rule| (self.translate_rule(rule)).ok_or_else(|| (&rule.instance).into()))
            .collect()
    }

    fn translate_rule(&mut self, rule: &Command) -> Option<RuleTerms> {
        let terms = self.terms;
        self.executor.begin_routine(Slots::default());
        let guard = self.executor.execute_condition(&rule.guard)?;
        self.executor.flow.assume_condition(guard);
        self.executor.execute_expr(&rule.body)?;
        let completes = self.executor.flow.get_condition();
        let written = self.executor.flow.get_written_fields();
        let hits = std::mem::take(&mut self.executor.covers);
        let mut fails = self.take_failure();

        let mut is_kept = TermId::TRUE;
        let write_mask = self.analysis.get_command_footprint(rule).write_mask;
        for index in self.analysis.list_affected_assumptions(&write_mask) {
            let assumption =
                self.execute_property(&self.program.assumptions[index].value, written.clone())?;
            let is_evaluated = terms.conjoin_terms(completes, is_kept);
            fails = terms.disjoin_terms(fails, terms.conjoin_terms(is_evaluated, assumption.fails));
            is_kept = terms.conjoin_terms(is_kept, assumption.holds);
        }
        for &(cover, is_hit) in &hits {
            if self
                .program
                .witness
                .is_some_and(|witness| witness.0 == cover)
            {
                let is_witness =
                    terms.conjoin_terms(terms.conjoin_terms(completes, is_kept), is_hit);
                fails = terms.disjoin_terms(fails, is_witness);
            }
        }

        let mut writes = Vec::from_iter(
            written
                .into_iter()
                .flat_map(|(field, code)| self.slices.split_code(terms, field, code)),
        );
        writes.sort_unstable();
        let mut rule = RuleTerms::new(terms, completes, fails, is_kept, writes);
        let covers = (hits.into_iter())
            .map(|(cover, is_hit)| (cover, terms.conjoin_terms(is_hit, rule.fires)));
        rule.covers = covers.collect();
        Some(rule)
    }

    /// Returns, per invariant, the condition under which each of its clauses is false or fails.
    pub fn translate_invariants(&mut self) -> Result<Vec<Vec<TermId>>, Obstacle> {
        let invariants = &self.program.invariants;
        let translate_invariant = |invariant: &Condition| {
            if invariant.value_on_failure.is_some() {
                let holds = self.translate_condition(invariant)?.holds;
                return Ok(vec![self.terms.negate_term(holds)]);
            }
            let clauses = self.analysis.list_clauses(&invariant.value).iter();
            let violations = clauses.map(|clause| {
                let holds = self.execute_property(clause, Slots::default())?.holds;
                Some(self.terms.negate_term(holds))
            });
            (violations.collect::<Option<_>>()).ok_or_else(|| (&invariant.instance).into())
        };
        invariants.iter().map(translate_invariant).collect()
    }

    pub fn translate_conditions(
        &mut self,
        conditions: &[Condition],
    ) -> Result<Vec<ConditionTerms>, Obstacle> {
        (conditions
            .iter()
            .map(|condition| self.translate_condition(condition)))
        .collect()
    }

    pub fn translate_condition(
        &mut self,
        condition: &Condition,
    ) -> Result<ConditionTerms, Obstacle> {
        let result = self.execute_property(&condition.value, Slots::default());
        let mut result = result.ok_or_else(|| Obstacle::from(&condition.instance))?;
        if let Some(value) = condition.value_on_failure {
            let fails = std::mem::replace(&mut result.fails, TermId::FALSE);
            if value {
                result.holds = disjoin_all(self.terms, [result.holds, fails]);
            }
        }
        Ok(result)
    }

    fn execute_property(&mut self, expr: &Expr, state: Slots) -> Option<ConditionTerms> {
        self.executor.begin_routine(state);
        let value = self.executor.execute_condition(expr)?;
        let fails = self.take_failure();
        Some(ConditionTerms {
            holds: self
                .terms
                .conjoin_terms(value, self.terms.negate_term(fails)),
            fails,
        })
    }

    fn take_failure(&mut self) -> TermId {
        disjoin_all(self.terms, self.executor.failures.drain(..))
    }
}

/// Returns, per field, the code that it has in every start state, if there is one. A field that no
/// rule writes is then a constant.
fn find_start_codes(mut executor: Executor, program: &Program) -> Option<Vec<Option<TermId>>> {
    let mut common: Option<Vec<Option<TermId>>> = None;
    for start_state in &program.start_states {
        executor.begin_routine(Slots::default());
        executor.execute_expr(&start_state.guard)?;
        executor.execute_expr(&start_state.body)?;
        let fields = 0..program.layout.get_fields().len();
        let codes = fields.map(|field| Some(executor.flow.load_slot(&[(TermId::TRUE, field)], 0)));
        common = Some(match common {
            None => codes.collect(),
            Some(common) => (common.into_iter().zip(codes))
                .map(|(common, code)| common.filter(|_| common == code))
                .collect(),
        });
    }
    common
}
