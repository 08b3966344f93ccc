//! What an expression is evaluated in: its locals, and the current and next state.
//!
//! Both are immutable lists on the call stack, so backtracking has nothing to undo.

use std::cell::{Cell, RefCell};

use crate::{Definition, Expr, ExprKind, LocalId, Value, VariableId};

pub type Scope<'a> = Option<&'a Frame<'a>>;

pub struct Frame<'a> {
    parent: Scope<'a>,
    locals: Locals<'a>,
    /// One of `locals` has been looked up.
    is_read: Cell<bool>,
}

enum Locals<'a> {
    Values(&'a [LocalId], &'a [Value]),
    /// Parameters, their arguments, and the scope of the caller.
    Arguments(&'a [LocalId], &'a [Expr], Scope<'a>, Box<[Cache]>),
    Definitions(&'a [(LocalId, Definition)], Box<[Cache]>),
}

/// The last value of an argument or `LET` definition.
pub type Cache = RefCell<Option<CachedValue>>;

pub struct CachedValue {
    pub value: Value,
    pub context_id: u64,
    /// The newest assignment at that time, if the evaluation read an assigned variable.
    pub assignment_id: Option<u64>,
}

/// What a local denotes.
pub enum Referent<'a> {
    Value(&'a Value),
    Operator(Operator<'a>),
}

/// An argument or definition with the scope of its body.
pub struct Operator<'a> {
    pub parameters: &'a [LocalId],
    pub body: &'a Expr,
    pub scope: Scope<'a>,
    pub cache: Option<&'a Cache>,
    pub is_recursive: bool,
}

fn create_caches(count: usize) -> Box<[Cache]> {
    (0..count).map(|_| Cache::default()).collect()
}

impl<'a> Frame<'a> {
    fn new(parent: Scope<'a>, locals: Locals<'a>) -> Self {
        Self {
            parent,
            locals,
            is_read: Cell::new(false),
        }
    }

    pub fn is_read(&self) -> bool {
        self.is_read.get()
    }

    pub fn bind_values(parent: Scope<'a>, locals: &'a [LocalId], values: &'a [Value]) -> Self {
        Self::new(parent, Locals::Values(locals, values))
    }

    pub fn bind_arguments(callee: &Operator<'a>, arguments: &'a [Expr], caller: Scope<'a>) -> Self {
        let caches = create_caches(arguments.len());
        let locals = Locals::Arguments(callee.parameters, arguments, caller, caches);
        Self::new(callee.scope, locals)
    }

    pub fn bind_definitions(parent: Scope<'a>, definitions: &'a [(LocalId, Definition)]) -> Self {
        let locals = Locals::Definitions(definitions, create_caches(definitions.len()));
        Self::new(parent, locals)
    }
}

impl<'a> Operator<'a> {
    pub fn from_definition(
        definition: &'a Definition,
        scope: Scope<'a>,
        cache: Option<&'a Cache>,
    ) -> Self {
        Self {
            parameters: &definition.parameters,
            body: &definition.body,
            scope,
            cache,
            is_recursive: definition.is_recursive,
        }
    }

    pub fn from_argument(argument: &'a Expr, scope: Scope<'a>, cache: Option<&'a Cache>) -> Self {
        let (parameters, body) = match &argument.kind {
            ExprKind::Lambda(parameters, body) => (&parameters[..], &**body),
            _ => (&[][..], argument),
        };
        Self {
            parameters,
            body,
            scope,
            cache,
            is_recursive: false,
        }
    }
}

#[inline(always)]
pub fn find_local(scope: Scope<'_>, local: LocalId) -> Referent<'_> {
    search_local(scope, local).expect("every local has a binder")
}

#[inline(always)]
pub fn search_local(mut scope: Scope<'_>, local: LocalId) -> Option<Referent<'_>> {
    let find_index = |locals: &[LocalId]| locals.iter().position(|it| *it == local);
    loop {
        let frame = scope?;
        let referent = match &frame.locals {
            Locals::Values(locals, values) => {
                find_index(locals).map(|it| Referent::Value(&values[it]))
            }
            Locals::Arguments(locals, arguments, caller, caches) => find_index(locals).map(|it| {
                Referent::Operator(Operator::from_argument(
                    &arguments[it],
                    *caller,
                    Some(&caches[it]),
                ))
            }),
            Locals::Definitions(definitions, caches) => definitions
                .iter()
                .position(|(id, _)| *id == local)
                .map(|it| {
                    let definition = &definitions[it].1;
                    Referent::Operator(Operator::from_definition(
                        definition,
                        scope,
                        Some(&caches[it]),
                    ))
                }),
        };
        if referent.is_some() {
            frame.is_read.set(true);
            return referent;
        }
        scope = frame.parent;
    }
}

/// The newest entry of a list of assigned variables.
pub struct Assignment<'a> {
    pub variable: VariableId,
    pub value: Value,
    pub previous: Option<&'a Assignment<'a>>,
    /// The length of the list.
    pub count: usize,
    /// Positive, and unique in one evaluation.
    pub id: u64,
}

#[derive(Clone, Copy)]
pub enum StateView<'a> {
    Absent,
    Complete(&'a [Value]),
    /// The state between the operands of `\cdot`, in which a variable may have no value.
    Intermediate(&'a [Option<Value>]),
    /// What an initial predicate has assigned before an `ENABLED`.
    Incomplete(&'a [Option<Value>]),
    /// The state that an initial predicate or an action is constructing.
    Partial(Option<&'a Assignment<'a>>),
}

impl<'a> StateView<'a> {
    pub fn is_unassigned(self, variable: VariableId) -> bool {
        matches!(self, Self::Partial(_)) && self.get_variable(variable).is_none()
    }

    pub fn get_variable(self, variable: VariableId) -> Option<&'a Value> {
        match self {
            Self::Absent => None,
            Self::Complete(values) => Some(&values[variable]),
            Self::Intermediate(values) | Self::Incomplete(values) => values[variable].as_ref(),
            Self::Partial(newest) => std::iter::successors(newest, |it| it.previous)
                .find(|it| it.variable == variable)
                .map(|it| &it.value),
        }
    }
}

/// At most one of the two states is partial.
#[derive(Clone, Copy)]
pub struct EvaluationContext<'a> {
    pub current: StateView<'a>,
    pub next: StateView<'a>,
    /// Differs between contexts that differ in more than their assignments. Odd under a prime.
    pub id: u64,
    /// The instance of the innermost `ENABLED`.
    pub instance: Option<usize>,
    /// Only one solution is sought, so a condition without primes short-circuits.
    pub is_existential: bool,
    /// By variable, whether it keeps its value if the left operand of a composition does not assign it.
    /// It may be empty.
    pub kept_variables: &'a [bool],
}

impl<'a> EvaluationContext<'a> {
    pub fn is_primed(&self) -> bool {
        self.id % 2 == 1
    }

    pub fn prime(&self) -> Self {
        Self {
            current: self.next,
            next: StateView::Absent,
            id: self.id | 1,
            ..*self
        }
    }

    pub fn get_newest_assignment(&self) -> Option<&'a Assignment<'a>> {
        match (self.current, self.next) {
            (StateView::Partial(newest), _) | (_, StateView::Partial(newest)) => newest,
            _ => None,
        }
    }

    pub fn get_assignment_id(&self) -> u64 {
        self.get_newest_assignment().map_or(0, |it| it.id)
    }
}
