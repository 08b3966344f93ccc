//! `UNCHANGED` and the subscripts of actions, which are compared component by component.

use fleetcheck_tla::Builtin;

use super::nodes::{create_builtin, create_node, remove_caches};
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

/// Creates `UNCHANGED` of an expression, which is given without and with a prime.
pub fn create_unchanged(store: &mut Store, old: &Code, new: &Code) -> Code {
    let components = list_components(store, old, new).into_iter();
    let mut conjuncts = Vec::from_iter(components.map(|component| match component {
        Component::Variables(variables) => create_node(NodeKind::Unchanged(variables)),
        Component::Expression(pair) => create_builtin(Builtin::Equal, pair),
    }));
    match conjuncts.len() {
        1 => conjuncts.remove(0),
        _ => create_builtin(Builtin::And, conjuncts),
    }
}

/// Creates the negation of [`create_unchanged`]. A component that changes does not hide an error in
/// another. Under `ENABLED` the primed components need no value, since variables may be unassigned.
pub fn create_changed(store: &mut Store, old: &Code, new: &Code, is_under_enabled: bool) -> Code {
    let (mut checks, mut disjuncts) = (Vec::new(), Vec::new());
    for component in list_components(store, old, new) {
        disjuncts.push(match component {
            Component::Variables(variables) => create_node(NodeKind::Changed(variables)),
            Component::Expression(pair) => {
                let required = pair[is_under_enabled.into()..].iter();
                checks.extend(
                    required.map(|it| create_builtin(Builtin::NotEqual, [it.clone(), it.clone()])),
                );
                create_builtin(Builtin::Not, [create_builtin(Builtin::Equal, pair)])
            }
        });
    }
    create_builtin(Builtin::Or, [checks, disjuncts].concat())
}
