//! Random functions and procedures, and calls to them.

use std::rc::Rc;

use super::Generator;
use super::lvalues::{Access, Variable};
use super::types::Type;

pub(super) struct Routine {
    name: String,
    /// A parameter that is not `Access::ReadOnly` is passed by reference.
    parameters: Vec<Variable>,
    /// `None` for a procedure.
    result: Option<Rc<Type>>,
    is_pure: bool,
    pub has_assumption: bool,
}

impl Generator {
    pub(super) fn add_routine(&mut self) {
        let result = match self.random.u8(..8) {
            0..3 => None,
            3 | 4 => Some(Type::create_boolean()),
            5 => self
                .choose_stored_source(0, &|value_type| !value_type.has_scalarset_value())
                .map(|source| source.value_type),
            _ => Some(self.choose_literal_type()),
        };
        let is_pure = result.is_some() && !(self.has_rare_statements && self.random.bool());
        let mut parameters: Vec<_> = (0..self.random.usize(..3))
            .map(|_| self.generate_parameter(is_pure))
            .collect();
        let is_recursive = self.draw_flag(0.2);
        if is_recursive {
            parameters.insert(
                0,
                Variable::create_read_only(self.create_name("depth"), Type::create_range(0, 2)),
            );
        }
        let mut routine = Routine {
            name: self.create_name("routine"),
            parameters,
            result,
            is_pure,
            has_assumption: false,
        };

        (self.is_pure, self.return_type) = (is_pure, routine.result.clone());
        let body = self.run_in_scope(routine.parameters.clone(), |generator| {
            generator.generate_body(|generator| {
                let recursion = is_recursive.then(|| generator.generate_recursive_call(&routine));
                recursion.unwrap_or_default() + &generator.generate_routine_statements()
            })
        });
        (self.is_pure, self.return_type) = (false, None);
        routine.has_assumption = std::mem::take(&mut self.has_assumption);

        let parameters: Vec<_> = (routine.parameters.iter())
            .map(|parameter| match parameter.access {
                Access::ReadOnly => parameter.format_declaration(),
                _ => format!("var {}", parameter.format_declaration()),
            })
            .collect();
        let signature = format!("{}({})", routine.name, parameters.join("; "));
        self.sections.routines.push(match &routine.result {
            Some(result) => format!("function {signature}: {};\n{body}end;", result.name),
            None => format!("procedure {signature};\n{body}end;"),
        });
        self.routines.push(Rc::new(routine));
    }

    fn generate_routine_statements(&mut self) -> String {
        let Some(result) = self.return_type.clone() else {
            return self.generate_block(2);
        };
        let fallback = Variable {
            text: self.create_name("t"),
            value_type: result,
            access: Access::Local,
            is_optional: false,
        };
        self.locals.push(fallback.format_declaration() + ";");
        let initializer = self.generate_initializer(&fallback.text, &fallback.value_type);
        self.run_in_scope([fallback.clone()], |generator| {
            let block = generator.generate_block(1);
            let mut last = generator
                .generate_return()
                .unwrap_or(format!("return {};", fallback.text));
            if generator.draw_failure() {
                last = format!(
                    "if !{} then {last} end;",
                    generator.generate_rare_condition()
                );
            }
            format!("{initializer}\n{block}\n{last}")
        })
    }

    fn generate_parameter(&mut self, is_pure: bool) -> Variable {
        let text = self.create_name("p");
        match self.choose_stored_source(0, &|_| true) {
            Some(source) if !is_pure && self.draw_flag(0.4) => Variable {
                text,
                access: Access::Global,
                ..source
            },
            Some(source) if self.draw_flag(0.3) => Variable {
                text,
                access: Access::ReadOnly,
                ..source
            },
            _ => Variable::create_read_only(text, self.choose_index_type()),
        }
    }

    /// Returns a conditional call of `routine` from its own body. Its first parameter bounds the
    /// depth, and the others are passed on.
    fn generate_recursive_call(&mut self, routine: &Routine) -> String {
        let depth = &routine.parameters[0].text;
        let arguments: String = routine.parameters[1..]
            .iter()
            .map(|parameter| format!(", {}", parameter.text))
            .collect();
        let call = format!("{}({depth} - 1{arguments})", routine.name);
        let statement = match &routine.result {
            None => format!("{call};"),
            Some(result) if result.name == "boolean" => {
                format!("return {call} != {};", self.generate_comparison(0))
            }
            Some(_) => format!("return {call};"),
        };
        format!(
            "if {depth} > 0 then\n{}\n{statement}\nend;\n",
            self.generate_block(0)
        )
    }

    /// Returns a call to a function whose result satisfies `accepts`, and the result's type.
    pub(super) fn generate_function_call(
        &mut self,
        depth: u32,
        accepts: &dyn Fn(&Type) -> bool,
    ) -> Option<(String, Rc<Type>)> {
        let allows_side_effects = self.allows_nested_side_effects();
        let routine = self.choose_routine(|routine| {
            (routine.is_pure || allows_side_effects)
                && routine.result.as_deref().is_some_and(accepts)
        })?;
        Some((
            self.generate_call(&routine, depth)?,
            routine.result.clone()?,
        ))
    }

    pub(super) fn generate_procedure_call(&mut self) -> Option<String> {
        let is_pure = self.is_pure;
        let routine = self.choose_routine(|routine| !routine.is_pure && !is_pure)?;
        Some(self.generate_call(&routine, 1)? + ";")
    }

    fn choose_routine(&mut self, accepts: impl Fn(&Routine) -> bool) -> Option<Rc<Routine>> {
        let candidates: Vec<_> = self
            .routines
            .iter()
            .filter(|routine| accepts(routine))
            .cloned()
            .collect();
        self.random.choice(candidates)
    }

    fn generate_call(&mut self, routine: &Routine, depth: u32) -> Option<String> {
        self.has_assumption |= routine.has_assumption;
        let arguments: Option<Vec<_>> = routine
            .parameters
            .iter()
            .map(|parameter| self.generate_argument(parameter, depth))
            .collect();
        Some(format!("{}({})", routine.name, arguments?.join(", ")))
    }

    fn generate_argument(&mut self, parameter: &Variable, depth: u32) -> Option<String> {
        let expected = &parameter.value_type;
        let is_same = |other: &Type| other.name == expected.name;
        if parameter.access != Access::ReadOnly {
            let target = self.choose_target(depth, &is_same)?;
            (target.is_optional == parameter.is_optional).then_some(target.text)
        } else if parameter.is_optional {
            Some(self.choose_source(depth, &is_same)?.text)
        } else if expected.is_scalar() {
            self.generate_value(expected, depth)
        } else {
            self.generate_aggregate(expected, false, depth)
        }
    }
}
