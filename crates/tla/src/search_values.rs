//! The values of `TLCGet`: the level of a state, the counts of a finished search, and what needs a sequential one.

use std::cell::Cell;
use std::collections::HashSet;

use crate::config::Config;
use crate::limits::grow_stack;
use crate::load::compositions::is_composition;
use crate::resolve::Formulas;
use crate::source::is_builtin_source;
use crate::{
    Binder, Builtin, Definition, DefinitionId, Diagnostic, Expr, ExprKind, Level, Result, Span,
    Specification, Value, VariableId,
};

/// The operators that [`Specification::bind_registers`] defines.
pub(crate) const REGISTER_OPERATORS: [&str; 3] = ["TLCSet", "TLCGet", "TLCGetOrDefault"];
/// The others that it defines.
pub(crate) const RANDOM_OPERATORS: [&str; 3] =
    ["RandomElement", "RandomSubset", "RandomSetOfSubsets"];
/// The key whose value the module `TLC` defines.
const COMPOSITION_KEY: &str = "-Dtlc2.tool.impl.Tool.cdot";

/// The counts of a finished search, as TLC defines them.
#[derive(Clone, Copy, Debug, Default)]
pub struct SearchCounts {
    pub distinct: i32,
    pub diameter: i32,
}

impl Specification {
    pub(crate) fn find_builtin_definitions(&self, name: &str) -> Vec<DefinitionId> {
        let is_match = |id: &DefinitionId| {
            let definition = &self.definitions[*id];
            definition.name == name
                && is_builtin_source(&self.sources[definition.body.span.file as usize])
        };
        (0..self.definitions.len()).filter(is_match).collect()
    }

    /// Returns a node that satisfies `predicate` in `roots` or in the definitions that they use. It
    /// does not look into the messages of `Print` and `Assert`.
    pub fn find_used_node<'a>(
        &'a self,
        roots: impl IntoIterator<Item = &'a Expr>,
        predicate: impl Fn(&Expr) -> bool,
    ) -> Option<&'a Expr> {
        self.find_reachable_node(roots, predicate, false)
    }

    /// The same, but with `enters_messages` it looks into messages too, which can have effects.
    pub(crate) fn find_reachable_node<'a>(
        &'a self,
        roots: impl IntoIterator<Item = &'a Expr>,
        predicate: impl Fn(&Expr) -> bool,
        enters_messages: bool,
    ) -> Option<&'a Expr> {
        let print_ids = self.find_builtin_definitions("PrintT");
        let (mut pending, mut entered) = (Vec::from_iter(roots), HashSet::new());
        while let Some(node) = pending.pop() {
            match &node.kind {
                _ if predicate(node) => return Some(node),
                ExprKind::Builtin(Builtin::Assert, operands) if !enters_messages => {
                    pending.push(&operands[0])
                }
                ExprKind::Builtin(Builtin::Print, operands) if !enters_messages => {
                    pending.push(&operands[1])
                }
                kind => {
                    if let ExprKind::Call(id, _) = kind {
                        pending.extend(entered.insert(*id).then(|| &self.definitions[*id].body));
                    }
                    if enters_messages
                        || !matches!(kind, ExprKind::Call(id, _) if print_ids.contains(id))
                    {
                        node.visit_children(|child| pending.push(child));
                    }
                }
            }
        }
        None
    }

    /// Replaces each node of the definitions, the assumptions and the next-state action for which `replace` returns another.
    pub(crate) fn replace_nodes(&mut self, replace: &impl Fn(&Expr) -> Option<ExprKind>) {
        fn visit(node: &mut Expr, replace: &impl Fn(&Expr) -> Option<ExprKind>) {
            match replace(node) {
                Some(kind) => node.kind = kind,
                None => grow_stack(|| node.visit_children_mut(|child| visit(child, replace))),
            }
        }
        self.definitions
            .iter_mut()
            .for_each(|it| visit(&mut it.body, replace));
        (self.assumptions.iter_mut()).for_each(|it| visit(&mut it.formula, replace));
        (self.behavior.iter_mut()).for_each(|it| visit(&mut it.next, replace));
    }

    /// Returns a copy in which `TLCGet("level")` reads a new last variable, if only messages use it.
    /// Every step sets that variable to 0, and the caller then stores the level.
    pub(crate) fn add_printed_level(&self) -> Option<Self> {
        let (ids, behavior) = (
            self.find_builtin_definitions("TLCGet"),
            self.behavior.as_ref()?,
        );
        let is_level = |node: &Expr| get_key(node, &ids) == Some("level");
        // The intermediate state of a composition would lack the variable.
        let is_needed = (self.definitions.iter()).any(|it| it.body.contains_node(&is_level))
            && self
                .find_used_node([&behavior.next], is_composition)
                .is_none();
        let mut result = is_needed.then(|| self.clone())?;
        let (variable, span) = (ExprKind::Variable(self.variables.len()), behavior.next.span);
        result.variables.push(LEVEL_VARIABLE.to_owned());
        result.replace_nodes(&|node| is_level(node).then(|| variable.clone()));
        let create = |builtin, operands| Expr::new(ExprKind::Builtin(builtin, operands), span);
        let (level, behavior) = (Expr::new(variable, span), result.behavior.as_mut()?);
        let next_level = create(Builtin::Prime, vec![level.clone()]);
        for (formula, target) in [
            (&mut behavior.init, level),
            (&mut behavior.next, next_level),
        ] {
            let reset = create(Builtin::Equal, vec![target, Expr::create_index(0, span)]);
            *formula = create(Builtin::And, vec![reset, formula.clone()]);
        }
        Some(result)
    }

    /// Returns the test for a call of a register operator that has no constant value.
    pub(crate) fn create_register_test(&self) -> impl Fn(&Expr) -> bool + use<> {
        let ids = REGISTER_OPERATORS
            .map(|it| self.find_builtin_definitions(it))
            .concat();
        move |node| {
            matches!(node.kind, ExprKind::Call(id, _) if ids.contains(&id))
                && get_key(node, &ids) != Some(COMPOSITION_KEY)
        }
    }

    /// Returns the test for a call of a random operator.
    pub(crate) fn create_random_test(&self) -> impl Fn(&Expr) -> bool + use<> {
        let ids = (RANDOM_OPERATORS.map(|it| self.find_builtin_definitions(it))).concat();
        move |node| matches!(node.kind, ExprKind::Call(id, _) if ids.contains(&id))
    }

    /// Returns the test for a call whose value or effect depends on the calls before it.
    pub(crate) fn create_effect_test(&self) -> impl Fn(&Expr) -> bool + use<> {
        let (is_register, is_random) = (self.create_register_test(), self.create_random_test());
        move |node| is_register(node) || is_random(node)
    }

    /// Returns a call of `TLCGet`, `TLCSet` or a random operator that depends on the order of the search.
    pub fn find_order_dependency(&self) -> Option<Span> {
        let behavior = self.behavior.iter().flat_map(|it| [&it.init, &it.next]);
        let named = [
            &self.constraints,
            &self.action_constraints,
            &self.invariants,
            &self.unexpanded_properties,
            &self.assumptions,
        ];
        let roots = behavior.chain(named.into_iter().flatten().map(|it| &it.formula));
        self.find_effect(roots.chain(&self.view)).or_else(|| {
            let bound = (!self.postconditions.is_empty())
                .then(|| self.bind_counts(SearchCounts::default()))?;
            bound.find_effect(bound.postconditions.iter().map(|it| &it.formula))
        })
    }

    fn find_effect<'a>(&'a self, roots: impl Iterator<Item = &'a Expr> + Clone) -> Option<Span> {
        let (has_effect, ids) = (
            self.create_effect_test(),
            self.find_builtin_definitions("TLCGet"),
        );
        // A count that only a message shows is not worth a sequential search.
        let is_no_count = |node: &Expr| has_effect(node) && get_key(node, &ids).is_none();
        let node = (self.find_used_node(roots.clone(), &has_effect))
            .or_else(|| self.find_reachable_node(roots, is_no_count, true));
        node.map(|it| it.span)
    }

    /// Returns a copy in which the register operators and the random ones use the registers of the interpreter.
    pub(crate) fn bind_registers(&self) -> Self {
        let (mut result, is_register) = (self.clone(), self.create_register_test());
        result.has_registers = true;
        for (definition, original) in result.definitions.iter_mut().zip(&self.definitions) {
            // The interpreter evaluates a constant only once.
            let is_constant = original.level == Level::Constant && original.parameters.is_empty();
            if is_constant
                && self
                    .find_reachable_node([&original.body], &is_register, true)
                    .is_some()
            {
                definition.level = Level::State;
            }
        }
        for name in REGISTER_OPERATORS.into_iter().chain(RANDOM_OPERATORS) {
            for id in self.find_builtin_definitions(name) {
                let Definition {
                    parameters, body, ..
                } = &mut result.definitions[id];
                let create_operand = |&it| Expr::new(ExprKind::Local(it, Vec::new()), body.span);
                let operands = parameters.iter().map(create_operand).collect();
                let builtin = match name {
                    "TLCSet" => Builtin::WriteRegister,
                    _ if RANDOM_OPERATORS.contains(&name) => Builtin::DrawRandomly,
                    _ => Builtin::ReadRegister,
                };
                let refusal = match &mut body.kind {
                    ExprKind::Builtin(Builtin::If, branches) => &mut branches[2],
                    _ => body,
                };
                refusal.kind = ExprKind::Builtin(builtin, operands);
            }
        }
        result
    }

    /// Returns a copy in which `TLCGet` gives `counts`, for the postconditions.
    pub fn bind_counts(&self, counts: SearchCounts) -> Self {
        let (ids, mut result) = (self.find_builtin_definitions("TLCGet"), self.clone());
        result.replace_nodes(&|node| {
            let key = match &node.kind {
                ExprKind::Builtin(Builtin::Apply, operands)
                    if get_key(&operands[0], &ids) == Some("stats") =>
                {
                    get_string(&operands[1])
                }
                _ => get_key(node, &ids),
            };
            Some(ExprKind::Constant(Value::Int(match key? {
                "distinct" => counts.distinct,
                "diameter" => counts.diameter,
                "queue" => 0,
                _ => return None,
            })))
        });
        result
    }
}

fn get_string(node: &Expr) -> Option<&str> {
    match &node.kind {
        ExprKind::Constant(Value::String(text)) => Some(text.as_str()),
        _ => None,
    }
}

/// Returns the argument of `node`, if that is a call of one of `ids` with a string.
fn get_key<'a>(node: &'a Expr, ids: &[DefinitionId]) -> Option<&'a str> {
    match &node.kind {
        ExprKind::Call(id, arguments) if ids.contains(id) => get_string(&arguments[0]),
        _ => None,
    }
}

/// Replaces `TLCGet("config").mode` and `.worker`, which specifications assume. Returns a use of the former.
pub(crate) fn bind_configuration(specification: &mut Specification) -> Option<Span> {
    let (ids, mode_span) = (
        specification.find_builtin_definitions("TLCGet"),
        Cell::new(None),
    );
    let mode = Value::String(specification.symbols.get_symbol("bfs"));
    let replace = |node: &Expr| match &node.kind {
        ExprKind::Builtin(Builtin::Apply, operands)
            if get_key(&operands[0], &ids) == Some("config") =>
        {
            Some(ExprKind::Constant(match get_string(&operands[1])? {
                "mode" => {
                    mode_span.set(Some(node.span));
                    mode.clone()
                }
                "worker" => Value::Int(1),
                _ => return None,
            }))
        }
        _ => None,
    };
    specification.replace_nodes(&replace);
    mode_span.get()
}

/// Replaces `TLCModelValue` of a string literal by that model value.
pub(crate) fn bind_model_values(specification: &mut Specification) {
    let ids = specification.find_builtin_definitions("TLCModelValue");
    specification.replace_nodes(&|node| match &node.kind {
        ExprKind::Call(id, arguments)
            if ids.contains(id)
                && let ExprKind::Constant(Value::String(name)) = &arguments.last()?.kind =>
        {
            Some(ExprKind::Constant(Value::Model(name.clone())))
        }
        _ => None,
    });
}

/// Refuses what has TLC's meaning only in TLC's own search: `_POSSIBLE` beside a value of the search, and `TLCEval` of a
/// register, which TLC may evaluate only once.
pub(crate) fn check_order_dependencies(specification: &Specification) -> Result<()> {
    let is_ordered = specification.find_order_dependency().is_some();
    if let Some(possibility) = specification.possibilities.first()
        && (is_ordered || specification.has_level_variable())
    {
        return Err(Diagnostic::unsupported(
            possibility.formula.span,
            "_POSSIBLE together with TLCGet, TLCSet or a random step",
        ));
    }
    let (ids, is_register) = (
        specification.find_builtin_definitions("TLCEval"),
        specification.create_register_test(),
    );
    let evaluates_register = |node: &Expr| matches!(&node.kind, ExprKind::Call(id, arguments) if ids.contains(id) && specification.find_used_node(arguments, &is_register).is_some());
    let bodies = specification
        .definitions
        .iter()
        .map(|it| &it.body)
        .filter(|_| is_ordered);
    match specification.find_used_node(bodies, evaluates_register) {
        Some(node) => Err(Diagnostic::unsupported(
            node.span,
            "TLCEval of TLCGet or TLCSet",
        )),
        None => Ok(()),
    }
}

/// Refuses a postcondition that has an unsupported operator, before the search takes its time.
pub(crate) fn check_postconditions(specification: &Specification) -> Result<()> {
    if specification.postconditions.is_empty() {
        return Ok(());
    }
    let bound = specification.bind_registers();
    let is_unsupported =
        |node: &Expr| matches!(node.kind, ExprKind::Builtin(Builtin::Unsupported, _));
    for postcondition in &bound.postconditions {
        if let Some(ExprKind::Builtin(_, operands)) = bound
            .find_used_node([&postcondition.formula], is_unsupported)
            .map(|it| &it.kind)
        {
            let feature = format!(
                "a POSTCONDITION that uses {}",
                get_string(&operands[0]).unwrap_or_default()
            );
            return Err(Diagnostic::unsupported(
                postcondition.formula.span,
                &feature,
            ));
        }
    }
    Ok(())
}

/// Refuses a replacement of a constant that reads a value of the search.
pub(crate) fn check_constants(specification: &Specification) -> Result<()> {
    let ids = specification.find_builtin_definitions("TLCGet");
    let is_search_value = |node: &Expr| {
        matches!(
            get_key(node, &ids),
            Some("level" | "diameter" | "distinct" | "generated" | "queue")
        )
    };
    for &id in &specification.constants {
        let definition = &specification.definitions[id];
        if definition.parameters.is_empty()
            && let Some(node) = specification.find_used_node([&definition.body], is_search_value)
        {
            let name = &definition.name;
            let message = format!("the replacement of the constant `{name}` depends on the search");
            return Err(Diagnostic::invalid(node.span, message));
        }
    }
    Ok(())
}

/// The name of the variable that holds the level.
pub const LEVEL_VARIABLE: &str = "TLCGet(\"level\")";

/// Lists the values that `node` shows, if it has a message. `print_ids` are the definitions of `PrintT`.
fn list_message_items<'a>(
    specification: &'a Specification,
    node: &'a Expr,
    print_ids: &[DefinitionId],
) -> Vec<&'a Expr> {
    use Builtin::{Assert, Concat, Print, ToString, Tuple};
    let mut pending = match &node.kind {
        ExprKind::Builtin(Print, operands) => vec![&operands[0]],
        ExprKind::Builtin(Assert, operands) => vec![&operands[1]],
        ExprKind::Call(id, arguments) if print_ids.contains(id) => vec![&arguments[0]],
        _ => Vec::new(),
    };
    let (mut items, mut entered) = (Vec::new(), HashSet::new());
    while let Some(item) = pending.pop() {
        match &item.kind {
            ExprKind::Record(_) | ExprKind::Builtin(Tuple | ToString | Concat, _) => {
                item.visit_children(|child| pending.push(child))
            }
            ExprKind::Call(id, arguments) if arguments.is_empty() => pending.extend(
                entered
                    .insert(id)
                    .then(|| &specification.definitions[*id].body),
            ),
            _ => items.push(item),
        }
    }
    items
}

/// Turns `TLCGet("level")` into a new last variable, if the search uses it. Returns whether it does.
pub(crate) fn declare_level(
    specification: &mut Specification,
    config: &Config,
    formulas: &Formulas,
) -> bool {
    let ids = specification.find_builtin_definitions("TLCGet");
    let is_level = |node: &Expr| get_key(node, &ids) == Some("level");
    let list_roots = || {
        let names = config.list_formula_names().map(|name| &name.text);
        let ignored = config.alias.iter().chain(&config.postconditions);
        let is_searched = move |name: &&String| !ignored.clone().any(|it| it.text == **name);
        names.filter(is_searched).map(|name| &formulas[name])
    };
    // A message that does more than show the level may fail at some level.
    let print_ids = specification.find_builtin_definitions("PrintT");
    let computes_with_level = |node: &Expr| {
        let items = list_message_items(specification, node, &print_ids);
        let operations = items.into_iter().filter(|it| !is_level(it));
        (specification.find_reachable_node(operations, is_level, true)).is_some()
    };
    // A composition would count as two steps.
    if specification
        .find_used_node(list_roots(), |it| is_level(it) || computes_with_level(it))
        .is_none()
        || specification
            .find_used_node(list_roots(), is_composition)
            .is_some()
    {
        return false;
    }
    let variable = specification.variables.len();
    specification.variables.push(LEVEL_VARIABLE.to_owned());
    specification.replace_nodes(&|node| is_level(node).then_some(ExprKind::Variable(variable)));
    true
}

/// Returns `variable' = variable + 1`.
fn create_increment(variable: VariableId, span: Span) -> Expr {
    let create = |builtin, operands| Expr::new(ExprKind::Builtin(builtin, operands), span);
    let level = Expr::new(ExprKind::Variable(variable), span);
    let sum = create(
        Builtin::Add,
        vec![level.clone(), Expr::create_index(1, span)],
    );
    create(
        Builtin::Equal,
        vec![create(Builtin::Prime, vec![level]), sum],
    )
}

/// If `node` is an `ENABLED`, makes it assign the level `variable` first. Its operand may use an action of the
/// next-state action as a condition, which reads that variable after [`assign_level_variable`].
pub(crate) fn add_level_increment(node: &mut Expr, variable: VariableId) {
    let ExprKind::Builtin(Builtin::Enabled, operands) = &mut node.kind else {
        return;
    };
    // `ENABLED <<A>>_v` must keep its form.
    let action = match &mut operands[0] {
        Expr {
            kind: ExprKind::Builtin(Builtin::ActionAndChange, parts),
            ..
        } => &mut parts[0],
        operand => operand,
    };
    // The empty span distinguishes the increment from a `TLCGet("level")` in the source.
    let span = Span {
        end: action.span.start,
        ..action.span
    };
    let conjuncts = vec![create_increment(variable, span), action.clone()];
    action.kind = ExprKind::Builtin(Builtin::And, conjuncts);
}

/// Applies [`add_level_increment`] to each `ENABLED` of the definitions.
pub(crate) fn assign_level_under_enabled(specification: &mut Specification) {
    fn visit(node: &mut Expr, variable: VariableId) {
        grow_stack(|| node.visit_children_mut(|child| visit(child, variable)));
        add_level_increment(node, variable);
    }
    let variable = specification.variables.len() - 1;
    (specification.definitions.iter_mut()).for_each(|it| visit(&mut it.body, variable));
}

/// Makes the variable of [`declare_level`] count the steps, and hides it in the view. The search
/// keeps the first state of each view in breadth-first order, so its level is that of TLC.
pub(crate) fn assign_level_variable(specification: &mut Specification) -> Result<()> {
    let Some(mut behavior) = specification.behavior.take() else {
        return Ok(());
    };
    let (variable, span) = (specification.variables.len() - 1, behavior.next.span);
    let is_level =
        |node: &Expr| node.kind == ExprKind::Variable(variable) && node.span.start < node.span.end;
    if let Some(node) = specification.find_used_node([&behavior.init], is_level) {
        return Err(Diagnostic::unsupported(
            node.span,
            "TLCGet(\"level\") in the initial predicate",
        ));
    }
    let create = |builtin, operands| Expr::new(ExprKind::Builtin(builtin, operands), span);
    let create_variable = |index| Expr::new(ExprKind::Variable(index), span);
    let (level, one) = (create_variable(variable), Expr::create_index(1, span));
    let increment = create_increment(variable, span);
    let start = create(Builtin::Equal, vec![level, one]);
    behavior.init = Expr::new(
        ExprKind::Builtin(Builtin::And, vec![start, behavior.init.clone()]),
        behavior.init.span,
    );
    add_conjunct(
        specification,
        &mut behavior.next,
        &increment,
        &mut HashSet::new(),
    );
    specification.behavior = Some(behavior);
    let variables = (0..variable).map(create_variable).collect();
    specification
        .view
        .get_or_insert(create(Builtin::Tuple, variables));
    Ok(())
}

/// Adds `conjunct` to each step of `action`, so that the steps keep their names.
fn add_conjunct(
    specification: &mut Specification,
    action: &mut Expr,
    conjunct: &Expr,
    entered: &mut HashSet<DefinitionId>,
) {
    match &mut action.kind {
        ExprKind::Builtin(builtin @ (Builtin::Or | Builtin::And), operands) => {
            if *builtin == Builtin::And && operands.len() > 1 {
                return operands.insert(0, conjunct.clone());
            }
            for operand in operands {
                add_conjunct(specification, operand, conjunct, entered);
            }
        }
        ExprKind::Binder(Binder::Exists, _, body) | ExprKind::Let(_, body) => {
            add_conjunct(specification, body, conjunct, entered);
        }
        &mut ExprKind::Call(id, _)
            if specification.definitions[id].level >= Level::Action
                && !specification.definitions[id].is_recursive =>
        {
            if entered.insert(id) {
                let mut body = specification.definitions[id].body.clone();
                grow_stack(|| add_conjunct(specification, &mut body, conjunct, entered));
                specification.definitions[id].body = body;
            }
        }
        _ => action.kind = ExprKind::Builtin(Builtin::And, vec![conjunct.clone(), action.clone()]),
    }
}
