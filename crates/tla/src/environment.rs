//! `IOEnv`: finds the environment variables that a specification names, and binds their values.

use std::collections::{BTreeSet, HashMap, HashSet};

use fleetcheck_frontend::Environment;
use fleetcheck_model::CancellationToken;

use crate::levels::assign_level;
use crate::limits::{EXPANSION_LIMIT, grow_stack};
use crate::rewrite::{
    has_free_locals, inline_let_definition, is_recursive, list_callees, substitute_locals,
};
use crate::source::is_builtin_source;
use crate::{
    Binder, Bound, Builtin, Definition, DefinitionId, Diagnostic, Expr, ExprKind, Interpreter,
    Level, LocalId, Result, Span, Specification, Value,
};

fn list_environment_ids(specification: &Specification) -> HashSet<DefinitionId> {
    let is_environment = |it: &Definition| {
        it.name == "IOEnv" && is_builtin_source(&specification.sources[it.body.span.file as usize])
    };
    let definitions = specification.definitions.iter().enumerate();
    (definitions.filter_map(|(id, it)| is_environment(it).then_some(id))).collect()
}

/// Makes `IOEnv` the record of the variables in `environment` that are set.
pub(crate) fn bind_environment(specification: &mut Specification, environment: &Environment) {
    for id in list_environment_ids(specification) {
        let mut create_string = |text| Value::String(specification.symbols.declare_symbol(text));
        let pairs = environment.iter().filter_map(|(name, value)| {
            let value = value.as_ref()?;
            Some((create_string(name), create_string(value)))
        });
        specification.definitions[id].body.kind = ExprKind::Constant(Value::from_pairs(pairs));
    }
}

/// Returns names such that no other variable of the environment affects `roots`. Fails if a use of `IOEnv`
/// may depend on all of it. The definitions must have their levels, and their aliases must not be inlined.
pub(crate) fn collect_environment_names<'a>(
    specification: &Specification,
    roots: impl Iterator<Item = &'a Expr>,
    stop: &CancellationToken,
) -> Result<BTreeSet<String>> {
    let environment_ids = list_environment_ids(specification);
    let mut analysis = Analysis {
        definitions: &specification.definitions,
        interpreter: Interpreter::with_cancellation_token(specification, stop.clone()),
        summaries: (environment_ids.iter().map(|&id| (id, Ok(Exposure::Record)))).collect(),
        environment_ids,
        scopes: Vec::new(),
        inlined_node_count: 0,
        names: BTreeSet::new(),
    };
    for root in roots {
        analysis.visit_operand(root)?;
    }
    Ok(analysis.names)
}

/// How the value of an expression depends on the variables that are not named yet.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Exposure {
    None,
    /// It is `IOEnv`, possibly merged with other records.
    Record,
    /// It is the domain of such a record.
    Domain,
}

/// A node around the visited one that declares locals.
enum Scope {
    Bound(Bound),
    Let(Vec<(LocalId, Definition)>),
}

struct Analysis<'a> {
    definitions: &'a [Definition],
    interpreter: Interpreter<'a>,
    environment_ids: HashSet<DefinitionId>,
    /// The result for the body of a definition whose arguments are unknown.
    summaries: HashMap<DefinitionId, Result<Exposure>>,
    scopes: Vec<Scope>,
    inlined_node_count: usize,
    names: BTreeSet<String>,
}

fn refuse_use(span: Span) -> Box<Diagnostic> {
    let feature = r"a use of `IOEnv` other than `IOEnv[name]` or `name \in DOMAIN IOEnv` with a constant name";
    Diagnostic::unsupported(span, feature)
}

impl Analysis<'_> {
    /// Visits an expression whose whole value is used.
    fn visit_operand(&mut self, node: &Expr) -> Result<()> {
        match self.visit_node(node)? {
            Exposure::None => Ok(()),
            _ => Err(refuse_use(node.span)),
        }
    }

    fn visit_node(&mut self, node: &Expr) -> Result<Exposure> {
        let scope_count = self.scopes.len();
        let result = grow_stack(|| self.visit_kind(node));
        self.scopes.truncate(scope_count);
        result
    }

    fn visit_kind(&mut self, node: &Expr) -> Result<Exposure> {
        use Builtin::{Apply, Domain, In, MergeFunctions, NotIn, SetLiteral, SubsetEq};
        match &node.kind {
            ExprKind::Call(id, arguments) => return self.visit_call(*id, arguments, node.span),
            ExprKind::Let(definitions, body) => {
                self.scopes.push(Scope::Let(definitions.clone()));
                for (index, (_, definition)) in definitions.iter().enumerate() {
                    match self.visit_operand(&definition.body) {
                        Ok(()) => {}
                        Err(error) if definition.is_recursive => return Err(error),
                        Err(_) => {
                            self.scopes.pop();
                            let inlined =
                                inline_let_definition(definitions, index, body, node.span);
                            return self.visit_inlined(&inlined);
                        }
                    }
                }
                return self.visit_node(body);
            }
            ExprKind::Binder(_, bounds, _) => {
                (self.scopes).extend(bounds.iter().cloned().map(Scope::Bound));
            }
            _ => {}
        }
        let mut children = Vec::new();
        node.visit_children(|child| children.push(child));
        let exposures =
            (children.iter().map(|it| self.visit_node(it))).collect::<Result<Vec<_>>>()?;
        let Some(exposed_index) = exposures.iter().position(|&it| it != Exposure::None) else {
            return Ok(Exposure::None);
        };
        let ExprKind::Builtin(builtin, operands) = &node.kind else {
            return Err(refuse_use(children[exposed_index].span));
        };
        let create_singleton =
            |key: &Expr| Expr::new(ExprKind::Builtin(SetLiteral, vec![key.clone()]), key.span);
        let keys = match (builtin, &exposures[..]) {
            (Domain, [Exposure::Record]) => return Ok(Exposure::Domain),
            (MergeFunctions, _) if !exposures.contains(&Exposure::Domain) => {
                return Ok(Exposure::Record);
            }
            (Apply, [Exposure::Record, Exposure::None]) => create_singleton(&operands[1]),
            (In | NotIn, [Exposure::None, Exposure::Domain]) => create_singleton(&operands[0]),
            (SubsetEq, [Exposure::None, Exposure::Domain]) => operands[0].clone(),
            _ => return Err(refuse_use(operands[exposed_index].span)),
        };
        self.add_names(keys)?;
        Ok(Exposure::None)
    }

    /// Inlines the call only if the arguments and the body cannot be analysed separately.
    fn visit_call(&mut self, id: DefinitionId, arguments: &[Expr], span: Span) -> Result<Exposure> {
        let callee = &self.definitions[id];
        if !self.summaries.contains_key(&id) {
            // If this assumption about a recursive call is wrong, the outer call fails.
            self.summaries.insert(id, Ok(Exposure::None));
            let scopes = std::mem::take(&mut self.scopes);
            let summary = self.visit_node(&callee.body);
            self.scopes = scopes;
            self.summaries.insert(id, summary);
        }
        let result = (arguments.iter().try_for_each(|it| self.visit_operand(it)))
            .and_then(|()| self.summaries[&id].clone());
        match result {
            Ok(Exposure::None) => result,
            _ if is_recursive(self.definitions, id) => result.and(Err(refuse_use(span))),
            Err(_) if !arguments.is_empty() => self.visit_inlined(&substitute_locals(
                &callee.body,
                &callee.parameters,
                arguments,
            )),
            _ => result,
        }
    }

    fn visit_inlined(&mut self, node: &Expr) -> Result<Exposure> {
        self.inlined_node_count += node.count_nodes();
        match self.inlined_node_count > EXPANSION_LIMIT {
            true => Err(refuse_use(node.span)),
            false => self.visit_node(node),
        }
    }

    /// Adds the strings that the set `keys` has for any values of the bound variables in scope.
    fn add_names(&mut self, mut keys: Expr) -> Result<()> {
        let span = keys.span;
        for scope in self.scopes.iter().rev() {
            let is_declared = |local| match scope {
                Scope::Bound(bound) => bound.pattern.get_locals().contains(&local),
                Scope::Let(definitions) => definitions.iter().any(|(id, _)| *id == local),
            };
            if keys
                .contains_node(&|it| matches!(it.kind, ExprKind::Local(id, _) if is_declared(id)))
            {
                let kind = match scope {
                    Scope::Bound(bound) => {
                        let sets = ExprKind::Binder(Binder::Map, vec![bound.clone()], keys.into());
                        ExprKind::Builtin(Builtin::BigUnion, vec![Expr::new(sets, span)])
                    }
                    Scope::Let(definitions) => ExprKind::Let(definitions.clone(), keys.into()),
                };
                keys = Expr::new(kind, span);
            }
        }
        if has_free_locals(&keys)
            || assign_level(&mut keys, self.definitions) != Level::Constant
            || !list_callees(self.definitions, [&keys]).is_disjoint(&self.environment_ids)
        {
            return Err(refuse_use(span));
        }
        let Value::Set(keys) = &self.interpreter.evaluate(&keys, &[], None, None)? else {
            return Err(refuse_use(span));
        };
        self.names.extend(keys.iter().filter_map(|key| match key {
            Value::String(name) => Some(name.as_str().to_owned()),
            _ => None,
        }));
        Ok(())
    }
}
