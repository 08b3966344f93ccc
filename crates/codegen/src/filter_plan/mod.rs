//! Plans the routines that evaluate many guards or properties together. It emits no code.

mod check;
mod conjunct;
mod plan;
mod table;

pub use check::{Check, create_checks};
pub use conjunct::{Column, RuleWord, Test};
pub use plan::{Guard, Plan, can_fail, create_plans, get_word_mask};
pub use table::{Table, evaluate_expr, find_input_bits};
