//! Traverses the statements of an algorithm and the actions of its translation together.

use std::collections::HashSet;

use indexmap::IndexMap;

use super::algorithm::{Declaration, Routine, Statement, StatementId, StatementKind};
use super::labels::find_required_labels;
use super::matcher::{Comparison, Matcher, require_match};
use super::term::{Head, Term};
use crate::limits::grow_stack;
use crate::{Binder, Builtin, Span};

/// A statement, or the end of its routine.
type Position = Option<StatementId>;

struct Traversal<'a> {
    matcher: &'a Matcher<'a>,
    /// The values of `pc` whose actions remain to be compared, each with its first statement.
    pending: Vec<(&'a str, StatementId)>,
    visited: HashSet<(&'a str, StatementId)>,
    required_labels: HashSet<StatementId>,
}

pub fn compare_steps(matcher: &Matcher) -> Comparison {
    let algorithm = matcher.algorithm;
    let mut traversal = Traversal {
        matcher,
        pending: Vec::new(),
        visited: HashSet::new(),
        required_labels: find_required_labels(algorithm),
    };
    let initial_labels = list_initial_labels(matcher);
    let processes = algorithm.routines.iter().filter(|it| !it.is_procedure);
    for (index, routine) in processes.enumerate() {
        match &initial_labels {
            Some(labels) => {
                let label = labels.get(index).ok_or(routine.span)?;
                traversal.compare_jump(label, routine.entry, routine.span)?;
            }
            None => traversal.compare_endless_loop(routine)?,
        }
    }
    for (id, statement) in algorithm.statements.iter().enumerate() {
        // The translator omits the statements after an endless loop.
        if let Some(label) = matcher
            .find_label(statement)
            .filter(|_| initial_labels.is_some())
        {
            traversal.compare_jump(label, Some(id), statement.span)?;
        }
    }
    while let Some((label, id)) = traversal.pending.pop() {
        let span = algorithm.statements[id].span;
        let conjuncts = matcher.list_conjuncts(matcher.find_body(label).ok_or(span)?);
        // The first conjunct tests `pc`.
        traversal.compare_sequence(Some(id), true, conjuncts.get(1..).ok_or(span)?, None, span)?;
    }
    Ok(())
}

/// Lists the initial value of `pc` for each process. Returns `None` if the translation has no `pc`.
fn list_initial_labels<'a>(matcher: &'a Matcher) -> Option<Vec<&'a str>> {
    let mut conjuncts = matcher.find_body("Init")?.list_conjuncts().into_iter();
    let value = conjuncts.find_map(|it| match it.get_operands("=") {
        [name, value] if name.get_name() == Some("pc") => {
            Some(value.children.last().unwrap_or(value))
        }
        _ => None,
    })?;
    let arms = value.get_operands("CASE").iter().skip(1).step_by(2);
    Some(arms.chain([value]).filter_map(Term::get_string).collect())
}

/// Returns `e` if `conjunct` is `variable' = e` or `variable' = [variable EXCEPT ![self] = e]`.
fn find_assigned_value<'a>(conjunct: &'a Term, variable: &str) -> Option<&'a Term> {
    let (_, value) = conjunct.split_assignment().filter(|it| it.0 == variable)?;
    (value.get_operands("EXCEPT").last()).map_or(Some(value), |it| it.children.last())
}

impl<'a> Traversal<'a> {
    /// Compares a process of a translation without `pc`, which is the body of one `while (TRUE)`.
    fn compare_endless_loop(&mut self, routine: &Routine) -> Comparison {
        let matcher = self.matcher;
        let statement = &matcher.algorithm.statements[routine.entry.ok_or(routine.span)?];
        require_match(
            matches!(statement.kind, StatementKind::Loop),
            statement.span,
        )?;
        let conjuncts = matcher.list_conjuncts(matcher.find_action(routine).ok_or(routine.span)?.1);
        self.compare_sequence(
            statement.blocks[0].first().copied(),
            false,
            &conjuncts,
            Some(routine.entry),
            statement.span,
        )
    }

    fn requires_label(&self, position: Position) -> bool {
        position.is_some_and(|id| self.required_labels.contains(&id))
    }

    /// Whether the translator may have added `label` at `position`.
    fn is_generated(&self, label: &str, position: Position) -> bool {
        self.requires_label(position)
            && (label.starts_with("Lbl_")
                || (self.matcher.options.windows(2))
                    .any(|it| it[0] == "labelRoot" && label.starts_with(it[1])))
    }

    /// Compares the value `label` of `pc` with `position`, to which the part at `span` leads.
    fn compare_jump(&mut self, label: &'a str, position: Position, span: Span) -> Comparison {
        let Some(id) = position else {
            return require_match(["Done", "Error"].contains(&label), span);
        };
        let statement = &self.matcher.algorithm.statements[id];
        match (&statement.label, &statement.kind) {
            (Some(own), _) => require_match(self.matcher.matches_name(&own.name, label), own.span)?,
            (None, StatementKind::Goto(name))
                if !self.requires_label(position) && self.matcher.matches_name(name, label) =>
            {
                return self.compare_goto(label, statement, name);
            }
            (None, _) => require_match(self.is_generated(label, position), statement.span)?,
        }
        if self.visited.insert((label, id)) {
            self.pending.push((label, id));
        }
        Ok(())
    }

    /// Compares `conjuncts` with the statements from `position` on, which follow the part at `span`.
    /// They must end by assigning `pc`, or else at `exit`.
    fn compare_sequence(
        &mut self,
        mut position: Position,
        mut is_step_start: bool,
        mut conjuncts: &[&'a Term],
        exit: Option<Position>,
        mut span: Span,
    ) -> Comparison {
        loop {
            if exit == Some(position) {
                return require_match(conjuncts.is_empty(), span);
            }
            let next_label = match conjuncts {
                [only] => find_assigned_value(only, "pc").and_then(Term::get_string),
                _ => None,
            };
            let statement = position.map(|id| &self.matcher.algorithm.statements[id]);
            let label = (statement.and_then(|it| it.label.as_ref())).filter(|_| !is_step_start);
            let Some(statement) = statement.filter(|_| label.is_none()) else {
                let next_label = next_label.ok_or(label.map_or(span, |it| it.span))?;
                return self.compare_jump(next_label, position, span);
            };
            span = statement.span;
            if !std::mem::take(&mut is_step_start) && self.requires_label(position) {
                return self.compare_jump(next_label.ok_or(span)?, position, span);
            }
            if matches!(statement.kind, StatementKind::Loop) {
                position = statement.blocks[0].first().copied();
                continue;
            }
            match (self.count_conjuncts(statement, conjuncts), next_label) {
                (Some(count), _) => conjuncts = &conjuncts[count..],
                (None, Some(label)) => {
                    return match &statement.kind {
                        StatementKind::Goto(name) => self.compare_goto(label, statement, name),
                        // A procedure that ends by calling itself may change only `pc`.
                        StatementKind::Call(call) => self.compare_call(statement, call, conjuncts),
                        _ => Err(span),
                    };
                }
                (None, None) => {
                    let (first, rest) = conjuncts.split_first().ok_or(span)?;
                    match &statement.kind {
                        StatementKind::Call(call) => {
                            return self.compare_call(statement, call, conjuncts);
                        }
                        StatementKind::Return => {
                            return require_match(find_assigned_value(first, "pc").is_some(), span);
                        }
                        _ if rest.is_empty() && exit.is_none() => {
                            return self.compare_branches(statement, first, None);
                        }
                        _ => self.compare_branches(statement, first, Some(statement.successor))?,
                    }
                    conjuncts = rest;
                }
            }
            position = statement.successor;
        }
    }

    /// Compares the value `label` of `pc` with `statement`, which is `goto name`.
    fn compare_goto(&mut self, label: &'a str, statement: &Statement, name: &str) -> Comparison {
        require_match(self.matcher.matches_name(name, label), statement.span)?;
        let target = self.matcher.labels.get(&(statement.routine_index, name));
        self.compare_jump(label, target.copied(), statement.span)
    }

    /// If `conjuncts` start with the translation of `statement`, and that has no control flow, returns
    /// the length of that translation.
    fn count_conjuncts(&self, statement: &Statement, conjuncts: &[&Term]) -> Option<usize> {
        let matcher = self.matcher;
        let routine = &matcher.algorithm.routines[statement.routine_index];
        let count_application = |operator, expected| {
            let actual = conjuncts.first()?.get_operands(operator).first()?;
            (matcher.matches_term(Some(routine), expected, actual)).then_some(1)
        };
        match &statement.kind {
            StatementKind::Skip => Some(0),
            StatementKind::Assert(condition) => count_application("Assert", condition),
            StatementKind::Print(value) => count_application("PrintT", value),
            StatementKind::Await(condition) => {
                let expected = matcher.list_conjuncts(condition);
                (expected.iter().zip(conjuncts.get(..expected.len())?))
                    .all(|(left, right)| matcher.matches_term(Some(routine), left, right))
                    .then_some(expected.len())
            }
            StatementKind::Assign(assignments) => {
                let mut updates = group_updates(assignments)?;
                // `x' = x` is not among the conjuncts.
                updates.retain(|name, it| {
                    it[0].len() > 1
                        || it[0][0].get_name() != Some(name)
                        || matcher.needs_subscript(Some(routine), name)
                });
                let actual = conjuncts.get(..updates.len())?;
                let is_match = updates.iter().all(|(name, updates)| {
                    (actual.iter()).any(|it| matcher.matches_assignment(routine, name, updates, it))
                });
                // Within `||` a variable has its old value, and afterwards its new one.
                let targets = Vec::from_iter(actual.iter().filter_map(|it| it.split_assignment()));
                let count_uses = |term: &Term, name| {
                    let nodes = term.list_nodes(|_| true);
                    let primed = nodes.iter().flat_map(|it| it.get_operands("'"));
                    let is_variable = |it: &&Term| it.get_name() == Some(name);
                    (
                        primed.filter(is_variable).count(),
                        nodes.into_iter().filter(is_variable).count(),
                    )
                };
                let later = conjuncts[actual.len()..]
                    .iter()
                    .map_while(|it| it.split_assignment());
                let has_expected_primes = targets.iter().all(|&(name, _)| {
                    (assignments.iter().any(|it| count_uses(&it.1, name).0 > 0)
                        || targets.iter().all(|it| count_uses(it.1, name).0 == 0))
                        && later
                            .clone()
                            .map(|it| count_uses(it.1, name))
                            .all(|(primed, total)| primed == total)
                });
                (is_match && has_expected_primes).then_some(updates.len())
            }
            _ => None,
        }
    }

    /// Compares a `statement` that has blocks with `actual`. See `compare_sequence` for `exit`.
    fn compare_branches(
        &mut self,
        statement: &Statement,
        actual: &'a Term,
        exit: Option<Position>,
    ) -> Comparison {
        let (matcher, span) = (self.matcher, statement.span);
        let routine = Some(&matcher.algorithm.routines[statement.routine_index]);
        let branches = match (&statement.kind, &actual.head) {
            (StatementKind::If(test) | StatementKind::While(test), Head::Builtin(Builtin::If)) => {
                require_match(
                    matcher.matches_term(routine, test, &actual.children[0]),
                    span,
                )?;
                &actual.children[1..]
            }
            (StatementKind::Either, Head::Builtin(Builtin::Or))
                if statement.blocks.len() == actual.children.len() =>
            {
                &actual.children
            }
            (StatementKind::With(declarations), _) => {
                let enter = |outer, it: &Declaration| {
                    enter_binding(matcher, routine, it, outer).ok_or(it.span)
                };
                std::slice::from_ref(declarations.iter().try_fold(actual, enter)?)
            }
            _ => return Err(span),
        };
        for (index, branch) in branches.iter().enumerate() {
            let first = statement.blocks.get(index).and_then(|it| it.first());
            let (position, conjuncts) = (
                first.copied().or(statement.successor),
                matcher.list_conjuncts(branch),
            );
            grow_stack(|| self.compare_sequence(position, false, &conjuncts, exit, span))?;
        }
        Ok(())
    }

    fn compare_call(
        &mut self,
        statement: &Statement,
        call: &Term,
        conjuncts: &[&'a Term],
    ) -> Comparison {
        let (matcher, span) = (self.matcher, statement.span);
        let routines = &matcher.algorithm.routines;
        let is_callee = |it: &&Routine| it.is_procedure && call.get_name() == Some(&it.name);
        let callee = routines.iter().find(is_callee).ok_or(span)?;
        for (index, variable) in callee.variables.iter().enumerate() {
            let value = call.children.get(index).unwrap_or(&variable.value);
            let (caller, updates) = (&routines[statement.routine_index], [vec![value.clone()]]);
            let is_assigned = |it: &&Term| {
                (it.split_assignment()).is_some_and(|it| matcher.matches_name(&variable.name, it.0))
            };
            let is_match = (conjuncts.iter())
                .any(|it| matcher.matches_assignment(caller, &variable.name, &updates, it))
                || value.get_name() == Some(&variable.name) && !conjuncts.iter().any(is_assigned);
            require_match(is_match, span)?;
        }
        // The other conjuncts of a call assign `pc`, `stack` and the variables of a caller that returns.
        let variables = callee.variables.iter().chain(
            routines
                .get(statement.routine_index)
                .filter(|_| self.is_tail_call(statement))
                .into_iter()
                .flat_map(|it| &it.variables),
        );
        let names = Vec::from_iter(variables.map(|it| it.name.as_str()).chain(["pc", "stack"]));
        let is_expected = |it: &&Term| {
            (it.split_assignment())
                .is_some_and(|it| names.iter().any(|name| matcher.matches_name(name, it.0)))
        };
        require_match(conjuncts.iter().all(is_expected), span)?;
        let find_value = |name| {
            (conjuncts
                .iter()
                .find_map(|it| find_assigned_value(it, name)))
            .ok_or(span)
        };
        self.compare_jump(
            find_value("pc")?.get_string().ok_or(span)?,
            callee.entry,
            span,
        )?;
        let frame = find_value("stack").map_or(Vec::new(), |it| it.list_nodes(|_| true));
        let field = frame.iter().find(|it| it.get_string() == Some("pc"));
        match field.and_then(|it| it.children.first()?.get_string()) {
            Some(label) => self.compare_jump(label, statement.successor, span),
            None => require_match(self.is_tail_call(statement), span),
        }
    }

    fn is_tail_call(&self, call: &Statement) -> bool {
        let successor = call
            .successor
            .map(|id| &self.matcher.algorithm.statements[id]);
        successor.is_some_and(|it| matches!(it.kind, StatementKind::Return))
            && !self.requires_label(call.successor)
    }
}

/// Returns the updates of each variable, each as its keys and then its value.
fn group_updates(assignments: &[(Term, Term)]) -> Option<IndexMap<&str, Vec<Vec<Term>>>> {
    let mut updates = IndexMap::<_, Vec<_>>::new();
    for (target, value) in assignments {
        let (mut target, mut update) = (target, vec![value.clone()]);
        while target.head == Head::Builtin(Builtin::Apply) {
            update.insert(0, target.children[1].clone());
            target = &target.children[0];
        }
        updates.entry(target.get_name()?).or_default().push(update);
    }
    Some(updates)
}

/// Returns the body of `actual`, if that is the `\E` or `LET` for `declaration` in a `with`.
fn enter_binding<'a>(
    matcher: &Matcher,
    routine: Option<&Routine>,
    declaration: &Declaration,
    actual: &'a Term,
) -> Option<&'a Term> {
    let head = match declaration.is_membership {
        true => Head::Binder(Binder::Exists),
        false => Head::Keyword("LET"),
    };
    let [binding, body] = &*actual.children else {
        return None;
    };
    let expected = [
        Term::create_reference(&declaration.name, []),
        declaration.value.clone(),
    ];
    (actual.head == head && matcher.matches_terms(routine, &expected, &binding.children))
        .then_some(body)
}
