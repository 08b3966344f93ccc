//! Makes the graph of the views a finite model, for the liveness of a specification that is infinite without its `VIEW`.
//!
//! The *representative* of a view is its first state in TLC's order. Only representatives take the steps of the
//! specification, and every other state steps to its representative. See `journal/design/liveness-under-view.md`.

use fleetcheck_frontend::{DoubtName, SourceError, Value as NeutralValue};
use fleetcheck_model::CancellationToken;

use super::CheckedSpecification;
use crate::{
    Builtin, Definition, Diagnostic, Expr, ExprKind, Interpreter, Level, Named, SET_SIZE_LIMIT,
    Temporal, Value,
};

/// The name of the step to a representative, and of the constraint that allows no other. No identifier has it.
pub const REPRESENTATIVE_STEP: &str = "same VIEW";

fn create_builtin<const N: usize>(builtin: Builtin, operands: [Expr; N]) -> Expr {
    let span = operands[N - 1].span;
    Expr::new(ExprKind::Builtin(builtin, operands.into()), span)
}

/// Returns the text of the value of `node`. Unlike values, any two texts can be compared.
fn create_text(node: Expr) -> Expr {
    let value = create_builtin(Builtin::Head, [create_builtin(Builtin::Tuple, [node])]);
    create_builtin(Builtin::ToString, [value])
}

/// Makes `condition` hold on the steps to representatives.
fn restrict_condition(condition: &mut Expr, is_representative: &Expr) {
    *condition = create_builtin(
        Builtin::Implies,
        [is_representative.clone(), condition.clone()],
    );
}

/// Makes the actions of `formula` treat the steps to representatives as stuttering.
fn restrict_actions(formula: &mut Temporal, is_representative: &Expr) {
    match formula {
        Temporal::State(_) => {}
        Temporal::Action(action) => match &mut action.kind {
            ExprKind::Builtin(Builtin::ActionOrStutter, operands) => {
                restrict_condition(&mut operands[0], is_representative)
            }
            ExprKind::Builtin(Builtin::ActionAndChange, operands) => {
                operands[0] = create_builtin(
                    Builtin::And,
                    [is_representative.clone(), operands[0].clone()],
                )
            }
            _ => unreachable!("an action has a subscript"),
        },
        Temporal::Not(operand) | Temporal::Always(operand) | Temporal::Eventually(operand) => {
            restrict_actions(operand, is_representative)
        }
        Temporal::And(operands) | Temporal::Or(operands) => {
            (operands.iter_mut()).for_each(|it| restrict_actions(it, is_representative))
        }
    }
}

impl CheckedSpecification {
    /// Returns the function from the values of `key` to the tuples of the representatives' variables.
    fn collect_representatives(
        &self,
        key: &Expr,
        stop: &CancellationToken,
    ) -> Result<Value, SourceError> {
        let mut states = Vec::new();
        self.visit_graph(usize::MAX, stop, &mut |edge| {
            if let Some(NeutralValue::Record(fields)) = edge.new_state {
                let values = Vec::from_iter(fields.into_iter().map(|(_, value)| value));
                states.push(
                    self.import_state(&values)
                        .expect("the interpreter has exported the state"),
                );
            }
            states.len() <= SET_SIZE_LIMIT
        })?;
        let specification = &self.specification;
        if states.len() > SET_SIZE_LIMIT {
            let message = format!(
                "liveness cannot be checked on more than {SET_SIZE_LIMIT} views; give --view off if the model is \
                 finite without the VIEW, or else --skip-liveness"
            );
            return Err(specification.report_error(&Diagnostic::invalid(key.span, message)));
        }
        let interpreter = Interpreter::with_cancellation_token(specification, stop.clone());
        let pairs = states.into_iter().map(|state| {
            let key = interpreter.evaluate(key, &[], Some(&state), None)?;
            Ok((key, Value::Tuple(state.into())))
        });
        let pairs = pairs.collect::<crate::Result<Vec<_>>>();
        pairs
            .map(Value::from_pairs)
            .map_err(|it| specification.report_error(&it))
    }

    /// Returns the specification without a `VIEW` whose cycles are those of this one's views.
    pub fn create_view_graph(self, stop: &CancellationToken) -> Result<Self, SourceError> {
        let (Some(view), Some(mut behavior)) = (
            &self.specification.view,
            self.specification.behavior.clone(),
        ) else {
            return Ok(self);
        };
        let (span, key) = (view.span, create_text(view.clone()));
        let table = self.collect_representatives(&key, stop)?;
        let mut specification = self.specification;
        let mut doubts = Vec::from_iter(specification.find_hidden_read().map(|read| {
            specification.create_doubt(
                DoubtName::View,
                read.0,
                specification.describe_hidden_read(read),
            )
        }));
        for Named { name, .. } in &specification.temporal_properties {
            let message = format!(
                "the model may be infinite without the VIEW, so {name} is checked on the graph of the views"
            );
            doubts.push(specification.create_doubt(DoubtName::View, span, message));
            doubts.last_mut().expect("it has one").property = Some(name.clone());
        }
        specification.search_doubts.extend(doubts);
        let create_node = |kind| Expr::new(kind, span);
        let variables =
            (0..specification.variables.len()).map(|it| create_node(ExprKind::Variable(it)));
        let mut add_definition = |name: &str, level, body| {
            specification.definitions.push(Definition {
                name: name.to_owned(),
                span,
                parameters: Vec::new(),
                body,
                is_recursive: false,
                level,
            });
            create_node(ExprKind::Call(
                specification.definitions.len() - 1,
                Vec::new(),
            ))
        };
        let table = add_definition(
            "all representatives",
            Level::Constant,
            create_node(ExprKind::Constant(table)),
        );
        let representative = create_builtin(Builtin::Apply, [table, key]);
        let representative = add_definition("the representative", Level::State, representative);
        let state = create_node(ExprKind::Builtin(
            Builtin::Tuple,
            variables.clone().collect(),
        ));
        let expected_text = create_text(representative.clone());
        let is_representative = create_builtin(
            Builtin::Equal,
            [create_text(state.clone()), expected_text.clone()],
        );
        let is_representative =
            add_definition("is representative", Level::State, is_representative);
        let assignments = variables.zip(1..).map(|(variable, index)| {
            let value = create_builtin(
                Builtin::Apply,
                [representative.clone(), Expr::create_index(index, span)],
            );
            create_builtin(
                Builtin::Equal,
                [create_builtin(Builtin::Prime, [variable]), value],
            )
        });
        let guard = create_builtin(Builtin::Not, [is_representative.clone()]);
        let step = create_node(ExprKind::Builtin(
            Builtin::And,
            [guard].into_iter().chain(assignments).collect(),
        ));
        let step = add_definition(REPRESENTATIVE_STEP, Level::Action, step);
        behavior.next = create_builtin(Builtin::Or, [step, behavior.next]);

        let conditions = specification
            .action_constraints
            .iter_mut()
            .chain(&mut specification.action_properties);
        conditions.for_each(|it| restrict_condition(&mut it.formula, &is_representative));
        let assumptions = behavior.temporal_assumptions.iter_mut().map(|it| &mut it.1);
        let properties = specification
            .temporal_properties
            .iter_mut()
            .map(|it| &mut it.formula);
        (assumptions.chain(properties)).for_each(|it| restrict_actions(it, &is_representative));
        // Unlike a guard, a constraint leaves the fair actions enabled.
        let next_text = create_text(create_builtin(Builtin::Prime, [state]));
        let is_reached = create_builtin(Builtin::Equal, [next_text, expected_text]);
        specification.action_constraints.push(Named {
            name: REPRESENTATIVE_STEP.to_owned(),
            formula: create_builtin(Builtin::Or, [is_representative, is_reached]),
        });
        (specification.behavior, specification.view) = (Some(behavior), None);
        let mut graph = Self::new(specification, stop);
        graph.outline.has_constraints = self.outline.has_constraints;
        graph.outline.assumptions = self.outline.assumptions;
        Ok(graph)
    }
}
