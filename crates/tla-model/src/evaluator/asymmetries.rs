//! Finds the expressions that treat permuted model values differently, for the result to name them.

use std::sync::Arc;

use fleetcheck_tla::{
    DefinitionId, Expr, ExprKind, Interpreter, Level, Span, Specification, Value as SourceValue,
};
use rustc_hash::FxHashMap;

use crate::code::Register;
use crate::fault::grow_stack;
use crate::value::{Group, Store, Value, import_value};

#[derive(Clone, Default)]
pub struct Asymmetries {
    group: Arc<Group>,
    /// By the register of each `CHOOSE` whose ties are looked for, the remark for a tie.
    choices: Arc<FxHashMap<Register, String>>,
    /// What has been found and not yet reported.
    pub remarks: Vec<String>,
    tied_registers: Vec<Register>,
}

fn format_remark(specification: &Specification, span: Span, cause: &str) -> String {
    let file = &specification.sources[span.file as usize].name;
    let line = specification.get_line_number(span);
    format!("SYMMETRY may not hold, because {file}:{line} {cause}")
}

impl Asymmetries {
    /// `choices` has the register and the source of each compiled `CHOOSE`.
    pub fn new(
        specification: &Specification,
        store: &mut Store,
        group: &Group,
        choices: &[(Register, Span)],
    ) -> Self {
        if group.is_trivial() {
            return Self::default();
        }
        let mut finder = ConstantFinder {
            specification,
            interpreter: Interpreter::new(specification),
            store,
            group,
            results: FxHashMap::default(),
        };
        let named = [
            &specification.invariants,
            &specification.action_properties,
            &specification.constraints,
            &specification.action_constraints,
        ];
        let mut formulas = (specification.behavior.iter().map(|it| &it.next))
            .chain(named.into_iter().flatten().map(|it| &it.formula));
        let constant = formulas.find_map(|formula| finder.find_moved_constant(formula));
        let describe_constant = |span| {
            let text = specification.get_source_line(span);
            format_remark(
                specification,
                span,
                &format!("uses {text}, which it permutes"),
            )
        };
        let describe_choice = |&(register, span): &(Register, Span)| {
            let cause = "has a CHOOSE among permuted values";
            (register, format_remark(specification, span, cause))
        };
        Self {
            group: Arc::new(group.clone()),
            choices: Arc::new(choices.iter().map(describe_choice).collect()),
            remarks: constant.map(describe_constant).into_iter().collect(),
            tied_registers: Vec::new(),
        }
    }

    /// Whether it matters if the `CHOOSE` of `register` has another candidate than `chosen`.
    #[inline]
    pub fn is_watched(&self, store: &mut Store, register: Register, chosen: Value) -> bool {
        self.choices.contains_key(&register) && !self.group.fixes_value(store, chosen)
    }

    pub fn record_tie(&mut self, register: Register) {
        if !self.tied_registers.contains(&register) {
            self.tied_registers.push(register);
            self.remarks.push(self.choices[&register].clone());
        }
    }

    /// Saves the search for further ties where one is known. That changes what evaluations read, so
    /// no decision tree may exist yet.
    pub fn ignore_known_ties(&mut self) {
        Arc::make_mut(&mut self.choices).retain(|_, remark| !self.remarks.contains(remark));
    }
}

struct ConstantFinder<'a> {
    specification: &'a Specification,
    interpreter: Interpreter<'a>,
    store: &'a mut Store,
    group: &'a Group,
    results: FxHashMap<DefinitionId, Option<Span>>,
}

impl ConstantFinder<'_> {
    fn is_moved(&mut self, value: &SourceValue) -> bool {
        let value = import_value(self.store, value);
        !self.group.fixes_value(self.store, value)
    }

    /// Returns the first use of a constant that some permutation changes.
    fn find_moved_constant(&mut self, expression: &Expr) -> Option<Span> {
        let mut found = match &expression.kind {
            ExprKind::Constant(value) => self.is_moved(value).then_some(expression.span),
            &ExprKind::Call(id, _) => {
                let span = self.search_definition(id);
                span.map(|span| {
                    if self.is_constant(id) {
                        expression.span
                    } else {
                        span
                    }
                })
            }
            _ => None,
        };
        expression.visit_children(|child| {
            found = found.or_else(|| grow_stack(|| self.find_moved_constant(child)));
        });
        found
    }

    fn is_constant(&self, id: DefinitionId) -> bool {
        let definition = &self.specification.definitions[id];
        definition.level == Level::Constant && definition.parameters.is_empty()
    }

    /// A constant such as `{a, b}` may be fixed although its parts are not.
    fn search_definition(&mut self, id: DefinitionId) -> Option<Span> {
        if let Some(&result) = self.results.get(&id) {
            return result;
        }
        self.results.insert(id, None);
        let body = &self.specification.definitions[id].body;
        let result = self.find_moved_constant(body).filter(|_| {
            !self.is_constant(id)
                || (self.interpreter.evaluate(body, &[], None, None))
                    .is_ok_and(|value| self.is_moved(&value))
        });
        self.results.insert(id, result);
        result
    }
}
