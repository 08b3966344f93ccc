//! Components: groups of global variables with the routines, rules and properties that use them.

use super::Generator;
use super::lvalues::{Access, Variable};
use super::types::{Kind, Type};

impl Generator {
    /// Adds a model whose state is one bit wide.
    pub(super) fn add_minimal_component(&mut self) {
        self.index_types.push(Type::create_boolean());
        let variable = self.declare_global(Type::create_range(0, 0), true);
        self.run_in_scope([variable], |generator| {
            generator.add_rule();
            generator.add_rule();
            generator.add_properties();
        });
    }

    /// Adds components whose variables can take about `2 ^ free_bits` values together.
    pub(super) fn add_components(&mut self, free_bits: f64) {
        if self.draw_flag(0.35) {
            self.add_start_parameters();
        }
        let component_count = self
            .choose(&[1, 1, 2, 2, 3, 4])
            .min(1 + free_bits.max(0.0) as u32 / 3);
        let components: Vec<_> = (0..component_count)
            .map(|_| self.declare_variables(free_bits / f64::from(component_count)))
            .collect();
        self.scope.clear();
        let all_variables = components.concat();
        for mut variables in components {
            let rule_count = variables.len() + self.random.usize(1..4);
            if self.draw_flag(0.35) {
                variables.push(self.choose(&all_variables));
            }
            self.run_in_scope(variables, |generator| generator.add_behavior(rule_count));
        }
        self.run_in_scope(all_variables, |generator| {
            generator.add_properties();
            if generator.draw_flag(0.2) {
                generator.sections.second_start_state =
                    Some(generator.generate_body(|generator| generator.generate_block(1)));
            }
        });
    }

    fn add_behavior(&mut self, rule_count: usize) {
        self.routines.clear();
        let wide_array = self.draw_flag(0.15).then(|| self.add_wide_array());
        self.run_in_scope(wide_array, |generator| {
            for _ in 0..generator.choose(&[0, 1, 2, 2, 3, 4]) {
                generator.add_routine();
            }
            for _ in 0..rule_count {
                generator.add_rule();
            }
        });
    }

    /// Puts the start state in a ruleset, which also gives scalarset variables a defined value.
    fn add_start_parameters(&mut self) {
        let mut types = self.index_types.clone();
        types.dedup_by(|left, right| left.name == right.name);
        for index_type in types {
            if index_type.has_scalarset_value() || self.draw_flag(0.2) {
                let parameter = self.create_quantifier(index_type);
                self.sections
                    .start_parameters
                    .push(parameter.format_declaration());
                self.scope.push(parameter);
            }
        }
    }

    fn declare_variables(&mut self, mut free_bits: f64) -> Vec<Variable> {
        let mut variables: Vec<Variable> = Vec::new();
        while variables.is_empty() || (free_bits >= 1.0 && variables.len() < 6) {
            let definition_count = self.sections.definitions.len();
            let value_type = match variables.last() {
                Some(previous) if self.draw_flag(0.2) => previous.value_type.clone(),
                _ => self.generate_type(2),
            };
            let bit_count = value_type.count_values().log2();
            if bit_count > free_bits.max(1.0) || (bit_count == 0.0 && self.draw_flag(0.9)) {
                self.sections.definitions.truncate(definition_count);
                continue;
            }
            let needs_parameter =
                value_type.has_scalarset_value() && self.sections.start_parameters.is_empty();
            let is_optional = needs_parameter || self.draw_flag(0.2);
            free_bits -= if is_optional {
                1.5 * bit_count
            } else {
                bit_count
            };
            variables.push(self.declare_global(value_type, is_optional));
        }
        variables
    }

    fn declare_global(&mut self, value_type: std::rc::Rc<Type>, is_optional: bool) -> Variable {
        let variable = Variable {
            text: self.create_name("v"),
            value_type,
            access: Access::Global,
            is_optional,
        };
        self.sections
            .variables
            .push(format!("var {};", variable.format_declaration()));
        if !is_optional || self.draw_flag(0.3) {
            let initializer = self.generate_initializer(&variable.text, &variable.value_type);
            self.sections.initializers.push(initializer);
        }
        variable
    }

    /// Returns statements that define every part of `lvalue` for which a value is in scope.
    pub(super) fn generate_initializer(&mut self, lvalue: &str, value_type: &Type) -> String {
        if !value_type.has_scalarset_value() && self.draw_flag(0.3) {
            return format!("clear {lvalue};");
        }
        match &value_type.kind {
            Kind::Array { index, element } => {
                let quantifier = self.create_quantifier(index.clone());
                let body =
                    self.generate_initializer(&format!("{lvalue}[{}]", quantifier.text), element);
                format!("for {} do {body} end;", quantifier.format_declaration())
            }
            Kind::Record(fields) => (fields.iter())
                .map(|(name, field)| self.generate_initializer(&format!("{lvalue}.{name}"), field))
                .collect(),
            _ => (self.choose_plain_variable(value_type))
                .or_else(|| self.generate_literal(value_type))
                .map_or_else(String::new, |value| format!("{lvalue} := {value};")),
        }
    }

    /// Adds an array of up to thousands of bits that takes only a few values.
    fn add_wide_array(&mut self) -> Variable {
        let name = self.create_name("wide");
        let last_index = self.choose(&[8, 12, 20, 33, 64, 70, 150]);
        let high = self.choose(&[2, 100, 1 << 20, 1 << 31, 1 << 50]);
        let (index, element) = (
            Type::create_range(0, last_index),
            Type::create_range(0, high),
        );
        let definition = format!("array [{}] of {}", index.name, element.name);
        let array = self.declare_type(&definition, Kind::Array { index, element });
        self.sections
            .variables
            .push(format!("var {name}: {};", array.name));
        let stride = self.random.i64(1..4);
        let fill = |offset: &str| {
            format!(
                "for k := 0 to {last_index} do {name}[k] := (k + {offset}) % {} = 0 ? {high} : k % 3; end;",
                stride + 1
            )
        };
        self.sections.initializers.push(fill("0"));
        let offset = format!("({} ? 1 : 0)", self.generate_comparison(0));
        self.sections.rules.push(format!(
            "rule \"fill {name}\" begin\n{}\nend;",
            fill(&offset)
        ));
        Variable::create_read_only(name, array)
    }
}
