//! Expressions as uniform trees, which one function can compare.

use std::collections::HashMap;
use std::rc::Rc;

use itertools::Itertools;

use crate::limits::grow_stack;
use crate::syntax::ast::{Name, Segment, Syntax, SyntaxKind, Unit};
use crate::{Binder, Builtin};

/// The arguments of a macro, by parameter.
pub type Arguments = HashMap<String, Term>;

#[derive(Clone)]
pub struct Term {
    pub head: Head,
    pub children: Rc<[Term]>,
    /// Saturates. Counts a shared child once per use.
    pub node_count: usize,
}

#[derive(Clone, PartialEq)]
pub enum Head {
    /// A name or an operator symbol, with its arguments.
    Name(String),
    Integer(i32),
    String(String),
    Builtin(Builtin),
    /// Each bound as `pattern \in set`, and then the body.
    Binder(Binder),
    /// Any other construct. `==` has the name with its parameters, and the body. `LET` has its definitions
    /// and the body. `EXCEPT` has the function and its updates, and an update `!` its keys and the value.
    Keyword(&'static str),
}

impl Term {
    pub fn new(head: Head, children: impl IntoIterator<Item = Self>) -> Self {
        let children: Rc<[Self]> = children.into_iter().collect();
        let counts = children.iter().map(|it| it.node_count);
        let node_count = counts.fold(1, usize::saturating_add);
        Self {
            head,
            children,
            node_count,
        }
    }

    pub fn create_reference(name: &str, arguments: impl IntoIterator<Item = Self>) -> Self {
        Self::new(Head::Name(name.to_owned()), arguments)
    }

    pub fn get_name(&self) -> Option<&str> {
        match &self.head {
            Head::Name(name) => Some(name),
            _ => None,
        }
    }

    pub fn get_string(&self) -> Option<&str> {
        match &self.head {
            Head::String(text) => Some(text),
            _ => None,
        }
    }

    /// Returns the operands if this is an application of `operator`, and otherwise none.
    pub fn get_operands(&self, operator: &str) -> &[Self] {
        match &self.head {
            Head::Name(name) if name == operator => &self.children,
            Head::Keyword(keyword) if *keyword == operator => &self.children,
            _ => &[],
        }
    }

    /// Returns `x` and `e` of `x' = e`.
    pub fn split_assignment(&self) -> Option<(&str, &Self)> {
        let [target, value] = self.get_operands("=") else {
            return None;
        };
        Some((target.get_operands("'").first()?.get_name()?, value))
    }

    /// Lists the conjuncts at any depth, without `TRUE` and `x' = x`.
    pub fn list_conjuncts(&self) -> Vec<&Self> {
        let mut nodes = self.list_nodes(|it| it.head == Head::Builtin(Builtin::And));
        nodes.retain(|it| {
            it.head != Head::Builtin(Builtin::And)
                && it.get_name() != Some("TRUE")
                && (it.split_assignment())
                    .is_none_or(|(name, value)| value.get_name() != Some(name))
        });
        nodes
    }

    /// Lists this node in preorder, with the children of the nodes that satisfy `is_expanded`.
    pub fn list_nodes(&self, is_expanded: impl Fn(&Self) -> bool) -> Vec<&Self> {
        let (mut pending, mut nodes) = (vec![self], Vec::new());
        while let Some(node) = pending.pop() {
            nodes.push(node);
            if is_expanded(node) {
                pending.extend(node.children.iter().rev());
            }
        }
        nodes
    }
}

/// Converts `syntax`, and substitutes `arguments`.
pub fn convert_syntax(syntax: &Syntax, arguments: &Arguments) -> Term {
    let convert = |it: &Syntax| grow_stack(|| convert_syntax(it, arguments));
    let create = |keyword, children: Vec<Term>| Term::new(Head::Keyword(keyword), children);
    let convert_name = |name: &Name| {
        (arguments.get(&name.text).cloned())
            .unwrap_or_else(|| Term::create_reference(&name.text, []))
    };
    let convert_segment = |segment: &Segment| match convert_name(&segment.name) {
        operator if segment.arguments.is_empty() => operator,
        operator => Term::new(operator.head, segment.arguments.iter().map(convert)),
    };
    let convert_fields = |fields: &[(Name, Syntax)]| {
        Vec::from_iter(
            (fields.iter())
                .map(|(name, value)| Term::new(Head::String(name.text.clone()), [convert(value)])),
        )
    };
    match &syntax.kind {
        SyntaxKind::Integer(value) => Term::new(Head::Integer(*value), []),
        SyntaxKind::String(text) => Term::new(Head::String(text.clone()), []),
        SyntaxKind::Unsupported(feature) => create(feature, Vec::new()),
        SyntaxKind::Reference(path) if path.len() == 1 => convert_segment(&path[0]),
        SyntaxKind::Reference(path) => create("!", path.iter().map(convert_segment).collect()),
        SyntaxKind::Builtin(Builtin::And | Builtin::Or, items) if items.len() == 1 => {
            convert(&items[0])
        }
        SyntaxKind::Builtin(builtin, operands) => {
            Term::new(Head::Builtin(*builtin), operands.iter().map(convert))
        }
        SyntaxKind::Label(_, body) => convert(body),
        SyntaxKind::Lambda(names, body) => {
            let parameters = names.iter().map(convert_name);
            create("LAMBDA", parameters.chain([convert(body)]).collect())
        }
        SyntaxKind::Let(units, body) => {
            let definitions = units.iter().filter_map(|it| convert_unit(it, arguments));
            create("LET", definitions.chain([convert(body)]).collect())
        }
        SyntaxKind::Case(arms, other) => {
            let parts = arms.iter().flat_map(|(test, value)| [test, value]);
            create("CASE", parts.chain(other.as_deref()).map(convert).collect())
        }
        SyntaxKind::Binder(binder, bounds, body) => {
            let bounds = bounds.iter().map(|bound| {
                let mut names = bound.names.iter().map(convert_name).collect_vec();
                let pattern = match (bound.is_tuple, names.len()) {
                    (true, _) => create("<<", names),
                    (false, 1) => names.remove(0),
                    (false, _) => create(",", names),
                };
                Term::create_reference(r"\in", [pattern, convert(&bound.set)])
            });
            Term::new(Head::Binder(*binder), bounds.chain([convert(body)]))
        }
        SyntaxKind::Record(fields) => create("|->", convert_fields(fields)),
        SyntaxKind::RecordSet(fields) => create(":", convert_fields(fields)),
        SyntaxKind::Except(function, updates) => {
            let updates = (updates.iter()).map(|(keys, value)| {
                create("!", keys.iter().chain([value]).map(convert).collect())
            });
            create(
                "EXCEPT",
                [convert(function)].into_iter().chain(updates).collect(),
            )
        }
    }
}

/// Converts a definition or a named instance. Returns `None` for any other unit.
pub fn convert_unit(unit: &Unit, arguments: &Arguments) -> Option<Term> {
    let convert = |it: &Syntax| grow_stack(|| convert_syntax(it, arguments));
    let (name, parameters, body) = match unit {
        Unit::Definition(it) => (&it.name, &it.parameters, convert(&it.body)),
        Unit::Instance(it) => {
            let substitutions = (it.substitutions.iter())
                .map(|(name, value)| Term::create_reference(&name.text, [convert(value)]));
            let body = Term::create_reference(&it.module.text, substitutions);
            (it.name.as_ref()?, &it.parameters, body)
        }
        _ => return None,
    };
    let parameters = (parameters.iter()).map(|it| Term::create_reference(&it.name.text, []));
    let signature = Term::create_reference(&name.text, parameters);
    Some(Term::new(Head::Keyword("=="), [signature, body]))
}
