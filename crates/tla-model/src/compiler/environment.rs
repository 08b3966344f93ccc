//! Lexical scopes at compile time.

use std::cell::RefCell;
use std::rc::Rc;

use fleetcheck_tla::{Definition, Expr, ExprKind, LocalId};
use rustc_hash::FxHashMap;

use crate::code::{Code, Register};

/// How variables and primes are read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CompilationContext {
    /// Variables denote their primed values.
    pub is_primed: bool,
    /// The expression gives the value of the operand of a prime, so it assigns no variable.
    pub is_prime_operand: bool,
    /// Each operand of `ENABLED` and of `\cdot` has its own primed variables.
    pub step_id: usize,
    /// The instance of the innermost `ENABLED`, whose primed variables are variables of their own.
    pub instance: Option<usize>,
}

impl CompilationContext {
    /// The low bits of `step_id`, which count the enclosing `ENABLED` operators.
    pub const DEPTH_BITS: u32 = 16;
}

/// An expression with parameters, in the environment of its free locals.
#[derive(Clone)]
pub struct Operator<'a> {
    pub parameters: &'a [LocalId],
    pub body: &'a Expr,
    pub environment: Environment<'a>,
    pub is_recursive: bool,
}

impl<'a> Operator<'a> {
    pub fn from_definition(definition: &'a Definition, environment: Environment<'a>) -> Self {
        Self {
            parameters: &definition.parameters,
            body: &definition.body,
            environment,
            is_recursive: definition.is_recursive,
        }
    }

    /// An argument is an operator without parameters, unless it is a lambda.
    pub fn from_argument(argument: &'a Expr, environment: &Environment<'a>) -> Self {
        let (parameters, body): (&[LocalId], _) = match &argument.kind {
            ExprKind::Lambda(parameters, body) => (parameters, &**body),
            _ => (&[], argument),
        };
        Self {
            parameters,
            body,
            environment: environment.clone(),
            is_recursive: false,
        }
    }

    /// Returns the environment of the body, in which `arguments` are passed by name.
    pub fn bind_arguments(&self, arguments: impl Iterator<Item = Self>) -> Environment<'a> {
        let arguments = arguments.map(|argument| CompiledBinding::Operator(argument, None));
        let bindings = self.parameters.iter().copied().zip(arguments).collect();
        self.environment.add_scope(Entries::Bindings(bindings))
    }

    /// Returns an equivalent lambda that is the same at every level of a recursion, if possible.
    pub fn normalize_lambda(mut self) -> Self {
        let is_parameter = |(argument, parameter): (&Expr, &LocalId)| matches!(&argument.kind, ExprKind::Local(local, _) if local == parameter);
        if let ExprKind::Local(local, arguments) = &self.body.kind
            && arguments.len() == self.parameters.len()
            && arguments.iter().zip(self.parameters).all(is_parameter)
            && !self.parameters.contains(local)
            && let CompiledBinding::Operator(operator, _) = self.environment.find_binding(*local)
        {
            return operator.normalize_lambda();
        }
        let mut locals = Vec::new();
        list_locals(self.body, &mut locals);
        while let Some(scope) = self.environment.0.clone()
            && locals
                .iter()
                .all(|&local| scope.find_index(local).is_none())
        {
            self.environment = scope.parent.clone();
        }
        self
    }

    /// Equal identities mean equal operators, while both are alive.
    pub fn get_identity(&self) -> (usize, usize) {
        let scope = self
            .environment
            .0
            .as_ref()
            .map_or(0, |scope| Rc::as_ptr(scope).addr());
        (std::ptr::from_ref(self.body).addr(), scope)
    }
}

fn list_locals(expression: &Expr, locals: &mut Vec<LocalId>) {
    if let ExprKind::Local(local, _) = expression.kind {
        locals.push(local);
    }
    expression.visit_children(|child| list_locals(child, locals));
}

#[derive(Clone)]
pub enum CompiledBinding<'a> {
    /// A bound variable.
    Value(Code),
    /// A parameter that was passed by value in the given context.
    Parameter(Code, CompilationContext),
    /// An argument or a `LET` definition, and the scope that holds its compiled forms.
    Operator(Operator<'a>, Option<Rc<Scope<'a>>>),
}

pub enum Entries<'a> {
    Bindings(Vec<(LocalId, CompiledBinding<'a>)>),
    Definitions(&'a [(LocalId, Definition)]),
}

pub struct Scope<'a> {
    parent: Environment<'a>,
    entries: Entries<'a>,
    pub deferred: RefCell<DeferredExpressions>,
}

/// The operators without parameters that have been used, by the address of their body.
#[derive(Default)]
pub struct DeferredExpressions {
    pub codes: FxHashMap<(usize, CompilationContext), Code>,
    pub registers: Vec<Register>,
}

impl Scope<'_> {
    fn find_index(&self, local: LocalId) -> Option<usize> {
        match &self.entries {
            Entries::Bindings(bindings) => bindings.iter().position(|entry| entry.0 == local),
            Entries::Definitions(definitions) => {
                definitions.iter().position(|entry| entry.0 == local)
            }
        }
    }
}

#[derive(Clone, Default)]
pub struct Environment<'a>(Option<Rc<Scope<'a>>>);

impl<'a> Environment<'a> {
    pub fn add_scope(&self, entries: Entries<'a>) -> Self {
        Self(Some(Rc::new(Scope {
            parent: self.clone(),
            entries,
            deferred: RefCell::default(),
        })))
    }

    /// Lists the registers of the deferred expressions of the innermost scope.
    pub fn list_registers(&self) -> Vec<Register> {
        (self.0.as_ref()).map_or(Vec::new(), |scope| {
            scope.deferred.borrow().registers.clone()
        })
    }

    pub fn find_binding(&self, local: LocalId) -> CompiledBinding<'a> {
        (self.search_binding(local)).expect("the resolver binds every local")
    }

    pub fn search_binding(&self, local: LocalId) -> Option<CompiledBinding<'a>> {
        let mut environment = self;
        loop {
            let scope = environment.0.as_ref()?;
            let Some(index) = scope.find_index(local) else {
                environment = &scope.parent;
                continue;
            };
            let operator = match &scope.entries {
                Entries::Bindings(bindings) => match &bindings[index].1 {
                    CompiledBinding::Operator(operator, _) => operator.clone(),
                    binding => return Some(binding.clone()),
                },
                Entries::Definitions(definitions) => {
                    Operator::from_definition(&definitions[index].1, environment.clone())
                }
            };
            return Some(CompiledBinding::Operator(operator, Some(Rc::clone(scope))));
        }
    }
}
