//! Refuses a variable that reaches a constant of an instance whose module is not constant, directly or
//! through parameters. As in TLC, this precedes the overrides, and an unused argument has no level.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use super::Resolver;
use crate::limits::grow_stack;
use crate::rewrite::find_alias;
use crate::{
    Builtin, Definition, DefinitionId, Diagnostic, Expr, ExprKind, LocalId, Named, Result, Span,
};

/// What the level of an expression depends on.
#[derive(Clone, Default)]
struct Dependence {
    is_variable: bool,
    locals: HashSet<LocalId>,
}

impl Dependence {
    fn add_dependence(&mut self, other: &Self) {
        self.is_variable |= other.is_variable;
        self.locals.extend(&other.locals);
    }

    /// Replaces each of `parameters` by its argument.
    fn substitute_arguments(&self, parameters: &[LocalId], arguments: &[Self]) -> Self {
        let mut result = self.clone();
        result.locals.retain(|it| !parameters.contains(it));
        for (parameter, argument) in parameters.iter().zip(arguments) {
            if self.locals.contains(parameter) {
                result.add_dependence(argument);
            }
        }
        result
    }
}

/// The conditions that an expression puts on the locals in it.
#[derive(Default)]
struct Constraints {
    /// The locals that must be constant, each with the constant that it reaches.
    constants: HashMap<LocalId, DefinitionId>,
    /// The arguments of each operator parameter, by their index.
    applications: HashMap<(LocalId, usize), Dependence>,
}

impl Constraints {
    /// Adds the constraints of `inner` on the locals around it.
    fn add_free_constraints(&mut self, inner: &Summary) {
        let constants = inner.constraints.constants.iter();
        (self.constants).extend(constants.filter(|it| !inner.parameters.contains(it.0)));
        self.add_applications(inner, &[]);
    }

    /// Adds the applications of outer operators in `inner`, whose parameters are `arguments`.
    fn add_applications(&mut self, inner: &Summary, arguments: &[Dependence]) {
        for (key, value) in &inner.constraints.applications {
            if !inner.parameters.contains(&key.0) {
                let value = value.substitute_arguments(&inner.parameters, arguments);
                (self.applications.entry(*key).or_default()).add_dependence(&value);
            }
        }
    }
}

/// Describes an operator, or an argument.
#[derive(Default)]
struct Summary {
    parameters: Vec<LocalId>,
    result: Dependence,
    constraints: Constraints,
    /// Whether the argument is only the name of an operator parameter.
    is_forwarded: bool,
}

impl Summary {
    /// Returns the dependence of the result on all but the parameters.
    fn get_free_dependence(&self) -> Dependence {
        self.result.substitute_arguments(&self.parameters, &[])
    }
}

struct Analyzer<'r, 'a> {
    resolver: &'r Resolver<'a>,
    definitions: HashMap<DefinitionId, Rc<Summary>>,
    let_definitions: HashMap<LocalId, Summary>,
}

/// Checks `assumptions` and all definitions, also unused ones.
pub fn check_constant_levels(resolver: &Resolver, assumptions: &[Named<Expr>]) -> Result<()> {
    if resolver.constant_substitutions.is_empty() {
        return Ok(());
    }
    let mut analyzer = Analyzer {
        resolver,
        definitions: HashMap::new(),
        let_definitions: HashMap::new(),
    };
    for assumption in assumptions {
        analyzer.summarize_operator(&[], &assumption.formula)?;
    }
    (0..resolver.origins.len()).try_for_each(|id| analyzer.summarize_definition(id).map(drop))
}

fn is_nonconstant_builtin(builtin: Builtin) -> bool {
    use Builtin::*;
    matches!(
        builtin,
        MappedVariable
            | Prime
            | Unchanged
            | Enabled
            | Compose
            | ActionOrStutter
            | ActionAndChange
            | Always
            | Eventually
            | LeadsTo
            | WeakFairness
            | StrongFairness
    )
}

/// Returns the `operands` that decide the level of `builtin`. TLC's standard modules define some
/// operators without their operands.
fn select_level_operands<T>(builtin: Builtin, operands: &[T]) -> &[T] {
    match builtin {
        Builtin::Print => &operands[1..],
        Builtin::Assert => &operands[..1],
        Builtin::Multiply => &[],
        _ => operands,
    }
}

/// Whether `body` has an action or a temporal operator outside its `LET` definitions and the arguments
/// of operators that are not native.
pub fn has_nonconstant_operator(body: &Expr, definitions: &[Definition]) -> bool {
    let test = |it: &Expr| has_nonconstant_operator(it, definitions);
    match &body.kind {
        ExprKind::Builtin(builtin, operands) => {
            is_nonconstant_builtin(*builtin)
                || select_level_operands(*builtin, operands).iter().any(test)
        }
        ExprKind::Call(id, arguments) => matches!(
            find_alias(&definitions[*id], true),
            Some(ExprKind::Builtin(builtin, operands)) if operands.len() == arguments.len()
                && select_level_operands(builtin, arguments).iter().any(test)
        ),
        ExprKind::Let(_, inner) => test(inner),
        ExprKind::Local(..) => false,
        _ => {
            let mut is_found = false;
            body.visit_children(|child| is_found |= test(child));
            is_found
        }
    }
}

impl Analyzer<'_, '_> {
    fn summarize_definition(&mut self, id: DefinitionId) -> Result<Rc<Summary>> {
        if let Some(summary) = self.definitions.get(&id) {
            return Ok(summary.clone());
        }
        // A recursive call contributes nothing.
        self.definitions.insert(id, Rc::default());
        let definition = &self.resolver.specification.definitions[id];
        let mut summary = self.summarize_operator(&definition.parameters, &definition.body)?;
        if self.resolver.constant_substitutions.contains(&id) {
            let own_parameters = &definition.parameters[self.resolver.origins[id].capture_count..];
            let value = summary.result.substitute_arguments(own_parameters, &[]);
            self.require_constant(&value, id, definition.body.span, &mut summary.constraints)?;
        }
        let summary = Rc::new(summary);
        self.definitions.insert(id, summary.clone());
        Ok(summary)
    }

    fn summarize_operator(&mut self, parameters: &[LocalId], body: &Expr) -> Result<Summary> {
        let mut constraints = Constraints::default();
        let result = grow_stack(|| self.analyze_expression(body, &mut constraints))?;
        Ok(Summary {
            parameters: parameters.to_vec(),
            result,
            constraints,
            is_forwarded: false,
        })
    }

    fn analyze_expression(
        &mut self,
        node: &Expr,
        constraints: &mut Constraints,
    ) -> Result<Dependence> {
        let mut result = Dependence::default();
        let mut children = Vec::new();
        node.visit_children(|child| children.push(child));
        if let ExprKind::Let(definitions, body) = &node.kind {
            for (local, it) in definitions {
                let summary = self.summarize_operator(&it.parameters, &it.body)?;
                self.let_definitions.insert(*local, summary);
            }
            return grow_stack(|| self.analyze_expression(body, constraints));
        }
        let operands = children.iter().map(|child| match &child.kind {
            ExprKind::Lambda(parameters, body) => Ok(Summary {
                is_forwarded: body.span == child.span
                    && matches!(body.kind, ExprKind::Local(it, _) if !self.let_definitions.contains_key(&it)),
                ..self.summarize_operator(parameters, body)?
            }),
            _ => self.summarize_operator(&[], child),
        });
        let operands = operands.collect::<Result<Vec<_>>>()?;
        (operands.iter()).for_each(|it| constraints.add_free_constraints(it));
        let mut used_operands = &operands[..];
        match node.kind {
            ExprKind::Call(id, _) => {
                let callee = self.summarize_definition(id)?;
                return self.apply_operator(&callee, &operands, node.span, constraints);
            }
            ExprKind::Local(local, _) if let Some(callee) = self.let_definitions.get(&local) => {
                constraints.add_free_constraints(callee);
                return self.apply_operator(callee, &operands, node.span, constraints);
            }
            ExprKind::Local(local, _) => {
                result.locals.insert(local);
                for (index, operand) in operands.iter().enumerate() {
                    let entry = constraints.applications.entry((local, index));
                    entry.or_default().add_dependence(&operand.result);
                }
            }
            ExprKind::Variable(_) => result.is_variable = true,
            ExprKind::Builtin(builtin, _) => {
                result.is_variable = is_nonconstant_builtin(builtin);
                used_operands = select_level_operands(builtin, &operands);
            }
            _ => {}
        }
        for operand in used_operands {
            result.add_dependence(&operand.get_free_dependence());
        }
        Ok(result)
    }

    /// Checks the `arguments` of the call at `span`, and returns its dependence.
    fn apply_operator(
        &self,
        callee: &Summary,
        arguments: &[Summary],
        span: Span,
        constraints: &mut Constraints,
    ) -> Result<Dependence> {
        let values = Vec::from_iter(arguments.iter().map(Summary::get_free_dependence));
        self.check_arguments(callee, &values, span, constraints)?;
        constraints.add_applications(callee, &values);
        let substitute = |it: &Dependence| it.substitute_arguments(&callee.parameters, &values);
        for (&parameter, argument) in callee.parameters.iter().zip(arguments) {
            let inner_values = (0..argument.parameters.len()).map(|index| {
                let value = callee.constraints.applications.get(&(parameter, index));
                value.map(substitute).unwrap_or_default()
            });
            let inner_values = Vec::from_iter(inner_values);
            self.check_arguments(argument, &inner_values, span, constraints)?;
            // TLC does not follow the parameters of another operator argument.
            if argument.is_forwarded {
                constraints.add_applications(argument, &inner_values);
            }
        }
        Ok(substitute(&callee.result))
    }

    /// Applies the constraints on the parameters of `callee` to `values`.
    fn check_arguments(
        &self,
        callee: &Summary,
        values: &[Dependence],
        span: Span,
        constraints: &mut Constraints,
    ) -> Result<()> {
        for (parameter, value) in callee.parameters.iter().zip(values) {
            if let Some(&constant) = callee.constraints.constants.get(parameter) {
                self.require_constant(value, constant, span, constraints)?;
            }
        }
        Ok(())
    }

    /// `value`, at `span`, reaches the substitution `constant`.
    fn require_constant(
        &self,
        value: &Dependence,
        constant: DefinitionId,
        span: Span,
        constraints: &mut Constraints,
    ) -> Result<()> {
        if value.is_variable {
            let name = &self.resolver.specification.definitions[constant].name;
            let message = format!(
                "this expression makes the constant `{name}` of an instance depend on a variable, \
                 which only a module without variables, actions and temporal formulas allows"
            );
            return Err(Diagnostic::invalid(span, message));
        }
        (constraints.constants).extend(value.locals.iter().map(|&local| (local, constant)));
        Ok(())
    }
}
