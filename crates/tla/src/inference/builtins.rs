//! The result of each built-in operator, and the operands on which it cannot fail.

use super::Inference;
use super::calls::{Scope, extend_facts};
use super::facts::Facts;
use super::integers::Integers;
use super::types::Type;
use crate::{Builtin, Expr, ExprKind, TREE_SIZE_LIMIT, ValueKind};

fn create_count_type(max_count: usize) -> Type {
    Type::from_integers(Some(Integers::Range(0, max_count as i64)))
}

/// Returns the results of an arithmetic `builtin`, and whether it has one for all of the operands.
fn apply_arithmetic(builtin: Builtin, left: Integers, right: Integers) -> (Integers, bool) {
    let max_divisor = match right {
        Integers::Range(1.., high) => Some(high),
        _ => None,
    };
    let result = match (builtin, right) {
        (Builtin::Add, _) => left.add(right),
        (Builtin::Subtract, _) => left.add(right.negate()),
        (Builtin::Negate, _) => left.negate(),
        (Builtin::Multiply, _) => left.multiply(right),
        (Builtin::Divide, _) => return (left.join(Integers::Range(0, 0)), max_divisor.is_some()),
        (Builtin::Modulo, Integers::Range(_, high)) => {
            return (Integers::Range(0, (high - 1).max(0)), max_divisor.is_some());
        }
        _ => Integers::Any,
    };
    (result, result != Integers::Any)
}

/// Returns the values of `builtin` on operands of `types`, if it has no operator argument.
fn infer_result(builtin: Builtin, types: &[Type]) -> Type {
    use Builtin::*;
    let list_elements = || types.iter().map(Type::get_elements);
    let join_items = || Type::join_all(types.iter().map(Type::get_items));
    match builtin {
        Not | Equivalent | Equal | NotEqual | In | NotIn | SubsetEq | IsFiniteSet | Less
        | LessEqual | Greater | GreaterEqual | Enabled | Compose | KeepVariables | Unchanged
        | ActionOrStutter | ActionAndChange => Type::create_boolean(),
        SetLiteral => Type::create_set(Type::join_all(types.iter().cloned())),
        Union => Type::create_set(Type::join_all(list_elements())),
        Intersection if types[0].get_elements().is_any => Type::create_set(types[1].get_elements()),
        Intersection | Difference => Type::create_set(types[0].get_elements()),
        PowerSet => Type::create_set(Type::create_set(types[0].get_elements())),
        BigUnion => Type::create_set(types[0].get_elements().get_elements()),
        Product => Type::create_set(Type::create_tuple(list_elements().collect())),
        FunctionSet | Permutations => {
            let items = types[types.len() - 1].get_elements();
            Type::create_set(Type::create_map(types[0].get_elements(), items))
        }
        Range => {
            let bounds = types.iter().filter_map(Type::get_integers);
            Type::create_set(Type::from_integers(bounds.reduce(Integers::join)))
        }
        Nat | Int => Type::create_set(Type::from_integers(Some(Integers::Any))),
        StringSet => Type::create_set(Type::create_string()),
        SeqSet => Type::create_set(Type::create_sequence(types[0].get_elements())),
        Cardinality => {
            let elements = types[0].get_elements().list_values();
            create_count_type(elements.map_or(TREE_SIZE_LIMIT, |it| it.len()))
        }
        Tuple => Type::create_tuple(types.to_vec()),
        Apply => types[0].select_items(&types[1]),
        Domain => Type::create_set(types[0].get_keys()),
        SingletonFunction => Type::create_map(types[0].clone(), types[1].clone()),
        MergeFunctions => {
            let keys = Type::join_all(types.iter().map(Type::get_keys));
            Type::create_map(keys, join_items())
        }
        Len => create_count_type(TREE_SIZE_LIMIT),
        Concat | Tail | SubSeq => Type {
            has_all_strings: types[0].may_have_kind(ValueKind::String),
            ..Type::create_sequence(join_items())
        },
        Append => Type::create_sequence(types[0].get_items().join(&types[1])),
        Head => types[0].get_items(),
        SetToSeq => Type::create_sequence(types[0].get_elements()),
        ToString => Type::create_string(),
        Unsupported => Type::default(),
        _ => Type::create_any(),
    }
}

impl<'a> Inference<'a> {
    pub(super) fn infer_builtin(
        &mut self,
        node: &'a Expr,
        builtin: Builtin,
        nodes: &'a [Expr],
        scope: &Scope<'a>,
    ) -> Facts<'a> {
        use Builtin::*;
        match builtin {
            MappedVariable => {
                let mut facts = self.infer_facts(&nodes[0], scope);
                if self.has_mapped_primes {
                    facts.value_type = Type::create_any();
                }
                return facts;
            }
            SelectSeq | SortSeq | FoldLeft => return self.infer_iteration(builtin, nodes, scope),
            _ => {}
        }
        let mut operands = match builtin {
            And | Or | If => self.infer_list(nodes, scope),
            _ => Vec::from_iter(nodes.iter().map(|it| self.infer_operand(it, scope))),
        };
        if let (Print, [message, _]) | (Assert, [_, message]) = (builtin, &operands[..]) {
            self.findings.printed_read = self.findings.printed_read.or(message.read);
        }
        let boolean = Facts::combine(Type::create_boolean(), &[]);
        let mut facts = match builtin {
            // The variable may not be assigned yet.
            Prime => Facts {
                value_type: self.infer_primed_type(&operands[0]),
                variables: (operands[0].variables.iter().map(|it| (it.0, true))).collect(),
                is_partial: true,
                is_variable: false,
                ..operands.swap_remove(0)
            },
            // `find_hidden_read` has shown that these two assign a hidden variable, and do not test it.
            Unchanged if !self.is_operand => Facts {
                is_partial: true,
                ..boolean
            },
            Equal
                if self.assign_variable(&operands[0], &operands[1].value_type)
                    && !self.is_operand =>
            {
                *(self
                    .findings
                    .hidden_assignments
                    .entry(node.span)
                    .or_default()) |= operands[1].is_partial;
                Facts {
                    is_partial: true,
                    ..boolean
                }
            }
            If => {
                let value = Facts::join(&operands.split_off(1));
                self.infer_conditional(operands, value)
            }
            And | Or | Implies => self.infer_conditional(operands, boolean),
            // No result depends on a message.
            Print => Facts {
                read: operands[1].read,
                ..Facts::combine(operands[1].value_type.clone(), &operands)
            },
            Assert => {
                self.require(false, &mut operands[0]);
                Facts::combine(boolean.value_type, &operands[..1])
            }
            _ => self.infer_operator(builtin, nodes, &mut operands),
        };
        let is_closed = || !node.contains_node(&|it| !self.is_constant_node(it));
        if matches!(builtin, Range | SetLiteral | Union | Difference | Product) && is_closed() {
            facts.constant = Some(node);
        }
        facts
    }

    /// The invariants do not bound the next state.
    fn infer_primed_type(&self, operand: &Facts) -> Type {
        let unprimed = match (&operand.variables[..], self.declared_types.is_empty()) {
            (_, true) => operand.value_type.clone(),
            (&[(variable, _)], _) if operand.is_variable => self.variable_types[variable].clone(),
            _ => operand.value_type.map_integers(|_| Integers::Any),
        };
        unprimed.map_integers(Integers::convert_from_next_state)
    }

    fn is_constant_node(&self, node: &Expr) -> bool {
        match node.kind {
            ExprKind::Local(..) | ExprKind::Variable(_) => false,
            ExprKind::Call(id, _) => {
                self.specification.definitions[id].level == crate::Level::Constant
            }
            _ => true,
        }
    }

    /// Describes a `builtin` whose operands are all values. One without an arm may fail on any operand.
    fn infer_operator(
        &mut self,
        builtin: Builtin,
        nodes: &[Expr],
        operands: &mut [Facts<'a>],
    ) -> Facts<'a> {
        use Builtin::*;
        let types = Vec::from_iter(operands.iter().map(|it| it.value_type.clone()));
        let mut result = infer_result(builtin, &types);
        if matches!(builtin, SetToSeq | ToString) {
            self.record_ordered_operand(&nodes[0], &types[0]);
        }
        match builtin {
            Tuple | SingletonFunction => {}
            Not | Equivalent => self.require_kind(ValueKind::Bool, operands),
            Less | LessEqual | Greater | GreaterEqual => {
                self.require_kind(ValueKind::Int, operands);
            }
            Add | Subtract | Multiply | Divide | Modulo | Negate | Power | BitAnd | BitOr
            | BitXor => {
                let bounds = (types[0].get_integers()).zip(types[types.len() - 1].get_integers());
                let outcome = bounds.map(|(left, right)| apply_arithmetic(builtin, left, right));
                result = Type::from_integers(outcome.map(|it| it.0));
                self.require_kind(ValueKind::Int, operands);
                self.require_all(outcome.is_none_or(|it| it.1), operands);
            }
            Equal | NotEqual => {
                self.require_all(types[0].join(&types[1]).is_comparable(), operands);
            }
            SetLiteral => self.require_all(nodes.len() < 2 || result.is_comparable(), operands),
            Union => {
                self.require_kind(ValueKind::Set, operands);
                self.require_all(result.is_comparable(), operands);
            }
            In | NotIn | SubsetEq | Intersection | Difference => {
                self.require_membership(builtin, nodes, operands);
            }
            Range => {
                let elements = result.get_elements().list_values();
                self.require_kind(ValueKind::Int, operands);
                self.require_all(elements.is_some(), operands);
            }
            FunctionSet => {
                if let Some(keys) = self.evaluate_domain(&operands[0]) {
                    let items = vec![types[1].get_elements()];
                    result = Type::create_set(Type::create_record(keys, items));
                }
                self.require_all(false, operands);
            }
            Cardinality => self.require_kind(ValueKind::Set, operands),
            Apply if let [function, key] = operands => self.require_key(function, key),
            Domain => self.require_kind(ValueKind::Function, operands),
            MergeFunctions => {
                self.require_kind(ValueKind::Function, operands);
                self.require_all(result.get_keys().is_comparable(), operands);
            }
            Len | Append => self.require(types[0].is_sequence(), &mut operands[0]),
            // If the first operand is a sequence, no hidden value decides what the second must be.
            Concat if types[0].is_sequence() => {
                self.require(types[1].is_sequence(), &mut operands[1]);
            }
            _ => {
                self.require_all(false, operands);
                return Facts {
                    is_partial: true,
                    ..Facts::combine(result, operands)
                };
            }
        }
        Facts::combine(result, operands)
    }

    /// Accounts for a `builtin` that tests whether values are in its second operand.
    fn require_membership(&mut self, builtin: Builtin, nodes: &[Expr], operands: &mut [Facts]) {
        let elements = operands[1].value_type.get_elements();
        let is_single = matches!(builtin, Builtin::In | Builtin::NotIn);
        let tested = match is_single {
            true => operands[0].value_type.clone(),
            false => operands[0].value_type.get_elements(),
        };
        match builtin {
            Builtin::In => self.assign_variable(&operands[0], &elements),
            Builtin::SubsetEq => {
                self.assign_variable(&operands[0], &Type::create_set(elements.clone()))
            }
            _ => false,
        };
        self.require_kind(ValueKind::Set, &mut operands[usize::from(is_single)..]);
        // A set that is not listed is evaluated only as far as the tested values require.
        let is_strict = |index: usize| {
            let is_literal = matches!(nodes[index].kind, ExprKind::Builtin(Builtin::SetLiteral, _));
            !operands[index].is_partial || is_literal && !elements.may_have_kind(ValueKind::Set)
        };
        let is_safe = is_strict(1)
            && (builtin != Builtin::Intersection || is_strict(0))
            && tested.join(&elements).is_comparable();
        self.require_all(is_safe, operands);
    }

    /// Describes a `builtin` that applies an operator to the items of a sequence.
    fn infer_iteration(
        &mut self,
        builtin: Builtin,
        nodes: &'a [Expr],
        scope: &Scope<'a>,
    ) -> Facts<'a> {
        let is_fold = builtin == Builtin::FoldLeft;
        let sequence = self.infer_facts(&nodes[if is_fold { 2 } else { 0 }], scope);
        let item = sequence.create_part(sequence.value_type.get_items());
        let (result, step) = if is_fold {
            let mut result = Facts::join(&[self.infer_facts(&nodes[1], scope)]);
            for iteration in 0.. {
                let step = self.apply_lambda(&nodes[0], vec![result.clone(), item.clone()], scope);
                let previous = result;
                result = extend_facts(&previous, &step, iteration);
                if result == previous || self.is_exhausted() {
                    break;
                }
            }
            (result.value_type.clone(), result)
        } else {
            let step = self.apply_lambda(&nodes[1], vec![item.clone(); 2], scope);
            (Type::create_sequence(item.value_type), step)
        };
        let mut operands = [sequence, step];
        self.require_all(false, &mut operands);
        Facts::combine(result, &operands)
    }
}
