//! Model fragments on which an unsound reduction gives a wrong answer.
//!
//! Each line of a template is one declaration or, after the word `start`, statements of the start
//! state. `{a@b}` stands for one of its alternatives, drawn at random.

use super::Generator;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fragment {
    /// An invisible cycle that can postpone a visible rule forever.
    PostponingCycle,
    /// A rule that only another process enables, and that its own process disables.
    EnabledByOtherProcess,
    /// A violation in one interleaving of independent rules.
    IntermediateViolation,
    DynamicIndex,
    /// A global assumption that prunes one order of two otherwise independent rules.
    Assume,
    LivenessInScalarsetRuleset,
    /// More than 64 rule instances.
    ManyInstances,
    SymmetricLoop,
    OrderDependentLoop,
    LooselyCoupled,
    GuardSideEffect,
}

impl Fragment {
    pub const ALL: [Self; 11] = [
        Self::PostponingCycle,
        Self::EnabledByOtherProcess,
        Self::IntermediateViolation,
        Self::DynamicIndex,
        Self::Assume,
        Self::LivenessInScalarsetRuleset,
        Self::ManyInstances,
        Self::SymmetricLoop,
        Self::OrderDependentLoop,
        Self::LooselyCoupled,
        Self::GuardSideEffect,
    ];

    fn get_template(self) -> &'static str {
        match self {
            Self::PostponingCycle => include_str!("fragments/postponing_cycle.txt"),
            Self::EnabledByOtherProcess => include_str!("fragments/enabled_by_other_process.txt"),
            Self::IntermediateViolation => include_str!("fragments/intermediate_violation.txt"),
            Self::DynamicIndex => include_str!("fragments/dynamic_index.txt"),
            Self::Assume => include_str!("fragments/assume.txt"),
            Self::LivenessInScalarsetRuleset => include_str!("fragments/scalarset_liveness.txt"),
            Self::ManyInstances => include_str!("fragments/many_instances.txt"),
            Self::SymmetricLoop => include_str!("fragments/symmetric_loop.txt"),
            Self::OrderDependentLoop => include_str!("fragments/order_dependent_loop.txt"),
            Self::LooselyCoupled => include_str!("fragments/loosely_coupled.txt"),
            Self::GuardSideEffect => include_str!("fragments/guard_side_effect.txt"),
        }
    }
}

impl Generator {
    pub(super) fn add_fragment(&mut self, fragment: Fragment) {
        for line in fragment.get_template().lines() {
            let line = self.expand_alternatives(line);
            let sections = &mut self.sections;
            match line.split_once(' ') {
                Some(("type", _)) => sections.definitions.push(line),
                Some(("var", _)) => sections.variables.push(line),
                Some(("function", _)) => sections.routines.push(line),
                Some(("start", statements)) => sections.initializers.push(statements.to_owned()),
                _ => sections.rules.push(line),
            }
        }
    }

    fn expand_alternatives(&mut self, line: &str) -> String {
        let mut expanded = String::new();
        let mut rest = line;
        while let Some((prefix, tail)) = rest.split_once('{')
            && let Some((alternatives, suffix)) = tail.split_once('}')
        {
            expanded += prefix;
            expanded += self.choose(&alternatives.split('@').collect::<Vec<_>>());
            rest = suffix;
        }
        expanded + rest
    }
}
