//! The values of `TLCGet` and `TLCSet` that depend on the order of a sequential search.

use std::collections::BTreeMap;
use std::time::Instant;

use rand::prelude::*;

use super::evaluator::Environment;
use super::expressions::evaluate;
use crate::{Diagnostic, Expr, Result, Value};

/// The search updates the counts, and the specification the rest.
pub struct Registers {
    values: BTreeMap<Value, Value>,
    start_time: Instant,
    /// The definitions whose conjuncts are being solved. At a solution, it has passed through all of them.
    pub entered_actions: Vec<crate::DefinitionId>,
    pub random: StdRng,
    pub is_exit_requested: bool,
    pub distinct_count: usize,
    pub generated_count: usize,
    pub queued_count: usize,
    pub level_count: usize,
}

impl Registers {
    pub fn new(random_seed: i64) -> Self {
        Self {
            random: StdRng::seed_from_u64(random_seed as u64),
            values: BTreeMap::new(),
            start_time: Instant::now(),
            entered_actions: Vec::new(),
            is_exit_requested: false,
            distinct_count: 0,
            generated_count: 0,
            queued_count: 0,
            level_count: 0,
        }
    }

    fn list_statistics(&self) -> [(&str, Value); 5] {
        let statistics = [
            ("distinct", self.distinct_count),
            ("generated", self.generated_count),
            ("queue", self.queued_count),
            ("diameter", self.level_count),
            ("duration", self.start_time.elapsed().as_secs() as usize),
        ];
        statistics.map(|(name, it)| (name, Value::Int(it.try_into().unwrap_or(i32::MAX))))
    }
}

/// TLC keeps a register for each natural number, and for each string with the prefix `s:`.
fn is_register(key: &Value) -> bool {
    match key {
        Value::String(name) => name.as_str().starts_with("s:"),
        key => matches!(key, Value::Int(0..)),
    }
}

pub fn read_register(
    key: &Expr,
    default: Option<&Expr>,
    environment: Environment,
) -> Result<Value> {
    let key = evaluate(key, environment)?;
    let symbols = &environment.evaluator.specification.symbols;
    let create_key = |name: &str| Value::String(symbols.get_symbol(name));
    let registers = environment.evaluator.interpreter.lock_registers();
    environment.evaluator.record_register_access(false);
    let statistics = (registers.list_statistics()).map(|(name, it)| (create_key(name), it));
    let statistic = statistics.iter().find(|it| it.0 == key).map(|it| &it.1);
    match statistic.or(registers.values.get(&key)).cloned() {
        Some(value) => Ok(value),
        None if key == create_key("stats") => Ok(Value::from_pairs(statistics)),
        None if !is_register(&key) => Err(Diagnostic::unsupported(None, format!("TLCGet({key})"))),
        None => {
            drop(registers);
            let create_error = || Diagnostic::invalid(None, format!("TLCGet({key}) has no value"));
            evaluate(default.ok_or_else(create_error)?, environment)
        }
    }
}

pub fn write_register(key: &Expr, value: &Expr, environment: Environment) -> Result<Value> {
    let (key, value) = (evaluate(key, environment)?, evaluate(value, environment)?);
    let mut registers = environment.evaluator.interpreter.lock_registers();
    environment.evaluator.record_register_access(true);
    match &key {
        Value::String(name) if name.as_str() == "exit" => {
            registers.is_exit_requested |= value.expect_bool()?
        }
        _ if is_register(&key) => _ = registers.values.insert(key, value),
        _ => {
            return Err(Diagnostic::unsupported(None, format!("TLCSet({key}, ...)")));
        }
    }
    Ok(Value::Bool(true))
}
