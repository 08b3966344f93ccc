//! Murphi behind the interface that all languages share.

mod instances;
mod mutations;
mod oracle;
mod schema;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fleetcheck_frontend::{
    Declaration, Doubt, DoubtName, Executable, Location, LowerRequest, Lowered, LoweredSymmetry,
    MutationList, Notation, Oracle, Outline, Parameter, SetLayout, SourceError, SourceModel,
    Sources,
};
use fleetcheck_model::ir::{Program, RECURSION_STACK_BYTES};
use fleetcheck_model::{CancellationToken, DeadlockMode};

use crate::outline::ScopeTexts;
use crate::symmetry::{
    analyze_symmetry, describe_scalarsets, format_scalarset, list_order_dependencies,
    make_iteration_strict,
};
use crate::typed::{Header, Property, Rule, RulesetParameter, Span, StatementKind};
use crate::{LowerOptions, ModelError, TypedModel, lower_model, outline_model, parse_model};
use schema::{Schema, StateEncoding, StateSchema};

pub struct MurphiModel {
    model: TypedModel,
    schema: Arc<StateSchema>,
    outline: Outline,
}

/// Parses and type-checks the main file of `sources`.
pub fn load_model(sources: &Sources) -> Result<MurphiModel, SourceError> {
    let overrides = Vec::from_iter(sources.constants.clone());
    let model = parse_model(sources.file_name, sources.text, &overrides)?;
    let schema = Arc::new(StateSchema::new(&model));
    Ok(MurphiModel {
        outline: create_outline(&model, schema.names.clone()),
        schema,
        model,
    })
}

impl From<ModelError> for SourceError {
    fn from(error: ModelError) -> Self {
        // The caller puts its own prefix in place of the report's severity mark.
        Self(error.report.trim_start_matches([' ', '×']).to_owned())
    }
}

impl SourceModel for MurphiModel {
    fn get_outline(&self) -> &Outline {
        &self.outline
    }

    fn count_fields(&self) -> usize {
        self.schema.layout.get_fields().len()
    }

    fn normalize_declarations(&self) -> BTreeMap<String, [String; 2]> {
        outline_model(&self.model)
    }

    fn list_mutations(&self, _: &CancellationToken) -> MutationList {
        stacker::grow(RECURSION_STACK_BYTES, || {
            mutations::list_mutations(&self.model, &self.outline)
        })
    }

    fn create_interpreter(&self, stop: &CancellationToken) -> Box<dyn Oracle + '_> {
        Box::new(oracle::MurphiInterpreter::new(self, stop))
    }

    fn lower_model(
        &self,
        request: &LowerRequest,
        _: &CancellationToken,
    ) -> Result<Lowered, SourceError> {
        let model = &self.model;
        let mut analysis = match request.uses_symmetry {
            true => analyze_symmetry(model, request.checks_liveness),
            false => Default::default(),
        };
        for (name, reason) in &request.rejected_scalarsets {
            let names = list_scalarset_keys(&analysis.symmetric);
            analysis.reject_scalarsets(|index| names[index] == *name, reason);
        }
        // The strict model is larger, so it can exceed a limit that `model` does not.
        let strict_program = (!analysis.symmetric.is_empty())
            .then(|| lower_program(&make_iteration_strict(model, &analysis), request));
        let (program, symmetry) = match strict_program {
            Some(Ok(program)) => {
                let layout = describe_scalarsets(model, &analysis.symmetric);
                let names = list_scalarset_keys(&analysis.symmetric);
                (program, LoweredSymmetry::Scalarsets { layout, names })
            }
            _ => {
                analysis.reject_scalarsets(|_| true, "the model is too large");
                (lower_program(model, request)?, LoweredSymmetry::None)
            }
        };
        let reasons = (analysis.asymmetric.iter()).map(|(&scalarset, reason)| {
            format!("{}: {reason}", format_scalarset(model, scalarset))
        });
        Ok(Lowered {
            set_layout: SetLayout::None,
            executable: Executable::Program(program.into()),
            encoding: Box::new(StateEncoding(self.schema.clone())),
            symmetry,
            symmetry_off_reason: reasons.reduce(|list, reason| format!("{list}; {reason}")),
        })
    }
}

/// A scalarset may have no name, so its key is its type id.
fn list_scalarset_keys(scalarsets: &[crate::typed::TypeId]) -> Vec<String> {
    scalarsets.iter().map(|id| id.0.to_string()).collect()
}

fn lower_program(model: &TypedModel, request: &LowerRequest) -> Result<Program, ModelError> {
    let witness = request.witness;
    let mut program = lower_model(model, &LowerOptions { witness })?;
    // The outline lists `leadsto` declarations after the other liveness declarations.
    for query in &mut program.cycle_queries {
        query.instance.declaration += model.liveness.len() as u32;
    }
    Ok(program)
}

fn create_outline(model: &TypedModel, variables: Vec<String>) -> Outline {
    let scopes = ScopeTexts::new(model);
    let describe_item = |header: &Header| Declaration {
        context: scopes.get_aliases(header.span).to_owned(),
        ..describe_header(model, header)
    };
    let describe_rules =
        |rules: &[Rule]| Vec::from_iter(rules.iter().map(|rule| describe_item(&rule.header)));
    let describe_property = |property: &Property| describe_item(&property.header);
    let premises = model.leadsto.iter().map(|leadsto| &leadsto.premise);
    let covers = model.covers.iter().enumerate().map(|(id, cover)| {
        let describe_statement = || describe_span(model, &cover.name, cover.span);
        model
            .find_cover_property(id)
            .map_or_else(describe_statement, |property| Declaration {
                has_generated_name: property.header.has_generated_name,
                parameters: describe_property(property).parameters,
                ..describe_statement()
            })
    });
    let constants = (model.constants.iter()).map(|constant| {
        (
            constant.name.clone(),
            model.types.format_value(constant.type_id, constant.value),
        )
    });
    let doubts = model.unused_overrides.iter().map(|(name, line)| {
        let message =
            format!("the value of `{name}` has no effect, because nothing that is checked uses it");
        Doubt::new(
            DoubtName::IneffectiveInput,
            &model.file_name,
            *line,
            message,
        )
    });
    let order_doubts = list_order_dependencies(model)
        .into_iter()
        .map(|(line, reason)| {
            let message = format!("the order of the elements of a multiset may matter: {reason}");
            Doubt::new(DoubtName::MultisetOrder, &model.file_name, line, message)
        });
    Outline {
        doubts: doubts.chain(order_doubts).collect(),
        warnings: Vec::new(),
        notation: Notation::Murphi,
        variables,
        constants: constants.collect(),
        has_constraints: !model.assumptions.is_empty(),
        assumptions: (model
            .assumptions
            .iter()
            .map(|property| property.header.name.clone()))
        .chain(list_assume_statements(model))
        .collect(),
        start_states: describe_rules(&model.start_states),
        rules: describe_rules(&model.rules),
        enclosing_actions: Vec::new(),
        invariants: model.invariants.iter().map(describe_property).collect(),
        liveness: (model.liveness.iter().chain(premises).map(describe_property)).collect(),
        covers: covers.collect(),
        default_deadlock: DeadlockMode::Stuttering,
        liveness_off_reason: None,
    }
}

fn describe_span(model: &TypedModel, name: &str, span: Span) -> Declaration {
    Declaration {
        name: name.to_owned(),
        location: locate_line(span.line),
        text: model.get_text(span).to_owned(),
        ..Declaration::default()
    }
}

fn describe_header(model: &TypedModel, header: &Header) -> Declaration {
    let describe_parameter = |parameter: &RulesetParameter| {
        let variable = &model.variables[parameter.variable];
        let schema = Schema::new(&model.types, variable.type_id);
        let values = (0..parameter.count as i64).map(|index| {
            parameter
                .first
                .wrapping_add(parameter.step.wrapping_mul(index))
        });
        // Another parameter without values lifts the limit on this one's.
        let values = values.take(crate::limits::MAX_INSTANCE_COUNT);
        Parameter {
            argument_texts: Vec::new(),
            name: variable.name.clone(),
            domain: Some(values.map(|value| schema.describe_scalar(value)).collect()),
            is_actor: model.types.has_scalarset_member(variable.type_id),
        }
    };
    Declaration {
        has_generated_name: header.has_generated_name,
        parameters: header.parameters.iter().map(describe_parameter).collect(),
        ..describe_span(model, &header.name, header.span)
    }
}

fn locate_line(line: u32) -> Location {
    Location { file: None, line }
}

/// Names the `assume` statements of `model` by their lines.
fn list_assume_statements(model: &TypedModel) -> impl Iterator<Item = String> {
    let rules = model.start_states.iter().chain(&model.rules);
    let mut pending = Vec::from_iter(rules.flat_map(|rule| &rule.body));
    pending.extend(model.functions.iter().flat_map(|function| &function.body));
    let mut lines = BTreeSet::new();
    while let Some(statement) = pending.pop() {
        if let StatementKind::Assume(_) = statement.kind {
            lines.insert(statement.span.line);
        }
        pending.extend(statement.kind.list_parts().1.into_iter().flatten());
    }
    (lines.into_iter()).map(|line| format!("assume statement on line {line}"))
}
