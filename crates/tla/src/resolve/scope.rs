//! What names denote.

use std::collections::HashMap;
use std::rc::Rc;

use crate::syntax::ast::{Module, Name};
use crate::{Builtin, DefinitionId, Diagnostic, LocalId, Result, Value, VariableId};

/// The arity of each parameter of an operator. An ordinary parameter has arity 0.
pub type Signature = Rc<[usize]>;

/// The locals that an instance depends on: its own parameters, and the locals in scope where it is
/// declared. They are the leading parameters of each of its definitions.
pub type Captures = Rc<[(LocalId, Signature)]>;

#[derive(Clone)]
pub struct ScopeEntry<'a> {
    pub target: Target<'a>,
    pub signature: Signature,
}

#[derive(Clone)]
pub enum Target<'a> {
    Constant(Value),
    Variable(VariableId),
    Local(LocalId),
    Definition(DefinitionId, Captures),
    Builtin(Builtin),
    /// The instance's own parameters, and its definitions.
    Instance(Rc<[LocalId]>, Rc<Scope<'a>>),
    /// A submodule, with the names that are in scope at its header.
    Module(&'a Module, Rc<Scope<'a>>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Visibility {
    /// `LOCAL`, or not at the top level.
    Private,
    /// A constant or variable, which `EXTENDS` imports and `INSTANCE` does not.
    Parameter,
    Public,
}

#[derive(Clone, Default)]
pub struct Scope<'a> {
    pub entries: HashMap<String, (ScopeEntry<'a>, Visibility)>,
    /// Bound variables, parameters and `LET` definitions, innermost last.
    pub locals: Vec<(String, ScopeEntry<'a>)>,
    /// Those of the module's instance.
    pub captures: Captures,
    /// The number of the module's instance, unless it is the root or all instances share it.
    pub instance: Option<usize>,
    /// Whether the module, or one that it extends, declares a constant or a variable.
    pub has_parameters: bool,
}

impl<'a> ScopeEntry<'a> {
    pub fn new(target: Target<'a>, signature: &[usize]) -> Self {
        let signature = signature.into();
        Self { target, signature }
    }
}

impl<'a> Scope<'a> {
    pub fn find_binding(&self, name: &str) -> Option<ScopeEntry<'a>> {
        let local = self.locals.iter().rev().find(|(text, _)| text == name);
        let entry = || self.entries.get(name).map(|(binding, _)| binding);
        let declared = local.map(|(_, binding)| binding).or_else(entry);
        declared.cloned().or_else(|| find_language_operator(name))
    }

    pub fn get_binding(&self, name: &Name) -> Result<ScopeEntry<'a>> {
        self.find_binding(&name.text).ok_or_else(|| {
            let hint = match name.text.as_str() {
                "+" | "-" | "*" | "^" | "<" | ">" | "<=" | ">=" | "%" | ".." | r"\div" | "Nat" => {
                    "; add `EXTENDS Naturals`"
                }
                "-." | "Int" => "; add `EXTENDS Integers`",
                "Len" | "Append" | "Head" | "Tail" | "Seq" | r"\o" => "; add `EXTENDS Sequences`",
                "Cardinality" => "; add `EXTENDS FiniteSets`",
                ":>" | "@@" | "Assert" | "Permutations" => "; add `EXTENDS TLC`",
                _ => "",
            };
            Diagnostic::invalid(name.span, format!("`{}` is not defined{hint}", name.text))
        })
    }

    pub fn check_undefined(&self, name: &Name) -> Result<()> {
        if self.find_binding(&name.text).is_some() {
            let message = format!("`{}` is already defined", name.text);
            return Err(Diagnostic::invalid(name.span, message));
        }
        Ok(())
    }

    pub fn declare(
        &mut self,
        name: &Name,
        binding: ScopeEntry<'a>,
        visibility: Visibility,
    ) -> Result<()> {
        self.check_undefined(name)?;
        self.entries
            .insert(name.text.clone(), (binding, visibility));
        Ok(())
    }

    /// Adds an imported name. The first of several imports with one name stays, as in TLC.
    pub fn import(&mut self, name: &str, binding: &ScopeEntry<'a>, visibility: Visibility) {
        let entry = self.entries.entry(name.to_owned());
        let (_, existing) = entry.or_insert_with(|| (binding.clone(), visibility));
        if *existing == Visibility::Private {
            *existing = visibility;
        }
    }

    /// Puts the native operators in scope, for a built-in module.
    pub fn import_natives(&mut self) {
        use Builtin::*;
        let natives: [(&[usize], &[Builtin]); 7] = [
            (&[], &[Nat, Int, AnySet]),
            (
                &[0],
                &[
                    Negate,
                    SeqSet,
                    Len,
                    Head,
                    Tail,
                    IsFiniteSet,
                    Cardinality,
                    Permutations,
                    ToString,
                    HashText,
                    SetToSeq,
                    Unsupported,
                ],
            ),
            (
                &[0, 0],
                &[
                    Add,
                    Subtract,
                    Multiply,
                    Power,
                    Less,
                    Greater,
                    LessEqual,
                    GreaterEqual,
                    Modulo,
                    Divide,
                    Range,
                    Concat,
                    Append,
                    Assert,
                    Print,
                    SingletonFunction,
                    MergeFunctions,
                    BitAnd,
                    BitOr,
                    BitXor,
                ],
            ),
            (&[0, 0, 0], &[SubSeq]),
            (&[0, 1], &[SelectSeq]),
            (&[0, 2], &[SortSeq]),
            (&[2, 0, 0], &[FoldLeft]),
        ];
        for (signature, builtins) in natives {
            for &builtin in builtins {
                let binding = ScopeEntry::new(Target::Builtin(builtin), signature);
                self.import(&format!("_{builtin:?}"), &binding, Visibility::Private);
            }
        }
    }
}

fn find_language_operator<'a>(name: &str) -> Option<ScopeEntry<'a>> {
    let create_constant = |value| Some(ScopeEntry::new(Target::Constant(value), &[]));
    let (builtin, arity) = match name {
        "TRUE" => return create_constant(Value::Bool(true)),
        "FALSE" => return create_constant(Value::Bool(false)),
        "BOOLEAN" => return create_constant(Value::create_set([false, true].map(Value::Bool))),
        "STRING" => (Builtin::StringSet, 0),
        "~" => (Builtin::Not, 1),
        "'" => (Builtin::Prime, 1),
        "[]" => (Builtin::Always, 1),
        "<>" => (Builtin::Eventually, 1),
        "ENABLED" => (Builtin::Enabled, 1),
        "UNCHANGED" => (Builtin::Unchanged, 1),
        "SUBSET" => (Builtin::PowerSet, 1),
        "UNION" => (Builtin::BigUnion, 1),
        "DOMAIN" => (Builtin::Domain, 1),
        r"/\" => (Builtin::And, 2),
        r"\/" => (Builtin::Or, 2),
        "=>" => (Builtin::Implies, 2),
        "<=>" => (Builtin::Equivalent, 2),
        "=" => (Builtin::Equal, 2),
        "#" => (Builtin::NotEqual, 2),
        r"\in" => (Builtin::In, 2),
        r"\notin" => (Builtin::NotIn, 2),
        r"\cup" => (Builtin::Union, 2),
        r"\cap" => (Builtin::Intersection, 2),
        r"\" => (Builtin::Difference, 2),
        r"\subseteq" => (Builtin::SubsetEq, 2),
        r"\X" => (Builtin::Product, 2),
        r"\cdot" => (Builtin::Compose, 2),
        "~>" => (Builtin::LeadsTo, 2),
        _ => return None,
    };
    Some(ScopeEntry::new(Target::Builtin(builtin), &[0, 0][..arity]))
}
