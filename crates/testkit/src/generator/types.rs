//! Random types and their constant values.

use std::rc::Rc;

use super::Generator;

/// A declared type. Two types are equal if their names are.
pub(super) struct Type {
    pub name: String,
    pub kind: Kind,
}

pub(super) enum Kind {
    Boolean,
    Range { low: i64, high: i64 },
    Enum(Vec<String>),
    Scalarset(usize),
    Array { index: Rc<Type>, element: Rc<Type> },
    Record(Vec<(String, Rc<Type>)>),
}

/// A range with more values than this is only ever assigned three of them.
const MAX_DENSE_VALUE_COUNT: i128 = 8;

impl Type {
    pub fn create_boolean() -> Rc<Self> {
        Rc::new(Self {
            name: "boolean".to_owned(),
            kind: Kind::Boolean,
        })
    }

    pub fn create_range(low: i64, high: i64) -> Rc<Self> {
        Rc::new(Self {
            name: format!("{low} .. {high}"),
            kind: Kind::Range { low, high },
        })
    }

    pub fn is_scalar(&self) -> bool {
        !matches!(self.kind, Kind::Array { .. } | Kind::Record(_))
    }

    pub fn is_range(&self) -> bool {
        matches!(self.kind, Kind::Range { .. })
    }

    pub fn is_sparse(&self) -> bool {
        matches!(self.kind, Kind::Range { low, high }
            if i128::from(high) - i128::from(low) >= MAX_DENSE_VALUE_COUNT)
    }

    /// Whether some scalar part holds a scalarset value.
    pub fn has_scalarset_value(&self) -> bool {
        match &self.kind {
            Kind::Scalarset(_) => true,
            Kind::Array { element, .. } => element.has_scalarset_value(),
            Kind::Record(fields) => fields.iter().any(|(_, field)| field.has_scalarset_value()),
            _ => false,
        }
    }

    /// Returns the number of values that generated assignments can give to the type.
    pub fn count_values(&self) -> f64 {
        match &self.kind {
            Kind::Boolean => 2.0,
            Kind::Range { .. } if self.is_sparse() => 3.0,
            Kind::Range { low, high } => (high - low + 1) as f64,
            Kind::Enum(members) => members.len() as f64,
            Kind::Scalarset(size) => *size as f64,
            Kind::Array { index, element } => element.count_values().powf(index.count_values()),
            Kind::Record(fields) => fields
                .iter()
                .map(|(_, field)| field.count_values())
                .product(),
        }
    }
}

impl Generator {
    pub(super) fn declare_type(&mut self, definition: &str, kind: Kind) -> Rc<Type> {
        let name = self.create_name("T");
        self.sections
            .definitions
            .push(format!("type {name}: {definition};"));
        Rc::new(Type { name, kind })
    }

    pub(super) fn declare_scalar_types(&mut self) {
        self.index_types.push(Type::create_boolean());
        for _ in 0..self.random.usize(2..4) {
            let low = self.choose(&[0, 0, 0, 1, -1, -3, 5]);
            let high = low + self.choose(&[0, 1, 1, 2, 2, 2, 3, 3, 4, 6]);
            let limit = self.create_name("LIMIT");
            self.sections
                .definitions
                .push(format!("const {limit}: {} - 2 * 3;", high + 6));
            let range = self.declare_type(&format!("{low} .. {limit}"), Kind::Range { low, high });
            self.index_types.push(range);
            self.constants.push((limit, high));
        }
        let member_count = self.random.usize(1..5);
        let members: Vec<_> = (0..member_count).map(|_| self.create_name("E")).collect();
        let definition = format!("enum {{ {} }}", members.join(", "));
        let enumeration = self.declare_type(&definition, Kind::Enum(members));
        self.index_types.push(enumeration);
        for _ in 0..self.choose(&[0, 0, 1, 1, 1, 2]) {
            let size = self.choose(&[1, 2, 2, 2, 3, 3, 3, 4]);
            let scalarset = self.declare_type(&format!("scalarset({size})"), Kind::Scalarset(size));
            self.index_types.extend([scalarset.clone(), scalarset]);
        }
    }

    pub(super) fn choose_index_type(&mut self) -> Rc<Type> {
        self.choose(&self.index_types.clone())
    }

    /// Returns a scalar type whose values can be written as literals.
    pub(super) fn choose_literal_type(&mut self) -> Rc<Type> {
        let candidate = self.choose_index_type();
        if candidate.has_scalarset_value() {
            Type::create_boolean()
        } else {
            candidate
        }
    }

    pub(super) fn generate_type(&mut self, depth: u32) -> Rc<Type> {
        match self.random.u8(..12) {
            0..4 if depth > 0 => {
                let (index, element) = (self.choose_index_type(), self.generate_type(depth - 1));
                let definition = format!("array [{}] of {}", index.name, element.name);
                self.declare_type(&definition, Kind::Array { index, element })
            }
            4..6 if depth > 0 => {
                let fields: Vec<_> = (0..self.random.usize(1..4))
                    .map(|_| (self.create_name("f"), self.generate_type(depth - 1)))
                    .collect();
                let text: Vec<_> = fields
                    .iter()
                    .map(|(name, field)| format!("{name}: {};", field.name))
                    .collect();
                let definition =
                    format!("record {} {}", text.join(" "), self.choose_closer("record"));
                self.declare_type(&definition, Kind::Record(fields))
            }
            6 if self.draw_flag(0.5) => {
                let span = (1 << self.random.u32(4..63)) - self.random.i64(0..3);
                let low = self.choose(&[0, 1, -(span / 2), -span]);
                let kind = Kind::Range {
                    low,
                    high: low + span,
                };
                self.declare_type(&format!("{low} .. {}", low + span), kind)
            }
            7 | 8 => Type::create_boolean(),
            _ => self.choose_index_type(),
        }
    }

    /// Returns a literal of `scalar`, or `None` if the type has no literals.
    pub(super) fn generate_literal(&mut self, scalar: &Type) -> Option<String> {
        match &scalar.kind {
            Kind::Boolean => Some(self.choose(&["true", "false", "TRUE", "False"]).to_owned()),
            &Kind::Range { low, high } => {
                let value = if scalar.is_sparse() {
                    self.choose(&[low, low.midpoint(high), high])
                } else {
                    self.random.i64(low..=high)
                };
                Some(self.format_integer(value))
            }
            Kind::Enum(members) => Some(self.choose(members)),
            _ => None,
        }
    }

    pub(super) fn format_integer(&mut self, value: i64) -> String {
        match self.random.u8(..30) {
            _ if value < 0 => format!("({value})"),
            0 => format!("0x{value:x}"),
            1 => format!("0{value:o}"),
            _ => value.to_string(),
        }
    }
}
