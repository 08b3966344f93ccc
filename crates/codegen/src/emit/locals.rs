//! Assigns the locals of a routine to variables and to words of its stack frame.

use cranelift_codegen::ir::Value;
use cranelift_codegen::ir::types::I64;
use cranelift_frontend::{FunctionBuilder, Variable};
use fleetcheck_model::ir::{Base, Expr};
use rustc_hash::FxHashMap;

use super::access::needs_references;

/// Locals are variables, except those that need an address.
#[derive(Default)]
pub struct Locals {
    variables: FxHashMap<usize, Variable>,
    /// Maps each local in the frame to its index there. Adjacent locals stay adjacent.
    frame_indexes: FxHashMap<usize, usize>,
    pub frame: Option<Value>,
}

impl Locals {
    /// Lays out the locals of `exprs`. The caller allocates `frame`.
    pub fn new(exprs: &[&Expr]) -> Self {
        let mut in_frame = Vec::new();
        for expr in exprs {
            expr.visit_nodes(&mut |node| {
                for access in node
                    .get_kind()
                    .get_accesses()
                    .filter(|access| access.location.base == Base::Local)
                {
                    if !access.location.is_static() || needs_references(node.get_kind()) {
                        let slots = access.location.list_slots();
                        in_frame.push(slots[0]..slots[slots.len() - 1] + access.length);
                    }
                }
            });
        }
        in_frame.sort_unstable_by_key(|locals| locals.start);
        let mut frame_indexes = FxHashMap::default();
        let mut end = 0;
        for locals in in_frame {
            for local in locals.start.max(end)..locals.end {
                frame_indexes.insert(local, frame_indexes.len());
            }
            end = end.max(locals.end);
        }
        Self {
            frame_indexes,
            ..Self::default()
        }
    }

    pub fn get_frame_length(&self) -> usize {
        self.frame_indexes.len()
    }

    /// Returns the address of the frame and the index of `local` in it.
    pub fn find_in_frame(&self, local: usize) -> Option<(Value, usize)> {
        self.frame.zip(self.frame_indexes.get(&local).copied())
    }

    pub fn get_variable(&mut self, builder: &mut FunctionBuilder, local: usize) -> Variable {
        *(self.variables.entry(local)).or_insert_with(|| builder.declare_var(I64))
    }
}
