//! Selects the front end of a model.

use fleetcheck_frontend::{Oracle, Outline, SourceModel, Sources};
use fleetcheck_model::{CancellationToken, DeadlockMode};
use fleetcheck_tla::Diagnostic;
use fleetcheck_tla::frontend::CheckedSpecification;

use crate::compilation::tla::TlaSource;
use crate::{JobError, RunSpec, check_format_version};

impl RunSpec {
    pub fn get_sources(&self) -> Sources<'_> {
        Sources {
            file_name: &self.file_name,
            text: &self.model_text,
            config: self.config.as_ref(),
            modules: &self.modules,
            constants: &self.constants,
            environment: &self.environment,
            java_operators: &self.java_operators,
            witness: self.options.witness.as_deref(),
        }
    }
}

fn load_source(spec: &RunSpec, stop: &CancellationToken) -> Result<Box<dyn SourceModel>, JobError> {
    let sources = spec.get_sources();
    Ok(match spec.config {
        Some(_) => {
            let mut checked = CheckedSpecification::load(&sources, stop)?;
            let specification = &checked.specification;
            if let Some(span) = specification
                .mode_span
                .filter(|_| spec.options.simulation.is_some())
            {
                let error =
                    Diagnostic::unsupported(span, "TLCGet(\"config\").mode in a simulation");
                return Err(specification.report_error(&error).into());
            }
            // A cycle of views need not be a cycle of states, so a second search checks liveness.
            let is_second_search = spec.adjustments.orbit_count.is_some()
                && !specification.temporal_properties.is_empty()
                && spec.options.find_liveness_off_reason().is_none();
            // A view identifies states for a search. Walks identify none.
            if spec.options.simulation.is_some() || spec.options.merges_no_states {
                checked.specification.view = None;
            } else if is_second_search && spec.adjustments.needs_view_graph {
                checked = checked.create_view_graph(stop)?;
            } else if spec.options.view == Some(false) || is_second_search {
                checked.specification.remove_view();
            }
            // A step that changes only a hidden variable prevents such a deadlock.
            let may_freeze = spec.options.deadlock != Some(DeadlockMode::Stuttering)
                && !spec.adjustments.needs_hidden_values
                && !checked.specification.list_hidden_variables().is_empty();
            let frozen = may_freeze.then(|| checked.specification.freeze_hidden_variables(stop));
            Box::new(TlaSource::new(checked, frozen.and_then(Result::ok)))
        }
        None => Box::new(fleetcheck_murphi::load_model(&sources)?),
    })
}

pub(crate) type BoxedOracle<'a> = Box<dyn Oracle + 'a>;

self_cell::self_cell!(
    /// A checked model with its reference interpreter.
    pub(crate) struct LoadedModel {
        owner: (Box<dyn SourceModel>, CancellationToken),
        #[covariant]
        dependent: BoxedOracle,
    }
);

impl LoadedModel {
    /// Parses and checks the sources of `spec`.
    pub fn load(spec: &RunSpec, stop: &CancellationToken) -> Result<Self, JobError> {
        check_format_version("run specification", spec.format_version)?;
        let source = load_source(spec, stop)?;
        if source.get_outline().start_states.is_empty() {
            return Err(JobError::Invalid(format!(
                "{}: the model has no start state; declare one with `startstate begin ... end`",
                spec.file_name
            )));
        }
        Ok(Self::new((source, stop.clone()), |(source, stop)| {
            source.create_interpreter(stop)
        }))
    }

    pub fn get_source(&self) -> &dyn SourceModel {
        &*self.borrow_owner().0
    }

    pub fn get_cancellation_token(&self) -> &CancellationToken {
        &self.borrow_owner().1
    }

    pub fn get_outline(&self) -> &Outline {
        self.get_source().get_outline()
    }

    pub fn get_oracle(&self) -> &dyn Oracle {
        &**self.borrow_dependent()
    }
}
