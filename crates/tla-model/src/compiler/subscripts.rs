//! `UNCHANGED` and the subscripts of actions, which are compared component by component.

use fleetcheck_tla::{Builtin, Span};

use crate::code::nodes::{create_builtin, create_node, remove_caches};
use crate::code::{Code, NodeKind};
use crate::value::Store;

enum Component {
    /// Adjacent variables.
    Variables(Vec<usize>),
    /// Another expression, with and without a prime.
    Expression([Code; 2]),
}

/// Returns the items of `code` if it is a tuple constructor.
fn split_tuple(store: &mut Store, code: &Code) -> Option<Vec<Code>> {
    match &remove_caches(code).kind {
        NodeKind::Record(domain, items) if *domain == store.get_index_set(items.len()) => {
            Some(items.clone())
        }
        NodeKind::Scope(registers, body) => {
            let add_scope = |item: Code| match item.kind {
                NodeKind::Variable(_) | NodeKind::Primed(_) => item,
                _ => create_node(NodeKind::Scope(registers.clone(), item)),
            };
            Some(
                split_tuple(store, body)?
                    .into_iter()
                    .map(add_scope)
                    .collect(),
            )
        }
        _ => None,
    }
}

/// Lists the components of a subscript from left to right. The first is a list of variables.
fn list_components(store: &mut Store, old: &Code, new: &Code) -> Vec<Component> {
    let mut components = vec![Component::Variables(Vec::new())];
    let mut pending = vec![(old.clone(), new.clone())];
    while let Some((old, new)) = pending.pop() {
        if let (&NodeKind::Variable(variable), &NodeKind::Primed(primed)) = (&old.kind, &new.kind)
            && variable == primed
        {
            match components.last_mut() {
                Some(Component::Variables(variables)) => variables.push(variable),
                _ => components.push(Component::Variables(vec![variable])),
            }
        } else if let Some(old_items) = split_tuple(store, &old)
            && let Some(new_items) = split_tuple(store, &new)
        {
            pending.extend(old_items.into_iter().zip(new_items).rev());
        } else {
            components.push(Component::Expression([new, old]));
        }
    }
    components
}

/// Creates `UNCHANGED` of an expression, which is given without and with a prime. A subscript has no `span`.
pub fn create_unchanged(store: &mut Store, old: &Code, new: &Code, span: Option<Span>) -> Code {
    let components = list_components(store, old, new).into_iter();
    let mut conjuncts = Vec::from_iter(components.map(|component| match component {
        Component::Variables(variables) => create_node(NodeKind::Unchanged(variables, span)),
        Component::Expression(pair) => create_builtin(Builtin::Equal, pair),
    }));
    match conjuncts.len() {
        1 => conjuncts.remove(0),
        _ => create_builtin(Builtin::And, conjuncts),
    }
}

/// Returns a condition that is false unless the evaluation of `code` fails.
fn create_check(code: &Code) -> Code {
    create_builtin(Builtin::NotEqual, [code.clone(), code.clone()])
}

fn create_inequality(pair: [Code; 2]) -> Code {
    create_builtin(Builtin::Not, [create_builtin(Builtin::Equal, pair)])
}

/// Creates the negation of [`create_unchanged`]. A component that changes hides neither an error in
/// another nor an unassigned variable.
pub fn create_changed(store: &mut Store, old: &Code, new: &Code) -> Code {
    let (mut checks, mut disjuncts) = (Vec::new(), Vec::new());
    for component in list_components(store, old, new) {
        disjuncts.push(match component {
            Component::Variables(variables) => {
                if !disjuncts.is_empty() {
                    let primed = variables
                        .iter()
                        .map(|&it| create_node(NodeKind::Primed(it)));
                    checks.extend(primed.map(|it| create_check(&it)));
                }
                create_builtin(
                    Builtin::Not,
                    [create_node(NodeKind::Unchanged(variables, None))],
                )
            }
            Component::Expression(pair) => {
                checks.extend(pair.iter().map(create_check));
                create_inequality(pair)
            }
        });
    }
    create_builtin(Builtin::Or, [checks, disjuncts].concat())
}

/// Like [`create_changed`], for `ENABLED <<A>>_v`, where a variable that `A` leaves unassigned can change.
pub fn create_possible_change(store: &mut Store, old: &Code, new: &Code) -> Code {
    let (mut checks, mut disjuncts) = (Vec::new(), Vec::new());
    for component in list_components(store, old, new) {
        disjuncts.push(match component {
            Component::Variables(variables) => create_node(NodeKind::Changed(variables)),
            Component::Expression(pair) => {
                checks.push(create_check(&pair[1]));
                create_inequality(pair)
            }
        });
    }
    create_builtin(Builtin::Or, [checks, disjuncts].concat())
}
