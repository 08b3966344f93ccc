//! Membership and inclusion, which follow the structure of a set instead of enumerating it.

use fleetcheck_tla::{Binder, Builtin};

use super::application::enter_applied_item;
use super::asymmetries::UNNAMED_SITE;
use super::speculation::Optimization;
use super::validation::{is_listed, validate_set};
use super::{Evaluator, binders, branches, calls};
use crate::code::{Node, NodeKind};
use crate::fault::{Fallible, Fault, require};
use crate::lazy::{self, test_value};
use crate::value::{Kind, Value, sets};

/// Evaluates `element \in set`. `element` may be lazy.
#[inline]
pub(super) fn test_membership(
    evaluator: &mut Evaluator,
    element: Value,
    set: &Node,
) -> Fallible<bool> {
    validate_set(evaluator, set)?;
    test_validated(evaluator, element, set)
}

/// The same for a `set` that has passed [`validate_set`], or is an operand of one that has.
pub(super) fn test_validated(
    evaluator: &mut Evaluator,
    element: Value,
    set: &Node,
) -> Fallible<bool> {
    if set.is_symbolic {
        let classify_codes = |evaluator: &mut Evaluator| {
            test_value(evaluator, element, |it, element| {
                test_structure(it, element, set)
            })
        };
        if set.facts.is_constant()
            && evaluator.reader.find_classifiable_slot(element).is_some()
            && let Some(result) =
                evaluator.run_speculation(Optimization::AbsentValues, classify_codes)
        {
            return result;
        }
        return test_structure(evaluator, element, set);
    }
    match evaluator.attempt_evaluation(|evaluator| evaluator.evaluate_lazily(set)) {
        Ok(set) => test_element(evaluator, element, set),
        Err(fault) => test_failed_set(evaluator, Some(element), set, fault),
    }
}

/// Evaluates `element \in set` for a `set` whose evaluation failed with `fault`: an argument that is
/// passed by name, an item that is infinite, or a literal such as `{1, "a"}` that lists `element`. Without `element`, fails
/// only if `set` is none of these.
#[cold]
fn test_failed_set(
    evaluator: &mut Evaluator,
    element: Option<Value>,
    set: &Node,
    fault: Fault,
) -> Fallible<bool> {
    if !evaluator.is_recoverable(fault) {
        return Err(fault);
    }
    let set = evaluator.resolve_node(set, |_| true)?;
    if let NodeKind::Builtin(Builtin::SetLiteral, members) = &set.kind {
        let members = evaluator.evaluate_all(members)?;
        let Some(element) = element else {
            return Ok(true);
        };
        let element = evaluator.reader.force_value(element)?;
        for member in members {
            if evaluator.get_store().test_equality(element, member)? {
                return Ok(true);
            }
        }
        return Err(fault);
    }
    let visit = |evaluator: &mut Evaluator, set: &Node| match element {
        Some(element) => test_membership(evaluator, element, set),
        None => validate_set(evaluator, set)
            .and_then(|()| open_superset(evaluator, set))
            .map(|_| true),
    };
    if fault.is_limit() && matches!(set.kind, NodeKind::Builtin(Builtin::Apply, _)) {
        return enter_applied_item(evaluator, (set, &[]), fault, &|it, item, _| visit(it, item));
    }
    calls::enter_thunk(evaluator, set, visit).unwrap_or(Err(fault))
}

/// Both values may be lazy.
fn test_element(evaluator: &mut Evaluator, element: Value, set: Value) -> Fallible<bool> {
    let reader = &mut evaluator.reader;
    if set.is_lazy() {
        let element = reader.force_value(element)?;
        return lazy::sets::test_membership(reader, element, set);
    }
    test_value(reader, element, |reader, element| {
        sets::test_membership(reader.get_store(), element, set)
    })
}

/// Returns a form of `element` that has the kind `kind`, or `None` for an untyped model value.
pub(super) fn open_element(
    evaluator: &mut Evaluator,
    element: Value,
    kind: Kind,
) -> Fallible<Option<Value>> {
    let reader = &mut evaluator.reader;
    if kind == Kind::Function && reader.find_domain(element).is_some()
        || kind == Kind::Set && lazy::sets::find_set_part(reader, element).is_some()
        || kind == Kind::Set && lazy::cells::find_key_cells(reader, element).is_some()
        || kind == Kind::Set && lazy::bags::find_key_bag(reader, element).is_some()
    {
        return Ok(Some(element));
    }
    let element = reader.force_value(element)?;
    let actual_kind = reader.get_store().get_kind(element);
    require(actual_kind == kind || reader.get_store().get_type(element).is_none())?;
    Ok((actual_kind == kind).then_some(element))
}

/// Tests whether `element` is a function whose domain satisfies `is_domain`, and whose item at each
/// index is in `get_factor(index)`.
fn test_items<'a>(
    evaluator: &mut Evaluator,
    element: Value,
    is_domain: impl FnOnce(&mut Evaluator, Value) -> Fallible<bool>,
    get_factor: impl Fn(usize) -> &'a Node,
) -> Fallible<bool> {
    let Some(function) = open_element(evaluator, element, Kind::Function)? else {
        return Ok(false);
    };
    let (function, domain) = evaluator.reader.open_function(function)?;
    if !is_domain(evaluator, domain)? {
        return Ok(false);
    }
    let test_item = |evaluator: &mut Evaluator, index| {
        let item = evaluator.reader.get_item(function, index);
        test_validated(evaluator, item, get_factor(index))
    };
    let length = evaluator.get_store().get_items(domain).len();
    for index in 0..length {
        if !test_item(evaluator, index)? {
            evaluator.watch_skipped_elements(domain, |it| {
                (index + 1..length).try_for_each(|index| test_item(it, index).map(drop))
            })?;
            return Ok(false);
        }
    }
    Ok(true)
}

fn test_integer(evaluator: &mut Evaluator, element: Value, low: i32, high: i32) -> Fallible<bool> {
    test_value(evaluator, element, |evaluator, element| match open_element(
        evaluator,
        element,
        Kind::Integer,
    )? {
        Some(integer) => Ok((low..=high).contains(&evaluator.get_store().get_integer(integer)?)),
        None => Ok(false),
    })
}

fn test_structure(evaluator: &mut Evaluator, element: Value, set: &Node) -> Fallible<bool> {
    let set = evaluator.resolve_node(set, |node| node.is_symbolic)?;
    let (builtin, operands) = match &set.kind {
        _ if !set.is_symbolic => return test_validated(evaluator, element, set),
        NodeKind::Product(expected, factors) => {
            return test_items(
                evaluator,
                element,
                |evaluator, domain| evaluator.get_store().test_equality(domain, *expected),
                |index| &factors[index],
            );
        }
        NodeKind::Binder(Binder::Filter, bounds, body) => {
            let (register, base) = &bounds[0];
            return Ok(test_validated(evaluator, element, base)?
                && evaluator.bind_register(*register, element, |evaluator| {
                    evaluator.evaluate_condition(body)
                })?);
        }
        NodeKind::Builtin(builtin, operands) => (*builtin, operands),
        _ => return Err(Fault::Evaluation),
    };
    let mut test_operand = |index: usize| test_validated(evaluator, element, &operands[index]);
    match builtin {
        Builtin::Union => {
            let (mut first, mut second) = (&operands[0], &operands[1]);
            if is_listed(evaluator, second)? && !is_listed(evaluator, first)? {
                (first, second) = (second, first);
            }
            Ok(test_validated(evaluator, element, first)?
                || test_validated(evaluator, element, second)?)
        }
        Builtin::Intersection => Ok(test_operand(0)? && test_operand(1)?),
        Builtin::Difference => Ok(test_operand(0)? && !test_operand(1)?),
        Builtin::AnySet => Ok(true),
        Builtin::Nat => test_integer(evaluator, element, 0, i32::MAX),
        Builtin::Int => test_integer(evaluator, element, i32::MIN, i32::MAX),
        Builtin::Range => {
            let limits = evaluator.evaluate_all(operands)?;
            let store = evaluator.get_store();
            let (low, high) = (store.get_integer(limits[0])?, store.get_integer(limits[1])?);
            Ok(low <= high && test_integer(evaluator, element, low, high)?)
        }
        Builtin::StringSet => Ok(open_element(evaluator, element, Kind::String)?.is_some()),
        Builtin::PowerSet => match open_element(evaluator, element, Kind::Set)? {
            Some(subset) => test_validated_subset(evaluator, subset, &operands[0]),
            None => Ok(false),
        },
        Builtin::SeqSet => {
            let is_domain = |evaluator: &mut Evaluator, domain| {
                let store = evaluator.get_store();
                let indexes = store.get_index_set(store.get_items(domain).len());
                store.test_equality(domain, indexes)
            };
            test_items(evaluator, element, is_domain, |_| &operands[0])
        }
        Builtin::FunctionSet => {
            let is_domain = |evaluator: &mut Evaluator, domain| {
                let expected = evaluator.evaluate(&operands[0])?;
                evaluator.get_store().get_elements(expected)?;
                evaluator.get_store().test_equality(domain, expected)
            };
            test_items(evaluator, element, is_domain, |_| &operands[1])
        }
        Builtin::BigUnion => test_union_membership(evaluator, element, &operands[0]),
        _ => Err(Fault::Evaluation),
    }
}

/// Evaluates `element \in UNION sets`. The sets have no order, so `element` must have the kind of each.
fn test_union_membership(evaluator: &mut Evaluator, element: Value, sets: &Node) -> Fallible<bool> {
    let mut is_member = false;
    match &evaluator.resolve_node(sets, |_| true)?.kind {
        NodeKind::Builtin(Builtin::SetLiteral, members) => {
            for set in members {
                is_member |= test_validated(evaluator, element, set)?;
            }
        }
        NodeKind::Binder(Binder::Map, bounds, body) => {
            binders::find_binding(evaluator, bounds, &mut |evaluator| {
                is_member |= test_validated(evaluator, element, body)?;
                Ok(false)
            })?;
        }
        _ => unreachable!("the compiler marks only these unions as symbolic"),
    }
    Ok(is_member)
}

/// Evaluates `subset \subseteq set`. `subset` may be lazy.
pub(super) fn test_subset(evaluator: &mut Evaluator, subset: Value, set: &Node) -> Fallible<bool> {
    validate_set(evaluator, set)?;
    test_validated_subset(evaluator, subset, set)
}

fn test_validated_subset(evaluator: &mut Evaluator, subset: Value, set: &Node) -> Fallible<bool> {
    let superset = open_superset(evaluator, set)?;
    let is_counterexample = |evaluator: &mut Evaluator, element| {
        Ok(!test_inclusion(evaluator, element, set, superset)?)
    };
    let has_counterexample = match evaluator.is_strict()
        && !(superset.is_some() && has_only_untyped_elements(evaluator, subset))
    {
        true => binders::watch_any_element(evaluator, UNNAMED_SITE, subset, is_counterexample),
        false => branches::test_any_element(evaluator, subset, is_counterexample),
    };
    Ok(!has_counterexample?)
}

/// Returns true only if the elements of the lazy `set` are comparable with every value.
fn has_only_untyped_elements(evaluator: &mut Evaluator, set: Value) -> bool {
    let store = &*evaluator.get_store();
    let is_untyped = |&element: &Value| store.get_type(element).is_none();
    !set.is_lazy()
        && store
            .get_elements(set)
            .is_ok_and(|it| it.iter().all(is_untyped))
}

/// Returns the lazy value of the right operand of `\subseteq`, unless it is symbolic or has none.
pub(super) fn open_superset(evaluator: &mut Evaluator, set: &Node) -> Fallible<Option<Value>> {
    if set.is_symbolic {
        return Ok(None);
    }
    let set = match evaluator.attempt_evaluation(|evaluator| evaluator.evaluate_lazily(set)) {
        Ok(set) => set,
        Err(fault) => return test_failed_set(evaluator, None, set, fault).map(|_| None),
    };
    open_element(evaluator, set, Kind::Set)?
        .ok_or(Fault::Evaluation)
        .map(Some)
}

/// Evaluates `element \in set`, given the result of [`open_superset`].
pub(super) fn test_inclusion(
    evaluator: &mut Evaluator,
    element: Value,
    set: &Node,
    superset: Option<Value>,
) -> Fallible<bool> {
    match superset {
        Some(superset) => test_element(evaluator, element, superset),
        None => test_validated(evaluator, element, set),
    }
}
