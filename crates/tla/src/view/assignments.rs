//! Decides whether the assignment of a variable that a `VIEW` hides can fail in one state, and not in another
//! with the same view.
//!
//! Each hidden variable gets a [`Shape`] that its initial values have and its assignments preserve. An operator
//! may read a hidden value if that shape and the visible operands decide whether it fails. Whatever a hidden
//! condition may skip must be unable to fail. See `journal/design/hidden-errors.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::shape::{Shape, is_same_expression};
use crate::limits::grow_stack;
use crate::{
    Binder, Bound, Builtin, Definition, Expr, ExprKind, LocalId, Pattern, Span, Specification,
    Value, VariableId,
};

/// Where a formula depends on a hidden variable.
pub type HiddenRead = (Span, VariableId);
type Inference<T> = Result<T, HiddenRead>;

/// The analysis of one assignment enters at most this many definitions.
const MAX_EXPANSION_COUNT: usize = 10_000;

/// The assignments of hidden variables in the next-state relation, and the names that are in their scopes.
#[derive(Default)]
pub struct HiddenAssignments<'a> {
    pub values: Vec<(VariableId, &'a Expr)>,
    /// The definitions of the `LET`s around actions.
    pub locals: HashMap<LocalId, &'a Definition>,
    /// By parameter of an action, its arguments.
    pub arguments: HashMap<LocalId, Vec<&'a Expr>>,
    /// Those of the existential quantifiers around actions.
    pub bounds: Vec<&'a Bound>,
}

/// What is known about an expression whose failure does not depend on a hidden variable.
#[derive(Clone, Default)]
struct Facts<'a> {
    shape: Shape<'a>,
    /// A hidden variable on which its value depends.
    read: Option<HiddenRead>,
    /// It fails in no state.
    is_total: bool,
}

impl<'a> Facts<'a> {
    /// Describes a result of `shape` that depends on `operands`, and fails only if one of them does.
    fn combine(shape: Shape<'a>, operands: &[Self]) -> Self {
        Self {
            shape,
            read: operands.iter().find_map(|it| it.read),
            is_total: operands.iter().all(|it| it.is_total),
        }
    }

    /// Describes the value of one of `alternatives`.
    fn join(alternatives: &[Self]) -> Self {
        let shapes = alternatives.iter().map(|it| it.shape.clone());
        Self::combine(
            shapes
                .reduce(|left, right| left.join(&right))
                .unwrap_or_default(),
            alternatives,
        )
    }

    /// Accounts for an operator that may fail on this operand.
    fn require_visible(&mut self) -> Inference<()> {
        self.is_total = false;
        self.read.map_or(Ok(()), Err)
    }

    /// Accounts for an operator that fails unless this operand has the shape `expected`.
    fn require_shape(&mut self, expected: &Shape<'a>) -> Inference<()> {
        match self.shape.is_within(expected) {
            true => Ok(()),
            false => self.require_visible(),
        }
    }

    /// Accounts for `skipped` expressions, whose evaluation depends on this value.
    fn require_total(&self, skipped: &[Self]) -> Inference<()> {
        (self.read.filter(|_| skipped.iter().any(|it| !it.is_total))).map_or(Ok(()), Err)
    }
}

impl<'a> HiddenAssignments<'a> {
    /// Returns a use of one of the `hidden` variables that may decide whether an assignment fails.
    pub fn find_partial_read(
        self,
        specification: &'a Specification,
        init: &'a Expr,
        hidden: &BTreeSet<VariableId>,
    ) -> Option<HiddenRead> {
        let bindings = self.bounds.iter().filter_map(|bound| match bound.pattern {
            Pattern::Name(id) => Some((id, Facts::combine(Shape::from_elements(&bound.set), &[]))),
            Pattern::Tuple(_) => None,
        });
        let mut analysis = Analysis {
            specification,
            shapes: hidden.iter().map(|&it| (it, Shape::Any)).collect(),
            locals: self.locals,
            arguments: self.arguments,
            bindings: HashMap::new(),
            active_recursions: HashSet::new(),
            expansion_count: 0,
        };
        analysis.infer_initial_shapes(init);
        analysis.bindings.extend(bindings);
        loop {
            let previous_shapes = analysis.shapes.clone();
            for &(variable, value) in &self.values {
                analysis.expansion_count = 0;
                let shape = match analysis.infer_facts(value) {
                    Ok(facts) => facts.shape.join(&analysis.shapes[&variable]),
                    Err(read) => return Some(read),
                };
                analysis.shapes.insert(variable, shape);
            }
            if analysis.shapes == previous_shapes {
                return None;
            }
        }
    }
}

struct Analysis<'a> {
    specification: &'a Specification,
    /// By hidden variable.
    shapes: BTreeMap<VariableId, Shape<'a>>,
    locals: HashMap<LocalId, &'a Definition>,
    arguments: HashMap<LocalId, Vec<&'a Expr>>,
    /// The parameters of the entered definitions, each `@`, and the variables that are bound around actions.
    bindings: HashMap<LocalId, Facts<'a>>,
    active_recursions: HashSet<*const Definition>,
    expansion_count: usize,
}

/// Returns the variable that `node` is.
pub fn get_variable(node: &Expr) -> Option<VariableId> {
    match &node.kind {
        ExprKind::Variable(variable) => Some(*variable),
        ExprKind::Builtin(Builtin::MappedVariable, operands) => get_variable(&operands[0]),
        _ => None,
    }
}

impl<'a> Analysis<'a> {
    /// A variable that `init` uses otherwise than in `v = e` or `v \in S` may have any value.
    fn infer_initial_shapes(&mut self, init: &'a Expr) {
        let mut shapes = BTreeMap::<VariableId, Shape>::new();
        let (mut pending, mut entered) = (vec![init], HashSet::new());
        while let Some(node) = pending.pop() {
            let (variable, shape) = match &node.kind {
                ExprKind::Variable(variable) => (*variable, Shape::Any),
                ExprKind::Builtin(Builtin::Equal, operands)
                    if let Some(variable) = get_variable(&operands[0]) =>
                {
                    self.expansion_count = 0;
                    (
                        variable,
                        self.infer_facts(&operands[1]).unwrap_or_default().shape,
                    )
                }
                ExprKind::Builtin(Builtin::In, operands)
                    if let Some(variable) = get_variable(&operands[0]) =>
                {
                    (variable, Shape::from_elements(&operands[1]))
                }
                kind => {
                    if let ExprKind::Call(id, _) = kind
                        && entered.insert(id)
                    {
                        pending.push(&self.specification.definitions[*id].body);
                    }
                    node.visit_children(|child| pending.push(child));
                    continue;
                }
            };
            (shapes
                .entry(variable)
                .and_modify(|it| *it = it.join(&shape)))
            .or_insert(shape);
        }
        for (variable, shape) in &mut self.shapes {
            *shape = shapes.remove(variable).unwrap_or_default();
        }
    }

    fn infer_list(
        &mut self,
        nodes: impl IntoIterator<Item = &'a Expr>,
    ) -> Inference<Vec<Facts<'a>>> {
        (nodes
            .into_iter()
            .map(|node| grow_stack(|| self.infer_facts(node))))
        .collect()
    }

    fn infer_with_bindings(
        &mut self,
        bindings: impl IntoIterator<Item = (LocalId, Facts<'a>)>,
        body: &'a Expr,
    ) -> Inference<Facts<'a>> {
        let outer_bindings = self.bindings.clone();
        self.bindings.extend(bindings);
        let facts = grow_stack(|| self.infer_facts(body));
        self.bindings = outer_bindings;
        facts
    }

    fn infer_facts(&mut self, node: &'a Expr) -> Inference<Facts<'a>> {
        match &node.kind {
            ExprKind::Constant(value) => Ok(Facts::combine(Shape::from_value(value), &[])),
            ExprKind::Variable(variable) => Ok(Facts {
                shape: self.shapes.get(variable).cloned().unwrap_or_default(),
                read: (self.shapes.contains_key(variable)).then_some((node.span, *variable)),
                is_total: true,
            }),
            ExprKind::Call(id, arguments) => {
                self.infer_call(&self.specification.definitions[*id], arguments)
            }
            ExprKind::Local(id, arguments) if let Some(&definition) = self.locals.get(id) => {
                self.infer_call(definition, arguments)
            }
            ExprKind::Local(id, arguments) if arguments.is_empty() => match self.bindings.get(id) {
                Some(facts) => Ok(facts.clone()),
                // A bound variable has no arguments. An argument may mention its parameter in a nested call.
                None => {
                    let arguments = self.arguments.insert(*id, Vec::new()).unwrap_or_default();
                    let alternatives = self.infer_list(arguments.iter().copied());
                    self.arguments.insert(*id, arguments);
                    Ok(Facts::join(&alternatives?))
                }
            },
            ExprKind::Let(definitions, body) => {
                (self.locals).extend(definitions.iter().map(|(id, it)| (*id, it)));
                grow_stack(|| self.infer_facts(body))
            }
            ExprKind::Builtin(builtin, operands) => self.infer_builtin(*builtin, operands),
            ExprKind::Record(fields) => {
                let items = self.infer_list(fields.iter().map(|field| &field.1))?;
                let keys = fields.iter().map(|field| Value::String(field.0.clone()));
                let shapes = keys.zip(items.iter().map(|it| it.shape.clone()));
                Ok(Facts::combine(Shape::Fields(shapes.collect()), &items))
            }
            ExprKind::Case(arms, other) => {
                let mut conditions = self.infer_list(arms.iter().map(|arm| &arm.0))?;
                if other.is_none() {
                    conditions.iter_mut().try_for_each(Facts::require_visible)?;
                }
                let values =
                    self.infer_list(arms.iter().map(|arm| &arm.1).chain(other.as_deref()))?;
                infer_conditional(conditions, Facts::join(&values))
            }
            ExprKind::Except(function, updates) => {
                let mut function = grow_stack(|| self.infer_facts(function))?;
                for update in updates {
                    function = self.infer_update(function, &update.path, update)?;
                }
                Ok(function)
            }
            ExprKind::Binder(Binder::Function, bounds, body) => {
                let mut operands = self.infer_list(bounds.iter().map(|bound| &bound.set))?;
                operands.iter_mut().try_for_each(Facts::require_visible)?;
                let item = grow_stack(|| self.infer_facts(body))?;
                let is_variable = |it: &Expr| matches!(it.kind, ExprKind::Variable(_));
                let is_local = |it: &Expr| matches!(it.kind, ExprKind::Local(..));
                let shape = match &bounds[..] {
                    [bound]
                        if !bound.set.contains_node(&is_local)
                            && (self.specification.find_used_node([&bound.set], is_variable))
                                .is_none() =>
                    {
                        Shape::Table(&bound.set, item.shape.clone().into())
                    }
                    _ => Shape::Function,
                };
                operands.push(item);
                Ok(Facts::combine(shape, &operands))
            }
            kind => {
                let mut children = Vec::new();
                node.visit_children(|child| children.push(child));
                let shape = match kind {
                    ExprKind::Binder(Binder::Filter | Binder::Map, ..) => Shape::Set,
                    _ => Shape::Any,
                };
                infer_partial_operator(shape, self.infer_list(children)?)
            }
        }
    }

    fn infer_call(
        &mut self,
        definition: &'a Definition,
        arguments: &'a [Expr],
    ) -> Inference<Facts<'a>> {
        let mut operands = self.infer_list(arguments)?;
        self.expansion_count += 1;
        if self.expansion_count > MAX_EXPANSION_COUNT
            && let Some(&variable) = self.shapes.keys().next()
        {
            return Err((definition.span, variable));
        }
        if !definition.is_recursive {
            let parameters = definition.parameters.iter().copied();
            return self.infer_with_bindings(parameters.zip(operands), &definition.body);
        }
        if self.active_recursions.insert(definition) {
            let parameters = definition
                .parameters
                .iter()
                .map(|&it| (it, Facts::default()));
            let body = self.infer_with_bindings(parameters, &definition.body);
            self.active_recursions
                .remove(&std::ptr::from_ref(definition));
            operands.push(body?);
        }
        infer_partial_operator(Shape::Any, operands)
    }

    /// Describes `function` after `update`, of whose path `keys` are the rest.
    fn infer_update(
        &mut self,
        mut function: Facts<'a>,
        keys: &'a [Expr],
        update: &'a crate::Update,
    ) -> Inference<Facts<'a>> {
        let Some((key, other_keys)) = keys.split_first() else {
            return self.infer_with_bindings([(update.old_value, function)], &update.value);
        };
        function.require_shape(&Shape::Function)?;
        let mut key_facts = self.infer_facts(key)?;
        key_facts.require_visible()?;
        let item = infer_item(&function, key, key_facts);
        let old_item = match &item {
            Ok(item) => item.clone(),
            Err(_) => Facts {
                shape: Shape::Any,
                ..function.clone()
            },
        };
        let new_item = self.infer_update(old_item, other_keys, update)?;
        match function.shape.select_items(key) {
            Some(shapes) => shapes
                .into_iter()
                .for_each(|it| *it = it.join(&new_item.shape)),
            // A key outside the domain skips the new value.
            None => function.require_total(std::slice::from_ref(&new_item))?,
        }
        function.is_total &= item.is_ok_and(|it| it.is_total);
        Ok(Facts::combine(
            function.shape.clone(),
            &[function, new_item],
        ))
    }

    fn infer_builtin(&mut self, builtin: Builtin, nodes: &'a [Expr]) -> Inference<Facts<'a>> {
        use Builtin::*;
        use Shape::{Any, Boolean, Function, Integer, Sequence, Set};
        let mut operands = self.infer_list(nodes)?;
        let has_operand = |shape: &Shape| operands.iter().any(|it| it.shape.is_within(shape));
        let is_empty = |node: &Expr| match &node.kind {
            ExprKind::Constant(Value::Set(items) | Value::Tuple(items)) => items.is_empty(),
            ExprKind::Builtin(SetLiteral | Tuple, items) => items.is_empty(),
            _ => false,
        };
        // The shapes that the operands must have, of which the last is repeated, and that of the result.
        let (expected, result) = match builtin {
            MappedVariable => return Ok(operands.swap_remove(0)),
            // The variable may not be assigned yet.
            Prime => {
                return Ok(Facts {
                    is_total: false,
                    ..operands.swap_remove(0)
                });
            }
            Apply => return infer_item(&operands[0], &nodes[1], operands[1].clone()),
            If => {
                // A maximum returns an operand that its comparison has evaluated to an integer.
                if let ExprKind::Builtin(Less | LessEqual | Greater | GreaterEqual, compared) =
                    &nodes[0].kind
                {
                    for (node, facts) in nodes.iter().zip(&mut operands) {
                        if compared.iter().any(|it| is_same_expression(it, node)) {
                            (facts.shape, facts.is_total) = (Integer, true);
                        }
                    }
                }
                let value = Facts::join(&operands.split_off(1));
                return infer_conditional(operands, value);
            }
            And | Or | Implies => return infer_conditional(operands, Facts::combine(Boolean, &[])),
            Tuple => (
                vec![Any],
                Shape::from_items(operands.iter().map(|it| it.shape.clone())),
            ),
            Not | Equivalent => (vec![Boolean], Boolean),
            // A sum of two hidden values, like a product, can overflow within a few steps.
            Add | Subtract if operands.iter().any(|it| it.read.is_none()) => {
                (vec![Integer], Integer)
            }
            Divide | Modulo if matches!(nodes[1].kind, ExprKind::Constant(Value::Int(1..))) => {
                (vec![Integer], Integer)
            }
            Negate => (vec![Integer], Integer),
            Less | LessEqual | Greater | GreaterEqual => (vec![Integer], Boolean),
            Equal | NotEqual if has_operand(&Integer) => (vec![Integer], Boolean),
            Equal | NotEqual if has_operand(&Boolean) => (vec![Boolean], Boolean),
            Equal | NotEqual if nodes.iter().any(is_empty) => (
                vec![if has_operand(&Set) { Set } else { Sequence }],
                Boolean,
            ),
            SetLiteral if nodes.len() < 2 => (vec![Any], Set),
            SetLiteral => (vec![Integer], Set),
            Union | Intersection | Difference => (vec![Set], Set),
            In | NotIn if operands[0].read.is_none() && operands[1].read.is_some() => {
                (vec![Any, Set], Boolean)
            }
            Cardinality => (vec![Set], Integer),
            Len => (vec![Sequence], Integer),
            Append => (vec![Sequence, Any], Sequence),
            Concat if has_operand(&Sequence) => (vec![Sequence], Sequence),
            Domain => (vec![Function], Set),
            SingletonFunction => (vec![Any], Function),
            MergeFunctions => (vec![Function], Function),
            Add | Subtract | Multiply | Divide | Modulo | Power => {
                return infer_partial_operator(Integer, operands);
            }
            Equal | NotEqual | In | NotIn | SubsetEq => {
                return infer_partial_operator(Boolean, operands);
            }
            Range | PowerSet | BigUnion => return infer_partial_operator(Set, operands),
            _ => return infer_partial_operator(Any, operands),
        };
        for (index, operand) in operands.iter_mut().enumerate() {
            operand.require_shape(&expected[index.min(expected.len() - 1)])?;
        }
        Ok(Facts::combine(result, &operands))
    }
}

/// Describes an operator that may fail on any of its `operands`, and otherwise has a result of `shape`.
fn infer_partial_operator<'a>(
    shape: Shape<'a>,
    mut operands: Vec<Facts<'a>>,
) -> Inference<Facts<'a>> {
    operands.iter_mut().try_for_each(Facts::require_visible)?;
    Ok(Facts {
        shape,
        ..Facts::default()
    })
}

/// Describes `conditions`, each of which may skip the later ones and `value`.
fn infer_conditional<'a>(conditions: Vec<Facts<'a>>, mut value: Facts<'a>) -> Inference<Facts<'a>> {
    for mut condition in conditions.into_iter().rev() {
        condition.require_shape(&Shape::Boolean)?;
        condition.require_total(std::slice::from_ref(&value))?;
        value = Facts::combine(value.shape.clone(), &[condition, value]);
    }
    Ok(value)
}

/// Describes `function[key]`.
fn infer_item<'a>(
    function: &Facts<'a>,
    key: &Expr,
    mut key_facts: Facts<'a>,
) -> Inference<Facts<'a>> {
    key_facts.require_visible()?;
    let mut shape = function.shape.clone();
    let is_field = matches!(
        (&shape, &key.kind),
        (Shape::Fields(_), ExprKind::Constant(_))
    );
    let Some(items) = shape.select_items(key) else {
        return infer_partial_operator(Shape::Any, vec![function.clone()]);
    };
    let items = items.into_iter().map(|it| it.clone());
    let item = items.reduce(|left, right| left.join(&right));
    Ok(Facts {
        is_total: function.is_total && is_field && item.is_some(),
        shape: item.unwrap_or_default(),
        read: function.read,
    })
}
