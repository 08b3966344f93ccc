//! Merges operations on several fields into one operation per word.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::{InstBuilder, Value};
use fleetcheck_model::ir::{Base, Expr, Kind, Location, Operator};

use super::Emitter;

/// Per word, a mask and the bits under it.
type BitPatterns = BTreeMap<usize, (u64, u64)>;

impl Emitter<'_> {
    /// Emits all of a sequence but its value, and returns the expression that has that value.
    pub(super) fn emit_leading_statements<'e>(&mut self, mut items: &'e [Expr]) -> &'e Expr {
        static SKIP: LazyLock<Expr> = LazyLock::new(Expr::skip);
        loop {
            let mut count = self.emit_constant_stores(items);
            if count == 0 {
                count = self.emit_adjacent_copies(items);
            }
            items = match &items[count..] {
                [] => return &SKIP,
                rest if count > 0 => rest,
                [last] => return last,
                [first, rest @ ..] => {
                    self.emit_value(first);
                    rest
                }
            };
        }
    }

    /// Emits the leading stores of constants as one update per word. Returns their number.
    fn emit_constant_stores(&mut self, items: &[Expr]) -> usize {
        let mut patterns = BitPatterns::new();
        let mut count = 0;
        for (fields, code) in items.iter().map_while(match_constant_store) {
            fields.for_each(|field| self.add_to_pattern(&mut patterns, field, code));
            count += 1;
        }
        for (word, (mask, bits)) in patterns {
            let [mask, bits] = [mask, bits].map(|value| self.emit_constant(value as i64));
            self.access_state().update_word(word, mask, bits);
        }
        count
    }

    /// Emits the leading copies between consecutive fields, as an unrolled loop over two arrays
    /// leaves them, as one copy. Returns their number.
    fn emit_adjacent_copies(&mut self, items: &[Expr]) -> usize {
        let Some((target, source)) = items.first().and_then(match_field_copy) else {
            return 0;
        };
        let fields = &self.runtime.fields;
        let continues_copy = |(offset, item): &(usize, &Expr)| {
            let (target, source) = (target + offset, source + offset);
            match_field_copy(item) == Some((target, source))
                && fields[target].width == fields[source].width
        };
        let length = items
            .iter()
            .enumerate()
            .take(target.abs_diff(source))
            .take_while(continues_copy)
            .count();
        self.emit_copy(
            &Location::new(Base::State, target),
            &Location::new(Base::State, source),
            length,
        );
        length
    }

    fn add_to_pattern(&self, patterns: &mut BitPatterns, field: usize, code: i64) {
        let field = &self.runtime.fields[field];
        let (mask, bits) = patterns.entry(field.word).or_default();
        *mask |= field.get_mask();
        *bits = (*bits & !field.get_mask()) | (code as u64) << field.shift;
    }

    /// Among operands of a connective that can be reordered, emits those that compare a field with
    /// a constant as one comparison per word. Returns their flags and the other operands.
    pub(super) fn emit_masked_comparisons<'e>(
        &mut self,
        items: &'e [Expr],
        is_conjunction: bool,
    ) -> (Vec<Value>, Vec<&'e Expr>) {
        let mut patterns = BitPatterns::new();
        let mut fields = Vec::new();
        let mut rest = Vec::new();
        for item in items {
            match match_required_code(item, is_conjunction) {
                Some((field, code)) if !fields.contains(&field) => {
                    fields.push(field);
                    self.add_to_pattern(&mut patterns, field, code);
                }
                _ => rest.push(item),
            }
        }
        if patterns.len() == fields.len() {
            return (Vec::new(), items.iter().collect());
        }
        let code = if is_conjunction {
            IntCC::Equal
        } else {
            IntCC::NotEqual
        };
        let compare_word = |(word, (mask, bits))| {
            let word = self.access_state().load_word(word);
            let masked = self.ins().band_imm_s(word, mask as i64);
            self.ins().icmp_imm_s(code, masked, bits as i64)
        };
        (patterns.into_iter().map(compare_word).collect(), rest)
    }
}

fn match_field(location: &Location) -> Option<usize> {
    (location.base == Base::State && location.is_static()).then_some(location.offset)
}

fn match_field_load(expr: &Expr) -> Option<usize> {
    match expr.get_kind() {
        Kind::Load(location) => match_field(location),
        _ => None,
    }
}

/// Returns the target and the source of an assignment of one field to another.
fn match_field_copy(statement: &Expr) -> Option<(usize, usize)> {
    match statement.get_kind() {
        Kind::Store(target, value) => match_field(target).zip(match_field_load(value)),
        _ => None,
    }
}

/// Returns the fields that `statement` sets to a constant code, and that code.
fn match_constant_store(statement: &Expr) -> Option<(Range<usize>, i64)> {
    let (location, length, code) = match statement.get_kind() {
        Kind::Store(location, value) => (location, 1, value.get_constant()?),
        Kind::Undefine(location, length) => (location, *length, 0),
        _ => return None,
    };
    match_field(location).map(|field| (field..field + length, code))
}

/// Returns a field and a code if `condition` has the value `truth` exactly when they are equal.
fn match_required_code(condition: &Expr, truth: bool) -> Option<(usize, i64)> {
    let (load, code) = match condition.get_kind() {
        Kind::Not(operand) => return match_required_code(operand, !truth),
        Kind::Binary(Operator::Equal, load, code, _) if truth => (load, code.get_constant()?),
        Kind::Binary(Operator::NotEqual, load, code, _) if !truth => (load, code.get_constant()?),
        _ => {
            let (load, addend) = condition.split_sum()?;
            (load, i64::from(truth).checked_sub(addend)?)
        }
    };
    match_field_load(load)
        .filter(|_| load.get_range().contains(code))
        .map(|field| (field, code))
}
