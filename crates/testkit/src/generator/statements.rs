//! Random statements.

use super::lvalues::{Access, Variable};
use super::types::{Kind, Type};
use super::{Generator, Profile};

impl Generator {
    pub(super) fn generate_block(&mut self, depth: u32) -> String {
        let statement_count = self.choose(&[1, 1, 1, 2, 2, 3]);
        let statements: Vec<_> = (0..statement_count)
            .filter_map(|_| {
                self.generate_statement(depth)
                    .or_else(|| self.generate_assignment())
            })
            .collect();
        statements.join("\n")
    }

    fn generate_statement(&mut self, depth: u32) -> Option<String> {
        match (self.random.u8(..32), depth.checked_sub(1)) {
            (0..4, Some(inner)) => Some(self.generate_if(inner)),
            (4, Some(inner)) => self.generate_switch(inner),
            (5..7, Some(inner)) => {
                let (header, quantifier) = self.generate_loop_header();
                let body =
                    self.run_in_scope([quantifier], |generator| generator.generate_block(inner));
                Some(format!(
                    "for {header} do\n{body}\n{};",
                    self.choose_closer("for")
                ))
            }
            (7, Some(inner)) => Some(self.generate_while(inner)),
            (8 | 9, Some(inner)) => {
                let (binding, alias) = self.generate_alias()?;
                let body = self.run_in_scope([alias], |generator| generator.generate_block(inner));
                Some(format!(
                    "alias {binding} do\n{body}\n{};",
                    self.choose_closer("alias")
                ))
            }
            (10..13 | 20..23, _) => self.generate_procedure_call(),
            (13 | 14, _) => self.generate_reset(),
            (15 | 16, _) => self.generate_aggregate_assignment(),
            (17 | 18, _) => self.generate_check(),
            (19, _) => Some(format!(
                "if {} then\n{}\nend;",
                self.generate_condition(1),
                self.generate_return()?
            )),
            _ => None,
        }
    }

    pub(super) fn generate_assignment(&mut self) -> Option<String> {
        let target = self.choose_target(1, &Type::is_scalar)?;
        let value = match target.value_type.kind {
            Kind::Boolean if self.draw_flag(0.4) => format!("!{}", self.generate_read(&target)?),
            Kind::Range { low, high } if !target.value_type.is_sparse() && self.draw_flag(0.4) => {
                let current = self.generate_read(&target)?;
                format!(
                    "({current} < ({high}) ? {current} + 1 : ({}))",
                    self.choose(&[low, low, high])
                )
            }
            _ => self.generate_value(&target.value_type, 2)?,
        };
        Some(format!("{} := {value};", target.text))
    }

    fn generate_aggregate_assignment(&mut self) -> Option<String> {
        let target = self.choose_target(1, &|value_type| !value_type.is_scalar())?;
        let source = self.generate_aggregate(&target.value_type, target.is_optional, 1)?;
        Some(format!("{} := {source};", target.text))
    }

    /// Returns an expression of the record or array type `aggregate`.
    pub(super) fn generate_aggregate(
        &mut self,
        aggregate: &Type,
        may_be_undefined: bool,
        depth: u32,
    ) -> Option<String> {
        let is_same = |other: &Type| other.name == aggregate.name;
        if depth > 0
            && self.random.bool()
            && let Some((call, _)) = self.generate_function_call(depth - 1, &is_same)
        {
            return Some(call);
        }
        if depth > 0 && self.profile != Profile::Rumur && self.draw_flag(0.25) {
            let condition = self.generate_condition(0);
            let first = self.generate_aggregate(aggregate, may_be_undefined, depth - 1)?;
            let second = self.generate_aggregate(aggregate, may_be_undefined, depth - 1)?;
            return Some(format!("({condition} ? {first} : {second})"));
        }
        let source = self.choose_source(depth, &is_same)?;
        (may_be_undefined || !source.is_optional).then_some(source.text)
    }

    fn generate_reset(&mut self) -> Option<String> {
        let target = self.choose_target(1, &|_| true)?;
        if target.is_optional && self.draw_flag(0.8) || self.draw_failure() {
            return Some(format!("undefine {};", target.text));
        }
        // Clearing a scalarset value breaks the symmetry, so it is rare.
        (!target.value_type.has_scalarset_value() || self.draw_flag(0.2))
            .then(|| format!("clear {};", target.text))
    }

    fn generate_if(&mut self, depth: u32) -> String {
        let mut text = format!(
            "if {} then\n{}\n",
            self.generate_condition(2),
            self.generate_block(depth)
        );
        if self.draw_flag(0.25) {
            text += &format!(
                "elsif {} then\n{}\n",
                self.generate_condition(1),
                self.generate_block(depth)
            );
        }
        if self.draw_flag(0.5) {
            text += &format!("else\n{}\n", self.generate_block(depth));
        }
        text + &self.choose_closer("if") + ";"
    }

    fn generate_switch(&mut self, depth: u32) -> Option<String> {
        let source = self.choose_stored_source(1, &Type::is_scalar)?;
        let mut text = format!("switch {}\n", self.generate_read(&source)?);
        for _ in 0..self.random.usize(1..4) {
            let labels: Option<Vec<_>> = (0..self.random.usize(1..3))
                .map(|_| self.generate_value(&source.value_type, 0))
                .collect();
            text += &format!(
                "case {}:\n{}\n",
                labels?.join(", "),
                self.generate_block(depth)
            );
        }
        if self.random.bool() {
            text += &format!("else\n{}\n", self.generate_block(depth));
        }
        Some(text + &self.choose_closer("switch") + ";")
    }

    /// Returns the text between `for` and `do`, and the variable that it declares.
    pub(super) fn generate_loop_header(&mut self) -> (String, Variable) {
        if self.draw_flag(0.75) {
            let index_type = self.choose_index_type();
            let quantifier = self.create_quantifier(index_type);
            return (quantifier.format_declaration(), quantifier);
        }
        // One long loop per model is enough to exceed the budget for unrolling and inlining.
        let is_long = self.draw_flag(0.5) && std::mem::take(&mut self.allows_long_loop);
        let (low, high) = (
            self.random.i64(-2..2),
            self.random.i64(if is_long { 70..140 } else { 2..5 }),
        );
        let quantifier = self.create_quantifier(Type::create_range(low, high));
        let dynamic_end = self.generate_value(&Type::create_range(low, high), 1);
        let bounds = match (self.random.u8(..6), dynamic_end) {
            // This loop may be empty, which is an error in Rumur.
            (4, Some(end))
                if self.profile != Profile::Rumur
                    && let Some(atom) = self.generate_atom("=", 0) =>
            {
                format!(
                    "({atom} ? {high} : {low}) to {end} by {}",
                    self.choose(&[1, -1])
                )
            }
            (5, _) => {
                let step = self.generate_value(&Type::create_range(1, 3), 1);
                format!("{low} to {high} by {}", step.unwrap_or("1".to_owned()))
            }
            (0, Some(end)) => format!("{low} to {end}"),
            (1, _) => format!("{high} to {low} by -{}", self.random.u8(1..3)),
            (2, _) => format!("{low} to {high} by 2"),
            _ => format!("{low} to {high}"),
        };
        (format!("{} := {bounds}", quantifier.text), quantifier)
    }

    fn generate_while(&mut self, depth: u32) -> String {
        let counter = self.create_name("n");
        self.locals.push(format!("{counter}: 0 .. 3;"));
        let (limit, condition) = (self.random.u8(1..4), self.generate_condition(1));
        let variable = Variable::create_read_only(counter.clone(), Type::create_range(0, 3));
        let body = self.run_in_scope([variable], |generator| generator.generate_block(depth));
        let closer = self.choose_closer("while");
        format!(
            "{counter} := 0; while {counter} < {limit} & {condition} do {counter} := {counter} + 1;\n{body}\n{closer};"
        )
    }

    /// Returns the text between `alias` and `do`, and the variable that it declares.
    pub(super) fn generate_alias(&mut self) -> Option<(String, Variable)> {
        let name = self.create_name("a");
        if self.draw_flag(0.2) {
            let value_type = self.choose_index_type();
            let (first, second) = (
                self.generate_value(&value_type, 1)?,
                self.generate_value(&value_type, 0)?,
            );
            let binding = format!(
                "{name}: ({} ? {first} : {second})",
                self.generate_condition(1)
            );
            return Some((binding, Variable::create_read_only(name, value_type)));
        }
        let source = self.choose_stored_source(1, &|_| true)?;
        Some((
            format!("{name}: {}", source.text),
            Variable {
                text: name,
                ..source
            },
        ))
    }

    fn generate_check(&mut self) -> Option<String> {
        let name = self.create_name("check ");
        match self.random.u8(..6) {
            0 | 1 if self.failure_rate > 0.0 => Some(format!(
                "assert !{} \"{name}\";",
                self.generate_rare_condition()
            )),
            2 if self.failure_rate > 0.0 => Some(format!(
                "if {} then error \"{name}\"; end;",
                self.generate_rare_condition()
            )),
            _ if !self.has_rare_statements || self.is_pure => None,
            0..3 => {
                self.has_assumption = true;
                Some(format!("assume !{};", self.generate_rare_condition()))
            }
            3 | 4 => Some(format!("cover \"{name}\" {};", self.generate_condition(1))),
            _ if self.profile == Profile::Rumur => None,
            _ => Some(format!(
                "put {};",
                self.choose_stored_source(0, &Type::is_scalar)?.text
            )),
        }
    }

    pub(super) fn generate_return(&mut self) -> Option<String> {
        let value = match self.return_type.clone() {
            None => String::new(),
            Some(result) if result.is_scalar() => self.generate_value(&result, 2)?,
            Some(result) => self.generate_aggregate(&result, false, 0)?,
        };
        Some(format!("return {value};"))
    }

    /// Declares a local variable, and returns it with the statements that initialize it.
    pub(super) fn declare_local(&mut self, value_type: std::rc::Rc<Type>) -> (Variable, String) {
        let is_optional = value_type.has_scalarset_value() || self.draw_flag(0.2);
        let local = Variable {
            text: self.create_name("t"),
            value_type,
            access: Access::Local,
            is_optional,
        };
        self.locals.push(local.format_declaration() + ";");
        let initializer = if is_optional {
            String::new()
        } else {
            self.generate_initializer(&local.text, &local.value_type)
        };
        (local, initializer)
    }

    /// Returns `var ... begin ...`, with the locals that `generate` declares.
    pub(super) fn generate_body(&mut self, generate: impl FnOnce(&mut Self) -> String) -> String {
        let template = self
            .choose_stored_source(0, &|_| true)
            .filter(|_| self.draw_flag(0.25));
        let (local, initializer) = template
            .map(|source| self.declare_local(source.value_type))
            .unzip();
        let statements = self.run_in_scope(local, generate);
        let declarations: String = self
            .locals
            .drain(..)
            .map(|local| format!("var {local}\n"))
            .collect();
        format!(
            "{declarations}begin\n{}\n{statements}\n",
            initializer.unwrap_or_default()
        )
    }
}
