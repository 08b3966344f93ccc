//! Resolves names, and flattens modules and instances into one list of definitions.

mod comparisons;
mod constant_levels;
mod effects;
mod expressions;
mod instance_copies;
mod instance_uses;
mod instances;
mod mismatches;
mod modules;
mod overrides;
mod references;
mod scope;
mod string_literals;
mod subexpressions;

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use fleetcheck_frontend::JavaOperator;
use indexmap::IndexSet;
use itertools::Itertools;

use self::instances::Instantiation;
use self::scope::{Captures, Scope, ScopeEntry, Target};
use crate::config::Config;
use crate::limits::EXPANSION_LIMIT;
use crate::modules::ModuleSet;
use crate::rewrite::{list_callees, list_effective_callees};
use crate::syntax::ast::{Name, Parameter};
use crate::{
    Builtin, Definition, DefinitionId, Diagnostic, Expr, ExprKind, Level, LocalId, Result, Span,
    Specification, Value,
};

/// Where a definition comes from, which decides the overrides that apply to it.
#[derive(Clone)]
struct Origin {
    /// The span of its name and, for an instance's copy of a member, those of the `INSTANCE` statements
    /// that copied it. Every instance of a module has its own definition with that path.
    path: Vec<Span>,
    /// `path` without the instances of modules that have no constants or variables.
    substitution_path: Vec<Span>,
    signature: scope::Signature,
    /// The number of its leading parameters that are captures.
    capture_count: usize,
    is_unassigned_constant: bool,
    /// Whether the module that defines or copies it has constants or variables.
    has_module_parameters: bool,
    /// The `Scope::instance` of its body. A substitution belongs to the instance that it configures.
    instance: Option<usize>,
    /// For an instance's copy of a member: that member.
    source: Option<DefinitionId>,
}

/// The tables that resolution fills.
pub(crate) struct Resolver<'a> {
    specification: &'a mut Specification,
    module_set: &'a ModuleSet,
    config: &'a Config,
    /// Parallel to `specification.definitions`.
    origins: Vec<Origin>,
    /// The names of the variables that an instance substitutes.
    mapped_variable_names: IndexSet<String>,
    /// The nodes that were copied to expand `x, y \in S`.
    copied_node_count: usize,
    /// The locals that a quantifier or another binder gives a value.
    bound_variables: HashSet<LocalId>,
    /// The definitions that replace a constant of a module that is not constant.
    constant_substitutions: HashSet<DefinitionId>,
    /// The label of each labelled expression.
    labels: HashMap<Span, String>,
    /// The modules without constants and variables, by the span of their name and the instance whose
    /// variables their `ENABLED` ranges over.
    shared_modules: HashMap<(Span, Option<usize>), Rc<modules::Exports<'a>>>,
    /// One instance of each module, by name.
    module_scopes: HashMap<&'a str, Rc<modules::Exports<'a>>>,
    /// The written bodies of the community operators that are built in, by the span of their definition.
    replaced_bodies: HashMap<Span, Expr>,
}

/// Maps each name that `config` uses as a formula to its expression.
pub(crate) type Formulas = HashMap<String, Expr>;

/// Fills the variables, definitions and assumptions of `specification`.
pub(crate) fn resolve_modules(
    specification: &mut Specification,
    module_set: &ModuleSet,
    config: &Config,
    java_operators: &[JavaOperator],
) -> Result<Formulas> {
    let resolver = &mut Resolver {
        specification,
        module_set,
        config,
        origins: Vec::new(),
        mapped_variable_names: IndexSet::new(),
        copied_node_count: 0,
        bound_variables: HashSet::new(),
        constant_substitutions: HashSet::new(),
        labels: HashMap::new(),
        shared_modules: HashMap::new(),
        module_scopes: HashMap::new(),
        replaced_bodies: HashMap::new(),
    };
    let root_module = &module_set.modules[&module_set.root_name];
    let root = modules::import_file_module(resolver, &mut Instantiation::default(), root_module)?;
    constant_levels::check_constant_levels(resolver, &root.assumptions)?;
    let overrides = overrides::apply_overrides(resolver, &root.scope)?;
    let mut formulas = Formulas::new();
    for name in config.list_formula_names() {
        let formula = match config.expressions.get(&name.text) {
            Some(syntax) => {
                expressions::resolve_expression(resolver, &mut root.scope.clone(), syntax)?
            }
            None => references::resolve_qualified_name(resolver, &root.scope, name, Vec::new())?,
        };
        formulas.insert(name.text.clone(), formula);
    }
    let mut assumptions = root.assumptions.clone();
    let definitions = &resolver.specification.definitions;
    let assumed = assumptions.iter().map(|it| &it.formula);
    let used_ids = list_callees(definitions, formulas.values().chain(assumed));
    let checked = (config.list_formula_names())
        .filter(|name| config.alias.as_ref().is_none_or(|it| it.span != name.span))
        .map(|name| &formulas[&name.text]);
    // Assumptions are what is checked only in a module without variables, whose messages are its output.
    let checked_ids = match resolver.specification.variables.is_empty() {
        true => used_ids.clone(),
        false => list_effective_callees(definitions, checked),
    };
    effects::check_overrides(resolver, &overrides, &checked_ids, &assumptions);
    effects::check_java_operators(resolver, java_operators, &overrides, &used_ids);
    // The order decides the ids of the copies, which must be the same in every process.
    let sorted_formulas = formulas.iter_mut().sorted_by_key(|(name, _)| *name);
    let roots = (sorted_formulas.map(|(_, formula)| formula))
        .chain(assumptions.iter_mut().map(|it| &mut it.formula));
    instance_copies::separate_instances(resolver, roots)?;
    let variables = &resolver.specification.variables;
    let names = resolver.mapped_variable_names.iter();
    let root_variables = names.map(|name| variables.iter().position(|it| it == name));
    resolver.specification.mapped_variables = root_variables.collect();
    specification.assumptions = assumptions;
    Ok(formulas)
}

impl<'a> Resolver<'a> {
    fn create_local(&mut self, name: &str) -> LocalId {
        self.specification.local_names.push(name.to_owned());
        self.specification.local_names.len() - 1
    }

    fn bind_local(&mut self, scope: &mut Scope<'a>, name: &str, signature: &[usize]) -> LocalId {
        let local = self.create_local(name);
        let binding = ScopeEntry::new(Target::Local(local), signature);
        scope.locals.push((name.to_owned(), binding));
        local
    }

    /// Like `bind_local`, for a name that must not hide another one.
    fn declare_local(
        &mut self,
        scope: &mut Scope<'a>,
        name: &Name,
        signature: &[usize],
    ) -> Result<LocalId> {
        scope.check_undefined(name)?;
        Ok(self.bind_local(scope, &name.text, signature))
    }

    fn bind_parameters(
        &mut self,
        scope: &mut Scope<'a>,
        parameters: &[Parameter],
    ) -> Result<Vec<LocalId>> {
        (parameters.iter())
            .map(|it| self.declare_local(scope, &it.name, &vec![0; it.arity]))
            .collect()
    }

    fn create_string(&mut self, text: &str) -> ExprKind {
        let symbol = self.specification.symbols.declare_symbol(text);
        ExprKind::Constant(Value::String(symbol))
    }

    fn create_unsupported(&mut self, feature: &str, span: Span) -> Expr {
        let feature = Expr::new(self.create_string(feature), span);
        Expr::new(ExprKind::Builtin(Builtin::Unsupported, vec![feature]), span)
    }

    /// Returns an error at `span` if one more definition would exceed `EXPANSION_LIMIT`.
    fn check_definition_count(&self, span: Span) -> Result<()> {
        if self.origins.len() >= EXPANSION_LIMIT {
            let feature = format!("a specification with more than {EXPANSION_LIMIT} definitions");
            return Err(Diagnostic::unsupported(span, feature));
        }
        Ok(())
    }

    /// Adds a definition with fresh parameters. The caller sets its body.
    fn declare_definition(
        &mut self,
        name: &Name,
        captures: &Captures,
        signature: &[usize],
    ) -> Result<(DefinitionId, ScopeEntry<'a>)> {
        let id = self.origins.len();
        self.check_definition_count(name.span)?;
        let mut parameters = Vec::from_iter(captures.iter().map(|(local, _)| *local));
        parameters.extend(signature.iter().map(|_| self.create_local("_")));
        self.specification.definitions.push(Definition {
            name: name.text.clone(),
            span: name.span,
            parameters,
            body: Expr::new(ExprKind::Constant(Value::Bool(false)), name.span),
            is_recursive: false,
            level: Level::Constant,
        });
        self.origins.push(Origin {
            path: vec![name.span],
            substitution_path: vec![name.span],
            signature: signature.into(),
            capture_count: captures.len(),
            is_unassigned_constant: false,
            has_module_parameters: false,
            instance: None,
            source: None,
        });
        let target = Target::Definition(id, captures.clone());
        Ok((id, ScopeEntry::new(target, signature)))
    }

    /// `parameters` are those after the captures.
    fn set_body(&mut self, id: DefinitionId, parameters: Vec<LocalId>, body: Expr) {
        let definition = &mut self.specification.definitions[id];
        definition
            .parameters
            .truncate(self.origins[id].capture_count);
        definition.parameters.extend(parameters);
        definition.body = body;
    }
}
