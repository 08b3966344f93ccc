//! Random expressions.

use std::rc::Rc;

use super::types::{Kind, Type};
use super::{Generator, Profile};

/// An integer expression and bounds on its value.
struct Integer {
    text: String,
    low: i128,
    high: i128,
}

impl Integer {
    fn new(text: String, range: &Type) -> Option<Self> {
        let Kind::Range { low, high } = range.kind else {
            return None;
        };
        Some(Self {
            text,
            low: low.into(),
            high: high.into(),
        })
    }

    fn get_magnitude(&self) -> i128 {
        self.low.abs().max(self.high.abs())
    }
}

impl Generator {
    /// Returns an expression of type `scalar`, or `None` if no scalarset value is in scope.
    pub(super) fn generate_value(&mut self, scalar: &Rc<Type>, depth: u32) -> Option<String> {
        let is_same = |other: &Type| other.name == scalar.name;
        let candidate = match (&scalar.kind, self.random.u8(..10)) {
            (_, 0..3) => None,
            (_, 3 | 4) => self
                .choose_source(depth, &is_same)
                .and_then(|source| self.generate_read(&source)),
            (_, 5) if depth > 0 => {
                let condition = self.generate_condition(depth - 1);
                let first = self.generate_value(scalar, depth - 1)?;
                Some(format!(
                    "({condition} ? {first} : {})",
                    self.generate_value(scalar, depth - 1)?
                ))
            }
            (_, 6) if depth > 0 => self
                .generate_function_call(depth - 1, &is_same)
                .map(|call| call.0),
            (Kind::Boolean, _) => Some(self.generate_condition(depth)),
            (&Kind::Range { low, high }, _) if !scalar.is_sparse() => {
                Some(self.generate_integer_in_range(low, high, depth))
            }
            _ => self.choose_plain_variable(scalar),
        };
        candidate
            .or_else(|| self.generate_literal(scalar))
            .or_else(|| self.choose_plain_variable(scalar))
    }

    fn generate_integer_in_range(&mut self, low: i64, high: i64, depth: u32) -> String {
        if self.draw_failure()
            && let Some(source) = self.choose_stored_source(0, &|value_type| {
                value_type.is_range() && !value_type.is_sparse()
            })
        {
            return format!("({} {} 1)", source.text, self.choose(&["+", "-"]));
        }
        let Integer {
            text,
            low: least,
            high: greatest,
        } = self.generate_integer(depth);
        let count = high - low + 1;
        if least >= i128::from(low) && greatest <= i128::from(high) {
            text
        } else if least >= 0 {
            format!("({text} % {count} + ({low}))")
        } else {
            format!("(({text} % {count} + {count}) % {count} + ({low}))")
        }
    }

    fn generate_integer(&mut self, depth: u32) -> Integer {
        let candidate = match self.random.u8(..12) {
            0 => self
                .random
                .choice(&self.constants)
                .map(|(name, value)| Integer {
                    text: name.clone(),
                    low: (*value).into(),
                    high: (*value).into(),
                }),
            1 => None,
            2..6 if depth > 0 => self.generate_arithmetic(depth - 1),
            6 if depth > 0 => self
                .generate_function_call(depth - 1, &Type::is_range)
                .and_then(|(text, result)| Integer::new(text, &result)),
            _ => self
                .choose_source(depth, &Type::is_range)
                .and_then(|source| Integer::new(self.generate_read(&source)?, &source.value_type)),
        };
        candidate.unwrap_or_else(|| {
            let value = self.random.i64(-1..5);
            Integer {
                text: self.format_integer(value),
                low: value.into(),
                high: value.into(),
            }
        })
    }

    fn generate_arithmetic(&mut self, depth: u32) -> Option<Integer> {
        let (left, right) = (self.generate_integer(depth), self.generate_integer(depth));
        let result = self.combine_operands(&left, &right);
        if result.get_magnitude() <= i128::from(i64::MAX) {
            return Some(result);
        }
        // The operand is a variable, because an overflow in a constant expression is a static error.
        let source = self.choose_stored_source(0, &Type::is_sparse)?;
        let bound = i128::from(i64::MAX);
        self.draw_failure().then(|| Integer {
            text: format!("({} * 7)", source.text),
            low: -bound,
            high: bound,
        })
    }

    /// Applies a random operator. The bounds of the result may exceed 64 bits.
    fn combine_operands(&mut self, left: &Integer, right: &Integer) -> Integer {
        let magnitude = left.get_magnitude();
        let join = |operator: &str| format!("({} {operator} {})", left.text, right.text);
        let shift = self.random.u32(..4);
        let (text, low, high) = match self.random.u8(..13) {
            0..3 => (join("+"), left.low + right.low, left.high + right.high),
            3 | 4 => (join("-"), left.low - right.high, left.high - right.low),
            5 => (
                join("*"),
                -magnitude * right.get_magnitude(),
                magnitude * right.get_magnitude(),
            ),
            6 | 7 => {
                let (operator, divisor) = (self.choose(&["/", "%"]), self.generate_divisor(right));
                (
                    format!("({} {operator} {divisor})", left.text),
                    -magnitude,
                    magnitude,
                )
            }
            8 => (format!("(-{})", left.text), -left.high, -left.low),
            9 => (format!("(~{})", left.text), !left.high, !left.low),
            10 => {
                let bound = 2 * magnitude.max(right.get_magnitude()) + 1;
                // Rumur 2022 takes `&` and `|` on some integer operands for Boolean operators.
                let operators: &[_] = if self.profile == Profile::Rumur {
                    &["^"]
                } else {
                    &["&", "|", "^"]
                };
                (join(self.choose(operators)), -bound, bound)
            }
            11 if right.low >= 0 && right.high < 64 => (join(">>"), -magnitude, magnitude),
            12 if right.low >= 0 && right.high < 8 => (
                join("<<"),
                -magnitude << right.high,
                magnitude << right.high,
            ),
            11 => (
                format!("({} >> {shift})", left.text),
                left.low >> shift,
                left.high >> shift,
            ),
            _ => (
                format!("({} << {shift})", left.text),
                left.low << shift,
                left.high << shift,
            ),
        };
        Integer { text, low, high }
    }

    fn generate_divisor(&mut self, candidate: &Integer) -> String {
        if candidate.low > 0 || candidate.high < 0 {
            return candidate.text.clone();
        }
        match self.choose_stored_source(0, &Type::is_range) {
            Some(source) if self.draw_failure() => source.text,
            _ => self.choose(&["2", "3", "(-2)", "(-1)"]).to_owned(),
        }
    }

    pub(super) fn generate_condition(&mut self, depth: u32) -> String {
        let Some(inner) = depth.checked_sub(1) else {
            return self.generate_comparison(0);
        };
        match self.random.u8(..20) {
            0..5 => {
                let operator =
                    self.choose(&["&", "&", "|", "|", "->", "&&", "||", "∧", "∨", "=", "!="]);
                format!(
                    "({} {operator} {})",
                    self.generate_condition(inner),
                    self.generate_condition(inner)
                )
            }
            5 => format!("(!{})", self.generate_condition(inner)),
            6 | 7 => self.generate_quantified_condition(inner),
            8..11 => {
                let operator = self.choose(&["<", "<=", ">", ">=", "=", "!=", "==", "≤"]);
                format!(
                    "({} {operator} {})",
                    self.generate_integer(depth).text,
                    self.generate_integer(inner).text
                )
            }
            11 | 12 => {
                match self.generate_function_call(inner, &|value_type| {
                    matches!(value_type.kind, Kind::Boolean)
                }) {
                    Some((call, _)) => call,
                    None => self.generate_comparison(depth),
                }
            }
            13 => self
                .generate_aggregate_comparison(inner)
                .unwrap_or_else(|| "true".to_owned()),
            _ => self.generate_comparison(depth),
        }
    }

    pub(super) fn generate_quantified_condition(&mut self, depth: u32) -> String {
        let keyword = self.choose(&["forall", "exists"]);
        let (header, quantifier) = self.generate_loop_header();
        let body = self.run_in_scope([quantifier], |generator| {
            generator.generate_condition(depth)
        });
        format!(
            "({keyword} {header} do {body} {})",
            self.choose_closer(keyword)
        )
    }

    /// Compares one stored scalar with a value.
    pub(super) fn generate_comparison(&mut self, depth: u32) -> String {
        let operator = self.choose(&["=", "!="]);
        self.generate_atom(operator, depth)
            .unwrap_or_else(|| self.choose(&["true", "false"]).to_owned())
    }

    pub(super) fn generate_atom(&mut self, operator: &str, depth: u32) -> Option<String> {
        let source = self.choose_stored_source(depth, &Type::is_scalar)?;
        let value = match self.generate_literal(&source.value_type) {
            Some(literal) if depth == 0 || self.draw_flag(0.7) => Some(literal),
            _ if depth == 0 => self.choose_plain_variable(&source.value_type),
            _ => self.generate_value(&source.value_type, depth - 1),
        };
        let text = &source.text;
        Some(match value {
            None => format!("isundefined({text})"),
            Some(_) if source.is_optional && self.draw_flag(0.25) => format!("isundefined({text})"),
            Some(value) if !source.is_optional || self.draw_failure() => {
                format!("({text} {operator} {value})")
            }
            Some(value) if self.random.bool() => {
                format!("(!isundefined({text}) & {text} {operator} {value})")
            }
            Some(value) => format!("(isundefined({text}) | {text} {operator} {value})"),
        })
    }

    fn generate_aggregate_comparison(&mut self, depth: u32) -> Option<String> {
        let left = self.choose_source(depth, &|value_type| !value_type.is_scalar())?;
        let right =
            self.choose_source(depth, &|value_type| value_type.name == left.value_type.name)?;
        Some(format!(
            "({} {} {})",
            left.text,
            self.choose(&["=", "!="]),
            right.text
        ))
    }

    /// Whether a call inside an expression may write global variables.
    pub(super) fn allows_nested_side_effects(&self) -> bool {
        self.profile != Profile::Rumur && self.has_rare_statements && !self.is_pure
    }
}
