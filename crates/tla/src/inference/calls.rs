//! Scopes, and calls of operators. A call is analyzed with the facts of its arguments.

use std::cell::OnceCell;
use std::ptr;
use std::rc::Rc;

use super::facts::Facts;
use super::types::Type;
use super::{Inference, extend_type};
use crate::{Definition, DefinitionId, Expr, ExprKind, Level, LocalId};

#[derive(Clone, Default)]
pub struct Scope<'a>(Option<Rc<(Frame<'a>, Scope<'a>)>>);

enum Frame<'a> {
    Argument(LocalId, Argument<'a>),
    /// With the facts of those without parameters, once they are known.
    Definitions(&'a [(LocalId, Definition)], Vec<OnceCell<Facts<'a>>>),
}

#[derive(Clone)]
enum Argument<'a> {
    /// For an operator, what holds for all of its results.
    Value(Facts<'a>),
    /// A `LAMBDA` and its scope.
    Operator(&'a Expr, Scope<'a>),
}

/// A recursive definition whose fixed point is being computed.
pub struct Recursion<'a> {
    definition: &'a Definition,
    /// Identifies the scope of `definition`.
    home: Option<*const (Frame<'a>, Scope<'a>)>,
    /// The arguments of the recursive calls in the current iteration.
    calls: Vec<Vec<Facts<'a>>>,
    result: Facts<'a>,
}

impl<'a> Scope<'a> {
    fn add_frame(&self, frame: Frame<'a>) -> Self {
        Self(Some(Rc::new((frame, self.clone()))))
    }

    pub fn bind_value(&self, local: LocalId, value: Facts<'a>) -> Self {
        self.add_frame(Frame::Argument(local, Argument::Value(value)))
    }

    pub fn bind_definitions(&self, definitions: &'a [(LocalId, Definition)]) -> Self {
        let cells = vec![OnceCell::new(); definitions.len()];
        self.add_frame(Frame::Definitions(definitions, cells))
    }

    fn bind_arguments(
        &self,
        parameters: &[LocalId],
        arguments: impl IntoIterator<Item = Argument<'a>>,
    ) -> Self {
        (parameters.iter().zip(arguments)).fold(self.clone(), |scope, (&local, argument)| {
            scope.add_frame(Frame::Argument(local, argument))
        })
    }
}

/// Returns facts that cover `old` and `new`, for `iteration` of a fixed point.
pub fn extend_facts<'a>(old: &Facts<'a>, new: &Facts<'a>, iteration: usize) -> Facts<'a> {
    Facts {
        value_type: extend_type(&old.value_type, &new.value_type, iteration),
        ..Facts::join(&[old.clone(), new.clone()])
    }
}

impl<'a> Inference<'a> {
    /// Within a recursion, facts may rest on a result that is not final.
    fn are_facts_reusable(&self) -> bool {
        self.is_operand && self.recursions.is_empty()
    }

    pub(super) fn infer_call(
        &mut self,
        call: &'a Expr,
        id: DefinitionId,
        arguments: &'a [Expr],
        scope: &Scope<'a>,
    ) -> Facts<'a> {
        if let Some(facts) = self.known_calls.get(&id).filter(|_| self.is_operand) {
            return facts.clone();
        }
        let definition = &self.specification.definitions[id];
        let mut facts = self.infer_definition(definition, &Scope::default(), arguments, scope);
        if arguments.is_empty() && definition.level == Level::Constant {
            facts.constant = Some(call);
        }
        if arguments.is_empty() && self.are_facts_reusable() {
            self.known_calls.insert(id, facts.clone());
        }
        facts
    }

    pub(super) fn infer_local(
        &mut self,
        id: LocalId,
        arguments: &'a [Expr],
        scope: &Scope<'a>,
    ) -> Facts<'a> {
        let mut outer = scope;
        loop {
            let (frame, parent) = &**outer.0.as_ref().expect("every local is bound");
            match frame {
                Frame::Argument(local, Argument::Value(value)) if *local == id => {
                    let mut operands = self.infer_opaque_arguments(arguments, scope);
                    self.require_all(false, &mut operands);
                    return value.clone();
                }
                Frame::Argument(local, Argument::Operator(lambda, home)) if *local == id => {
                    let values = self.infer_list(arguments, scope);
                    return self.apply_lambda(lambda, values, home);
                }
                Frame::Definitions(definitions, cells)
                    if let Some(index) = definitions.iter().position(|it| it.0 == id) =>
                {
                    if let Some(facts) = cells[index].get().filter(|_| self.is_operand) {
                        return facts.clone();
                    }
                    let facts =
                        self.infer_definition(&definitions[index].1, outer, arguments, scope);
                    if arguments.is_empty() && self.are_facts_reusable() {
                        _ = cells[index].set(facts.clone());
                    }
                    return facts;
                }
                _ => outer = parent,
            }
        }
    }

    /// Applies `lambda`, whose scope is `scope`.
    pub(super) fn apply_lambda(
        &mut self,
        lambda: &'a Expr,
        values: Vec<Facts<'a>>,
        scope: &Scope<'a>,
    ) -> Facts<'a> {
        let ExprKind::Lambda(parameters, body) = &lambda.kind else {
            unreachable!("every operator argument is a LAMBDA");
        };
        let values = values.into_iter().map(Argument::Value);
        self.infer_facts(body, &scope.bind_arguments(parameters, values))
    }

    /// Describes `arguments`, of which an operator is applied to any values and variables.
    fn infer_opaque_arguments(
        &mut self,
        arguments: &'a [Expr],
        scope: &Scope<'a>,
    ) -> Vec<Facts<'a>> {
        let infer_argument = |argument: &'a Expr| match &argument.kind {
            ExprKind::Lambda(parameters, _) => {
                let variables = 0..self.variable_types.len();
                let value = Facts {
                    variables: variables.flat_map(|it| [(it, false), (it, true)]).collect(),
                    ..Facts::combine(Type::create_any(), &[])
                };
                self.apply_lambda(argument, vec![value; parameters.len()], scope)
            }
            _ => self.infer_operand(argument, scope),
        };
        arguments.iter().map(infer_argument).collect()
    }

    /// `home` is the scope of `definition`, and `scope` that of `arguments`.
    fn infer_definition(
        &mut self,
        definition: &'a Definition,
        home: &Scope<'a>,
        arguments: &'a [Expr],
        scope: &Scope<'a>,
    ) -> Facts<'a> {
        if definition.is_recursive {
            let arguments = self.infer_opaque_arguments(arguments, scope);
            return self.infer_recursion(definition, home, arguments);
        }
        let arguments = Vec::from_iter(arguments.iter().map(|argument| match argument.kind {
            ExprKind::Lambda(..) => Argument::Operator(argument, scope.clone()),
            _ => Argument::Value(self.infer_operand(argument, scope)),
        }));
        let inner = home.bind_arguments(&definition.parameters, arguments);
        self.infer_facts(&definition.body, &inner)
    }

    /// A recursion need not end, so it may depend on no hidden value.
    fn infer_recursion(
        &mut self,
        definition: &'a Definition,
        home: &Scope<'a>,
        mut arguments: Vec<Facts<'a>>,
    ) -> Facts<'a> {
        self.require_all(false, &mut arguments);
        // A local definition can be active with another scope, through an enclosing recursion.
        let is_active = |it: &&mut Recursion<'a>| {
            ptr::eq(it.definition, definition) && it.home == home.0.as_ref().map(Rc::as_ptr)
        };
        if let Some(recursion) = self.recursions.iter_mut().find(is_active) {
            recursion.calls.push(arguments);
            return recursion.result.clone();
        }
        let mut result = Facts {
            is_partial: true,
            ..Facts::default()
        };
        for iteration in 0.. {
            self.recursions.push(Recursion {
                definition,
                home: home.0.as_ref().map(Rc::as_ptr),
                calls: Vec::new(),
                result: result.clone(),
            });
            let values = arguments.iter().cloned().map(Argument::Value);
            let inner = home.bind_arguments(&definition.parameters, values);
            let body = self.infer_facts(&definition.body, &inner);
            let calls = self.recursions.pop().expect("it was pushed above").calls;
            let new_arguments = calls.iter().fold(arguments.clone(), |old, new| {
                let pairs = old.iter().zip(new);
                (pairs.map(|(old, new)| extend_facts(old, new, iteration))).collect()
            });
            let new_result = extend_facts(&result, &body, iteration);
            if (&new_result, &new_arguments) == (&result, &arguments) || self.is_exhausted() {
                break;
            }
            (result, arguments) = (new_result, new_arguments);
        }
        self.require(false, &mut result);
        result
    }
}
