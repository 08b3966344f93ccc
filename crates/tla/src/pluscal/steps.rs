//! Translates the step from each label to an action.

use std::collections::HashSet;

use itertools::Itertools;

use super::algorithm::{Assignment, Declaration, Statement, StatementKind};
use super::context::{Context, format_initial_value, quote_string};
use super::expression::Expression;
use super::text::Text;
use crate::limits::grow_stack;
use crate::{Diagnostic, Result, Span};

/// A part of an action.
#[derive(Default)]
struct Step<'a> {
    conjuncts: Vec<Text>,
    /// The variables that it and the conjuncts before it assign.
    assigned: HashSet<&'a str>,
    /// A variable that it assigns although that is in `assigned`.
    reassigned: Option<&'a str>,
}

struct StepWriter<'a> {
    context: &'a Context<'a>,
    routine_index: usize,
}

/// Returns the name and the formula of the action of each label of the routine, in source order.
pub fn translate_steps<'a>(
    context: &'a Context<'a>,
    routine_index: usize,
) -> Result<Vec<(&'a str, Text, Span)>> {
    let routine = &context.algorithm.routines[routine_index];
    let (writer, mut actions) = (
        StepWriter {
            context,
            routine_index,
        },
        Vec::new(),
    );
    writer.collect_actions(
        &routine.body,
        if routine.is_procedure {
            "Error"
        } else {
            "Done"
        },
        &mut actions,
    )?;
    Ok(actions)
}

impl<'a> Step<'a> {
    fn create_branch(&self) -> Self {
        Self {
            conjuncts: Vec::new(),
            assigned: self.assigned.clone(),
            reassigned: None,
        }
    }

    /// Returns the conjunction in which those of `variables` that the step does not assign are unchanged.
    fn complete_text(mut self, variables: &[&str]) -> Text {
        let unchanged = variables.iter().filter(|it| !self.assigned.contains(**it));
        self.conjuncts
            .extend(match unchanged.copied().collect_vec()[..] {
                [] if self.conjuncts.is_empty() => Some("TRUE".into()),
                [] => None,
                [variable] => Some(format!("{variable}' = {variable}").into()),
                ref names => Some(
                    Text::from("UNCHANGED << ")
                        + Text::join_items(names.iter().copied(), ",")
                        + " >>",
                ),
            });
        Text::create_bulleted_list(r"/\", self.conjuncts)
    }
}

impl<'a> StepWriter<'a> {
    fn get_label(&self, statement: &Statement) -> Option<&'a str> {
        (statement.label.as_ref()).map(|it| self.context.get_label(self.routine_index, &it.name))
    }

    /// `exit` is the label that follows `block`, if a step can end in it.
    fn collect_actions(
        &self,
        block: &[Statement],
        exit: &'a str,
        actions: &mut Vec<(&'a str, Text, Span)>,
    ) -> Result<()> {
        for (index, statement) in block.iter().enumerate() {
            let label = self.get_label(statement);
            if let Some((name, span)) = label.zip(statement.label.as_ref().map(|it| it.span)) {
                let mut step = Step::default();
                if self.context.has_pc {
                    step.conjuncts.push(
                        self.read_component("pc", true, &Step::default())
                            + " = "
                            + quote_string(name),
                    );
                }
                self.add_statements(&mut step, &block[index..], Some(exit))?;
                actions.push((name, step.complete_text(&self.context.variables), span));
            }
            let inner_exit = match statement.kind {
                StatementKind::While(_) | StatementKind::Loop => label,
                _ => block.get(index + 1).and_then(|it| self.get_label(it)),
            };
            for inner in &statement.blocks {
                grow_stack(|| self.collect_actions(inner, inner_exit.unwrap_or(exit), actions))?;
            }
        }
        Ok(())
    }

    /// Returns the current value of `variable`. With `is_per_process`, it is the process's component, if there are processes.
    fn read_component(&self, variable: &str, is_per_process: bool, step: &Step) -> Text {
        let text = Text::from(variable)
            + if step.assigned.contains(variable) {
                "'"
            } else {
                ""
            };
        text + self.format_subscript(is_per_process).unwrap_or_default()
    }

    fn format_subscript(&self, is_per_process: bool) -> Option<Text> {
        let process = self
            .context
            .format_self(self.routine_index)
            .filter(|_| is_per_process)?;
        Some(Text::from("[") + process + "]")
    }

    /// `name` occurs in the routine `routine_index`, which is the current one or a procedure that it calls.
    fn translate_name(&self, routine_index: usize, name: &str, step: &Step) -> Text {
        let (name, is_per_process) = self
            .context
            .find_variable(routine_index, name)
            .unwrap_or((name, false));
        self.read_component(name, is_per_process, step)
    }

    fn format_expression(&self, expression: &Expression, step: &Step) -> Text {
        expression.format_text(&|name| self.translate_name(self.routine_index, name, step))
    }

    fn format_operand(&self, expression: &Expression, step: &Step) -> Text {
        expression.format_operand(&|name| self.translate_name(self.routine_index, name, step))
    }

    /// Gives `value` to the component that [`Self::read_component`] reads.
    fn assign_component(
        &self,
        step: &mut Step<'a>,
        variable: &'a str,
        is_per_process: bool,
        value: Text,
    ) {
        let value = match self.format_subscript(is_per_process) {
            Some(subscript) => {
                Text::from(format!("[{variable} EXCEPT !")) + subscript + " = " + value + "]"
            }
            None => value,
        };
        step.conjuncts
            .push(Text::from(format!("{variable}' = ")) + value);
        if !step.assigned.insert(variable) {
            step.reassigned = Some(variable);
        }
    }

    fn add_jump(&self, step: &mut Step<'a>, label: Option<&str>) {
        if let Some(label) = label.filter(|_| self.context.has_pc) {
            self.assign_component(step, "pc", true, quote_string(label));
        }
    }

    /// Adds the statements of `block` before its first label, and the jump to that label or to `exit`.
    fn add_block(
        &self,
        step: &mut Step<'a>,
        block: &[Statement],
        exit: Option<&'a str>,
    ) -> Result<()> {
        match block.first().map(|it| self.get_label(it)) {
            None => self.add_jump(step, exit),
            Some(label @ Some(_)) => self.add_jump(step, label),
            Some(None) => grow_stack(|| self.add_statements(step, block, exit))?,
        }
        Ok(())
    }

    /// As [`Self::add_block`], but it ignores the label of the first statement.
    fn add_statements(
        &self,
        step: &mut Step<'a>,
        block: &[Statement],
        exit: Option<&'a str>,
    ) -> Result<()> {
        for (index, statement) in block.iter().enumerate() {
            let rest = &block[index + 1..];
            let next_label = rest.first().and_then(|it| self.get_label(it));
            let is_loop = matches!(
                statement.kind,
                StatementKind::While(_) | StatementKind::Loop
            );
            let ends_step = is_loop || statement.can_end_step();
            let inner_exit = if is_loop {
                exit
            } else {
                next_label.or(exit).filter(|_| ends_step)
            };
            let start = step.conjuncts.len();
            self.add_statement(step, statement, rest, inner_exit)?;
            if let Some(variable) = step.reassigned {
                let message = format!(
                    "`{variable}` is assigned twice in one step; a label must separate the assignments"
                );
                return Err(Diagnostic::invalid(statement.span, message));
            }
            for conjunct in &mut step.conjuncts[start..] {
                *conjunct = std::mem::take(conjunct).set_origin(statement.span);
            }
            if ends_step {
                break;
            } else if next_label.is_some() || rest.is_empty() {
                self.add_jump(step, next_label.or(exit));
                break;
            }
        }
        Ok(())
    }

    /// `rest` follows `statement` in its block. `exit` is the label after a loop's `rest`, or after any other
    /// statement in which a step can end.
    fn add_statement(
        &self,
        step: &mut Step<'a>,
        statement: &Statement,
        rest: &[Statement],
        exit: Option<&'a str>,
    ) -> Result<()> {
        let Statement {
            kind, blocks, span, ..
        } = statement;
        let format_if = |test: Text, branches: Vec<Text>| {
            let branches = ["   THEN ", "   ELSE "].into_iter().zip(branches);
            let lines = branches.map(|(keyword, branch)| Text::from(keyword) + branch);
            Text::stack_items([Text::from("IF ") + test].into_iter().chain(lines))
        };
        let conjunct = match kind {
            StatementKind::Skip => "TRUE".into(),
            StatementKind::Await(test) => self.format_expression(test, step),
            StatementKind::Print(value) => {
                Text::from("PrintT(") + self.format_expression(value, step) + ")"
            }
            StatementKind::Assert(test, message) => {
                let arguments = [
                    self.format_expression(test, step) + ",",
                    quote_string(message),
                ];
                Text::from("Assert(") + Text::stack_items(arguments) + ")"
            }
            StatementKind::If(test) => format_if(
                self.format_expression(test, step),
                self.format_branches(step, blocks.iter().map(|it| (&it[..], exit)))?,
            ),
            StatementKind::While(test) => format_if(
                self.format_expression(test, step),
                self.format_branches(
                    step,
                    [(&blocks[0][..], self.get_label(statement)), (rest, exit)],
                )?,
            ),
            StatementKind::Either => Text::create_bulleted_list(
                r"\/",
                self.format_branches(step, blocks.iter().map(|it| (&it[..], exit)))?,
            ),
            StatementKind::With(declarations) => {
                let binders = declarations
                    .iter()
                    .map(|it| self.format_binder(it, step))
                    .collect_vec();
                let body = self.format_branches(step, [(&blocks[0][..], exit)])?;
                Text::stack_items(
                    binders
                        .into_iter()
                        .chain(body.into_iter().map(|it| Text::from("  ") + it)),
                )
            }
            StatementKind::Loop => {
                return self.add_block(step, &blocks[0], self.get_label(statement));
            }
            StatementKind::Assign(assignments) => {
                return self.add_assignments(step, assignments, *span);
            }
            StatementKind::Goto(label) => {
                return self
                    .find_target(label, *span)
                    .map(|it| self.add_jump(step, Some(it)));
            }
            StatementKind::Return => return self.add_return(step, *span),
            StatementKind::Call(name, arguments) => {
                let callee = self.context.scope.find_procedure(name, *span)?;
                let return_label = match rest.first().filter(|it| it.label.is_none()) {
                    Some(Statement {
                        kind: StatementKind::Goto(label),
                        span,
                        ..
                    }) => Some(self.find_target(label, *span)?),
                    Some(next) => self.require_procedure(next.span).map(|()| None)?,
                    None => exit,
                };
                return self.add_call(step, callee, arguments, return_label, *span);
            }
        };
        step.conjuncts.push(conjunct);
        Ok(())
    }

    /// A binder's scope extends over the following lines, which lie in the same conjunct.
    fn format_binder(&self, declaration: &Declaration, step: &Step) -> Text {
        let name = self
            .context
            .find_variable(self.routine_index, &declaration.name)
            .map_or(&*declaration.name, |it| it.0);
        let value = format_initial_value(declaration, &|name| {
            self.translate_name(self.routine_index, name, step)
        });
        let binder = match declaration.is_membership {
            true => Text::from(format!(r"\E {name} \in ")) + value + ":",
            false => Text::from(format!("LET {name} == ")) + value + " IN",
        };
        binder.set_origin(declaration.span)
    }

    /// Returns a conjunction for each block with its exit. All of them assign the same variables.
    fn format_branches<'b>(
        &self,
        step: &mut Step<'a>,
        blocks: impl IntoIterator<Item = (&'b [Statement], Option<&'a str>)>,
    ) -> Result<Vec<Text>> {
        let mut branches = Vec::new();
        for (block, exit) in blocks {
            let mut branch = step.create_branch();
            self.add_block(&mut branch, block, exit)?;
            branches.push(branch);
        }
        (step.assigned).extend(branches.iter().flat_map(|it| &it.assigned));
        let assigned = (self.context.variables.iter().copied())
            .filter(|it| step.assigned.contains(it))
            .collect_vec();
        Ok(branches
            .into_iter()
            .map(|it| it.complete_text(&assigned))
            .collect())
    }

    /// All values and indexes are evaluated before the first assignment.
    fn add_assignments(
        &self,
        step: &mut Step<'a>,
        assignments: &[Assignment],
        span: Span,
    ) -> Result<()> {
        let before = step.create_branch();
        let create_error = |message| Err(Diagnostic::invalid(span, message));
        for (name, group) in
            &(assignments.iter().sorted_by_key(|it| &it.variable)).chunk_by(|it| &it.variable)
        {
            let group = group.collect_vec();
            let control_variable = ["pc", "stack"]
                .into_iter()
                .find(|it| it == name && self.context.variables.contains(it));
            let found = self.context.find_variable(self.routine_index, name);
            let Some((variable, is_per_process)) = found.or(control_variable.map(|it| (it, true)))
            else {
                return create_error(format!(
                    "`{name}` is assigned, but it is no variable of the algorithm"
                ));
            };
            if group.len() > 1 && group.iter().any(|it| it.path.is_empty()) {
                return create_error(format!("`{name}` is assigned twice in one statement"));
            }
            if let [Assignment { path, value, .. }] = group[..]
                && path.is_empty()
            {
                self.assign_component(
                    step,
                    variable,
                    is_per_process,
                    self.format_operand(value, &before),
                );
                continue;
            }
            let updates =
                group
                    .iter()
                    .enumerate()
                    .map(|(index, Assignment { path, value, .. })| {
                        let prefix = Text::from("!")
                            + self.format_subscript(is_per_process).unwrap_or_default();
                        let target = path.iter().fold(prefix, |text, part| {
                            text + self.format_expression(part, &before)
                        });
                        target
                            + " = "
                            + self.format_operand(value, &before)
                            + if index + 1 < group.len() { "," } else { "]" }
                    });
            self.assign_component(
                step,
                variable,
                false,
                Text::from(format!("[{variable} EXCEPT ")) + Text::stack_items(updates),
            );
        }
        Ok(())
    }

    fn find_target(&self, label: &str, span: Span) -> Result<&'a str> {
        (self
            .context
            .find_label(self.routine_index, label)
            .or((label == "Done").then_some("Done")))
        .ok_or_else(|| {
            Diagnostic::invalid(
                span,
                format!("this process or procedure has no label `{label}`"),
            )
        })
    }

    fn require_procedure(&self, span: Span) -> Result<()> {
        match self.context.algorithm.routines[self.routine_index].is_procedure {
            true => Ok(()),
            false => Err(Diagnostic::invalid(
                span,
                "`return` is outside a procedure; `goto Done` ends a process",
            )),
        }
    }

    /// Lists the names of the local variables of a procedure, and those of its parameters.
    fn list_frame_variables(&self, routine_index: usize) -> (Vec<&'a str>, Vec<&'a str>) {
        let ids = self.context.scope.list_variables(routine_index);
        let mut parameters = ids
            .map(|id| self.context.get_variable_name(id))
            .collect_vec();
        (
            parameters.split_off(self.context.algorithm.routines[routine_index].parameter_count),
            parameters,
        )
    }

    /// Applies `operator` to the process's stack.
    fn format_stack(&self, operator: &str, step: &Step) -> Text {
        Text::from(operator) + self.read_component("stack", true, step).parenthesize()
    }

    fn restore_variables(&self, step: &mut Step<'a>, variables: &[&'a str]) {
        for variable in variables {
            let value = self.format_stack("Head", step) + "." + *variable;
            self.assign_component(step, variable, true, value);
        }
    }

    fn add_return(&self, step: &mut Step<'a>, span: Span) -> Result<()> {
        self.require_procedure(span)?;
        let (locals, parameters) = self.list_frame_variables(self.routine_index);
        self.restore_variables(step, &[vec!["pc"], locals, parameters].concat());
        self.assign_component(step, "stack", true, self.format_stack("Tail", step));
        Ok(())
    }

    /// Without a `return_label`, it is a tail call, whose frame replaces the caller's.
    fn add_call(
        &self,
        step: &mut Step<'a>,
        callee: usize,
        arguments: &[Expression],
        return_label: Option<&str>,
        span: Span,
    ) -> Result<()> {
        let (procedure, before) = (
            &self.context.algorithm.routines[callee],
            step.create_branch(),
        );
        let (locals, parameters) = self.list_frame_variables(callee);
        if arguments.len() != parameters.len() {
            let (name, expected, actual) = (&procedure.name, parameters.len(), arguments.len());
            let message =
                format!("the procedure `{name}` takes {expected} arguments, not {actual}");
            return Err(Diagnostic::invalid(span, message));
        }
        for (parameter, argument) in parameters.iter().zip(arguments) {
            self.assign_component(
                step,
                parameter,
                true,
                self.format_operand(argument, &before),
            );
        }
        if return_label.is_some() || callee != self.routine_index {
            let (return_label, lower_frames) = match return_label {
                Some(label) => (
                    quote_string(label),
                    self.read_component("stack", true, &before),
                ),
                None => {
                    // As in the reference translator, the caller's parameters keep their values.
                    self.restore_variables(step, &self.list_frame_variables(self.routine_index).0);
                    (
                        self.format_stack("Head", &before) + ".pc",
                        self.format_stack("Tail", &before),
                    )
                }
            };
            let saved = locals
                .iter()
                .chain(&parameters)
                .map(|it| (*it, self.read_component(it, true, &before)));
            let fields = [
                (
                    "procedure",
                    quote_string(self.context.get_routine_name(callee)),
                ),
                ("pc", return_label),
            ];
            let fields = fields
                .into_iter()
                .chain(saved)
                .map(|(name, value)| Text::from(name) + " |-> " + value);
            let frame = Text::from("<< [") + Text::join_items(fields, ",") + "] >>";
            self.assign_component(
                step,
                "stack",
                true,
                Text::stack_items([frame, Text::from(r"\o ") + lower_frames]),
            );
        }
        for (name, declaration) in locals.iter().zip(&procedure.variables[parameters.len()..]) {
            let value =
                format_initial_value(declaration, &|name| self.translate_name(callee, name, step));
            self.assign_component(step, name, true, value);
        }
        self.add_jump(step, Some(self.context.get_first_label(callee)));
        Ok(())
    }
}
