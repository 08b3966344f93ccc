//! The steps that a replay has run, and the state that they lead to.

use fleetcheck_model::Instance;

use super::{Change, Replay, ReplayOutcome, ReplayStep, Scalar};
use crate::TypedModel;
use crate::interpreter::{Slot, State};
use crate::typed::{self, TypeKind};

pub(super) struct Trace<'m> {
    model: &'m TypedModel,
    fields: Vec<typed::Scalar>,
    pub state: State,
    pub steps: Vec<ReplayStep>,
}

impl<'m> Trace<'m> {
    pub fn new(model: &'m TypedModel) -> Self {
        let fields = model.list_state_scalars();
        Self {
            model,
            state: vec![None; fields.len()],
            fields,
            steps: Vec::new(),
        }
    }

    pub fn record_step(&mut self, instance: Instance, successor: State) {
        let fields = 0..successor.len();
        let changes = (fields.clone())
            .filter(|&field| self.state[field] != successor[field])
            .map(|field| Change {
                field,
                before: self.describe_slot(field, self.state[field]),
                after: self.describe_slot(field, successor[field]),
            });
        let state = fields.map(|field| self.describe_slot(field, successor[field]));
        self.steps.push(ReplayStep {
            instance,
            changes: changes.collect(),
            state: state.collect(),
        });
        self.state = successor;
    }

    pub fn into_replay(self, outcome: ReplayOutcome) -> Replay {
        Replay {
            field_names: self.fields.into_iter().map(|field| field.name).collect(),
            steps: self.steps,
            outcome,
        }
    }

    fn describe_slot(&self, field: usize, slot: Slot) -> Scalar {
        let (types, type_id) = (&self.model.types, self.fields[field].type_id);
        match slot {
            None => Scalar::Undefined,
            Some(value) if types[type_id].kind == TypeKind::Boolean => Scalar::Boolean(value != 0),
            Some(value) if types.is_integer(type_id) => Scalar::Integer(value),
            Some(value) => Scalar::Symbol(types.format_value(type_id, value)),
        }
    }
}
