//! One forward pass of abstract interpretation that rebuilds each expression from what is known.

use std::mem::discriminant;

use super::Optimizer;
use super::facts::{Delta, Fact, Facts};
use crate::ir::{Base, Effects, Expr, Interval, Kind, Location, Operator};

/// Aggregates in locals are split into scalars up to this many slots.
const MAX_SPLIT_LENGTH: usize = 1024;

const WRITE_EFFECTS: Effects = Effects::WRITE_STATE.union(Effects::WRITE_LOCAL);

pub struct Propagation<'a> {
    optimizer: &'a Optimizer<'a>,
    facts: Facts<'a>,
}

impl<'a> Propagation<'a> {
    pub fn new(optimizer: &'a Optimizer<'a>, facts: Facts<'a>) -> Self {
        Self { optimizer, facts }
    }

    pub fn into_facts(self) -> Facts<'a> {
        self.facts
    }

    /// Rewrites `guard`, and continues with the facts that hold if it is true.
    pub fn rewrite_guard(&mut self, guard: &Expr) -> Expr {
        Expr::all(
            guard
                .get_conjuncts()
                .iter()
                .map(|conjunct| self.rewrite_assuming(conjunct, true)),
        )
    }

    /// Rewrites `expr`, and continues with the facts that hold if it completes.
    pub fn rewrite_expr(&mut self, expr: &Expr) -> Expr {
        match expr.get_kind() {
            Kind::If(condition, then, otherwise) => self.rewrite_branch(condition, then, otherwise),
            Kind::All(_) | Kind::Any(_) | Kind::Block(..) => self.rewrite_partial(expr),
            Kind::Loop(body, _) => {
                self.weaken_written_slots(body);
                expr.map_operands(|body| self.rewrite_expr(body))
            }
            _ => {
                let result = expr.map_operands(|operand| self.rewrite_expr(operand));
                // A node that folded into one of its operands must not be applied twice.
                if discriminant(result.get_kind()) != discriminant(expr.get_kind()) {
                    return result;
                }
                self.apply_operation(result)
            }
        }
    }

    fn rewrite_assuming(&mut self, condition: &Expr, truth: bool) -> Expr {
        let condition = self.rewrite_expr(condition);
        self.assume_condition(&condition, truth);
        condition
    }

    /// Rewrites a connective or a block, whose evaluation may end at any operand or exit.
    fn rewrite_partial(&mut self, expr: &Expr) -> Expr {
        let checkpoint = self.facts.create_checkpoint();
        let result = expr.map_operands(|operand| match expr.get_kind() {
            Kind::All(_) => self.rewrite_assuming(operand, true),
            Kind::Any(_) => self.rewrite_assuming(operand, false),
            _ => self.rewrite_expr(operand),
        });
        self.facts.roll_back(checkpoint);
        self.weaken_written_slots(&result);
        result
    }

    fn rewrite_branch(&mut self, condition: &Expr, then: &Expr, otherwise: &Expr) -> Expr {
        let condition = self.rewrite_expr(condition);
        let (then, then_delta) = self.rewrite_arm(&condition, true, then);
        let (otherwise, otherwise_delta) = self.rewrite_arm(&condition, false, otherwise);
        self.facts.merge_branches(then_delta, otherwise_delta);
        Expr::branch(condition, then, otherwise)
    }

    fn rewrite_arm(&mut self, condition: &Expr, truth: bool, arm: &Expr) -> (Expr, Option<Delta>) {
        if !condition.get_range().contains(truth.into()) {
            return (Expr::skip(), None);
        }
        let checkpoint = self.facts.create_checkpoint();
        self.assume_condition(condition, truth);
        let arm = self.rewrite_expr(arm);
        let delta = Some(self.facts.roll_back(checkpoint)).filter(|_| !arm.is_divergent());
        (arm, delta)
    }

    fn weaken_written_slots(&mut self, expr: &Expr) {
        if expr.get_effects().intersects(WRITE_EFFECTS) {
            self.optimizer.visit_writes(expr, &mut |base, slot, range| {
                self.facts
                    .weaken_fact((base, slot), Fact::from_range(range));
            });
        }
    }

    /// Applies the operation of `expr`, whose operands are already rewritten, and simplifies it.
    fn apply_operation(&mut self, expr: Expr) -> Expr {
        match expr.get_kind() {
            Kind::Load(location) => return self.build_load(location, expr.get_range()),
            Kind::Store(location, value) => return self.build_store(location, value),
            Kind::Check(value, allowed, _) => self.narrow_range(value, *allowed),
            Kind::Call(..) => self.weaken_written_slots(&expr),
            Kind::Undefine(location, length) if can_split(&[location], *length) => {
                let undefine_slot =
                    |offset| self.build_store(&location.clone().add_offset(offset), &Expr::skip());
                return Expr::sequence((0..*length).map(undefine_slot));
            }
            Kind::Undefine(location, length) => {
                let undefined = Fact::from_range(Interval::from_value(0));
                (0..*length).for_each(|offset| self.write_fact(location, offset, undefined));
            }
            Kind::Copy(target, source, length) if can_split(&[target, source], *length) => {
                return Expr::sequence(
                    (0..*length).map(|offset| self.build_slot_copy(target, source, offset)),
                );
            }
            Kind::Copy(target, source, length) => {
                for offset in 0..*length {
                    self.write_fact(target, offset, self.read_fact(source, offset));
                }
            }
            _ => {}
        }
        expr
    }

    fn build_load(&self, location: &Location, declared: Interval) -> Expr {
        let fact = self.read_fact(location, 0);
        let range = fact.range.intersect(declared);
        let is_unchanged =
            |field: &usize| self.facts.get_fact((Base::State, *field)).origin == Some(*field);
        match fact.origin.filter(is_unchanged) {
            // The facts contradict each other only in unreachable code.
            _ if range.is_empty() => Expr::load(location.clone(), declared),
            Some(field) if location.is_static() && location.base == Base::Local => {
                self.build_load(&Location::new(Base::State, field), range)
            }
            _ => Expr::load(location.clone(), range),
        }
    }

    fn build_store(&mut self, location: &Location, value: &Expr) -> Expr {
        let fact = Fact {
            range: value.get_range(),
            origin: self.find_origin(value),
        };
        if location.is_static() && self.read_fact(location, 0).is_same_value(fact) {
            return Expr::sequence([value.clone(), Expr::skip()]);
        }
        self.write_fact(location, 0, fact);
        Expr::store(location.clone(), value.clone())
    }

    fn build_slot_copy(&mut self, target: &Location, source: &Location, offset: usize) -> Expr {
        let [target, source] = [target, source].map(|location| location.clone().add_offset(offset));
        let field = [&target, &source]
            .into_iter()
            .find(|location| location.base == Base::State);
        let codes = field.map_or(Interval::FULL, |field| {
            self.optimizer.layout.get_domain(field.offset).get_codes()
        });
        let value = self.build_load(&source, codes);
        self.build_store(&target, &value)
    }

    fn find_origin(&self, value: &Expr) -> Option<usize> {
        match value.get_kind() {
            Kind::Load(location) if location.is_static() => self.read_fact(location, 0).origin,
            Kind::Check(value, ..) => self.find_origin(value),
            _ => None,
        }
    }

    fn read_fact(&self, location: &Location, offset: usize) -> Fact {
        let get_fact = |slot| self.facts.get_fact((location.base, slot + offset));
        if location.is_static() {
            return get_fact(location.offset);
        }
        location
            .list_slots()
            .into_iter()
            .map(get_fact)
            .reduce(Fact::join)
            .expect("an access has no divergent index")
    }

    fn write_fact(&mut self, location: &Location, offset: usize, fact: Fact) {
        if location.is_static() {
            return self
                .facts
                .set_fact((location.base, location.offset + offset), fact);
        }
        for slot in location.list_slots() {
            self.facts.weaken_fact((location.base, slot + offset), fact);
        }
    }

    /// Learns that `condition`, which was just evaluated, had the value `truth`.
    fn assume_condition(&mut self, condition: &Expr, truth: bool) {
        match (condition.get_kind(), truth) {
            _ if condition.get_effects().intersects(WRITE_EFFECTS) => {}
            (Kind::Not(operand), _) => self.assume_condition(operand, !truth),
            (Kind::All(items), true) | (Kind::Any(items), false) => {
                items
                    .iter()
                    .for_each(|item| self.assume_condition(item, truth));
            }
            (Kind::Binary(operator, left, right, _), _)
                if let Some(negated) = operator.negate_comparison() =>
            {
                let operator = if truth { *operator } else { negated };
                self.narrow_range(
                    left,
                    solve_comparison(operator, left.get_range(), right.get_range()),
                );
            }
            _ => self.narrow_range(condition, Interval::from_value(truth.into())),
        }
    }

    /// Learns that `value`, which was just evaluated, lay in `range`.
    fn narrow_range(&mut self, value: &Expr, range: Interval) {
        let range = range.intersect(value.get_range());
        match value.get_kind() {
            _ if range.is_empty() => {}
            Kind::Check(operand, ..) => self.narrow_range(operand, range),
            _ if let Some((term, addend)) = value.split_sum() => {
                self.narrow_range(term, Interval::new(range.low - addend, range.high - addend));
            }
            Kind::Load(location) if location.is_static() => {
                let fact = self.read_fact(location, 0);
                let range = range.intersect(fact.range);
                if !range.is_empty() {
                    self.write_fact(location, 0, Fact { range, ..fact });
                }
            }
            _ => {}
        }
    }
}

fn can_split(locations: &[&Location], length: usize) -> bool {
    length <= MAX_SPLIT_LENGTH
        && locations.iter().all(|location| location.is_static())
        && locations
            .iter()
            .any(|location| location.base == Base::Local)
}

/// Returns a superset of the values in `left` that satisfy the comparison with a value in `right`.
fn solve_comparison(operator: Operator, left: Interval, right: Interval) -> Interval {
    let Interval { low, high } = left;
    match operator {
        Operator::Equal => right,
        Operator::NotEqual if right.get_constant() == Some(low) => {
            Interval::new(low.saturating_add(1), high)
        }
        Operator::NotEqual if right.get_constant() == Some(high) => {
            Interval::new(low, high.saturating_sub(1))
        }
        Operator::Less => Interval::new(low, right.high.saturating_sub(1)),
        Operator::LessEqual => Interval::new(low, right.high),
        Operator::Greater => Interval::new(right.low.saturating_add(1), high),
        Operator::GreaterEqual => Interval::new(right.low, high),
        _ => left,
    }
}
