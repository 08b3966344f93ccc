//! Random rules and properties.

use super::lvalues::Variable;
use super::types::{Kind, Type};
use super::{Generator, Profile, wrap_in_ruleset};

impl Generator {
    pub(super) fn add_rule(&mut self) {
        let text = self.generate_in_ruleset(0.3, |generator| {
            generator.is_pure = generator.profile == Profile::Rumur;
            let alias = generator
                .draw_flag(0.12)
                .then(|| generator.generate_alias())
                .flatten();
            generator.is_pure = false;
            let (binding, variable) = alias.unzip();
            let rule = generator.run_in_scope(variable, Self::generate_rule);
            binding.map_or(rule.clone(), |binding| {
                format!("alias {binding} do\n{rule}\nend;")
            })
        });
        self.sections.rules.push(text);
    }

    fn generate_rule(&mut self) -> String {
        let name = match self.random.u8(..8) {
            0 => String::new(),
            1 => "\"duplicate name\"".to_owned(),
            _ => format!("\"{}\"", self.create_name("rule ")),
        };
        let conjuncts: Vec<_> = (0..self.choose(&[0, 1, 1, 1, 1, 2, 2]))
            .map(|_| {
                if self.random.bool() {
                    self.generate_comparison(1)
                } else {
                    self.generate_condition(2)
                }
            })
            .collect();
        let guard = if conjuncts.is_empty() {
            String::new()
        } else {
            conjuncts.join(" & ") + " ==>"
        };
        let body = self.generate_body(|generator| {
            let first = generator.generate_assignment().unwrap_or_default();
            if generator.draw_flag(0.35) {
                first
            } else {
                format!("{first}\n{}", generator.generate_block(2))
            }
        });
        let fairness = match self.profile {
            Profile::Temporal => self.choose(&["", "fair ", "strong fair ", "strong fair "]),
            _ => "",
        };
        format!(
            "{fairness}rule {name} {guard}\n{body}{};",
            self.choose_closer("rule")
        )
    }

    /// Wraps the output of `generate` in a ruleset over the index types in use, and with
    /// probability `extra_probability` over one more type.
    fn generate_in_ruleset(
        &mut self,
        extra_probability: f64,
        generate: impl FnOnce(&mut Self) -> String,
    ) -> String {
        let mut types = Vec::new();
        for variable in &self.scope {
            collect_quantified_types(&variable.value_type, &mut types);
        }
        self.random.shuffle(&mut types);
        types.sort_by_key(|index_type| !index_type.has_scalarset_value());
        types.truncate(self.choose(&[0, 1, 1, 1, 1, 2, 2]));
        if self.draw_flag(extra_probability) {
            types.push(self.choose_index_type());
        }
        let parameters: Vec<_> = types
            .into_iter()
            .map(|index_type| self.create_quantifier(index_type))
            .collect();
        let headers: Vec<_> = parameters
            .iter()
            .map(|parameter| self.format_ruleset_parameter(parameter))
            .collect();
        let body = self.run_in_scope(parameters, generate);
        if self.draw_flag(0.8) {
            return wrap_in_ruleset(&headers, body);
        }
        headers
            .chunks(1)
            .rfold(body, |inner, header| wrap_in_ruleset(header, inner))
    }

    fn format_ruleset_parameter(&mut self, parameter: &Variable) -> String {
        match (&parameter.value_type.kind, self.random.u8(..12)) {
            // Rumur 2022 crashes on an interval in a ruleset.
            _ if self.profile == Profile::Rumur => parameter.format_declaration(),
            (Kind::Range { low, high }, 0) => format!("{} := {low} to {high} by 2", parameter.text),
            (Kind::Range { low, high }, 1) if low < high => {
                format!("{} := {high} to {low} by -1", parameter.text)
            }
            _ => parameter.format_declaration(),
        }
    }

    /// Returns a conjunction that few states satisfy, often none.
    pub(super) fn generate_rare_condition(&mut self) -> String {
        let conjuncts: Vec<_> = (0..self.random.usize(2..6))
            .map(|_| match self.generate_atom("=", 0) {
                Some(atom) if self.draw_flag(0.85) => atom,
                _ => self.generate_quantified_condition(1),
            })
            .collect();
        format!("({})", conjuncts.join(" & "))
    }

    pub(super) fn add_properties(&mut self) {
        // The type checker refuses a property that can reach an `assume` statement.
        self.routines.retain(|routine| !routine.has_assumption);
        self.is_pure = self.profile == Profile::Rumur || self.draw_flag(0.7);
        let assume_probability = if self.has_rare_statements { 0.4 } else { 0.0 };
        let kinds = [
            ("invariant", 0.5),
            ("invariant", 0.15),
            ("assume", assume_probability),
            ("cover", 0.15),
            ("liveness", 0.25),
            ("liveness", 0.05),
        ];
        let terminal = (self.profile != Profile::Rumur).then_some(("terminal", 0.2));
        let leadsto = (self.profile == Profile::Temporal).then_some(("leadsto", 0.9));
        for (keyword, probability) in kinds.into_iter().chain(terminal).chain(leadsto) {
            if self.draw_flag(probability) {
                let text = self
                    .generate_in_ruleset(0.05, |generator| generator.generate_property(keyword));
                self.sections.rules.push(text);
            }
        }
        self.is_pure = false;
    }

    fn generate_property(&mut self, keyword: &str) -> String {
        if keyword == "leadsto" {
            let (premise, goal) = (self.generate_condition(1), self.generate_condition(1));
            let name = self.create_name("property ");
            return format!("liveness \"{name}\" {premise} leadsto {goal};");
        }
        let condition = match keyword {
            "liveness" | "terminal" => format!(
                "{} | {}",
                self.generate_condition(1),
                self.generate_comparison(0)
            ),
            "cover" => self.generate_rare_condition(),
            _ if self.draw_flag(0.3) => {
                let condition = self.generate_condition(2);
                format!("{condition} | !{condition}")
            }
            _ => format!("!{}", self.generate_rare_condition()),
        };
        format!(
            "{keyword} \"{}\" {condition};",
            self.create_name("property ")
        )
    }
}

/// Collects the types over which a rule must quantify to reach every part and value of `outer`.
fn collect_quantified_types(outer: &std::rc::Rc<Type>, types: &mut Vec<std::rc::Rc<Type>>) {
    match &outer.kind {
        Kind::Scalarset(_) => types.push(outer.clone()),
        Kind::Array { index, element } => {
            if !index.is_sparse() {
                types.push(index.clone());
            }
            collect_quantified_types(element, types);
        }
        Kind::Record(fields) => fields
            .iter()
            .for_each(|(_, field)| collect_quantified_types(field, types)),
        _ => {}
    }
}
