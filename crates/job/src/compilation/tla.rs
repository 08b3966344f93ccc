//! Joins the TLA+ front end and its lowering.

use std::collections::BTreeMap;
use std::sync::Arc;

use fleetcheck_engine::Summary;
use fleetcheck_frontend::{
    Doubt, DoubtName, Encoding, Executable, LowerRequest, Lowered, LoweredSymmetry, MutationList,
    Oracle, Outline, Possibility, PrintedText, SequentialOptions, SequentialOutcome, SetLayout,
    SourceError, SourceModel, Value, Violation,
};
use fleetcheck_model::{CancellationToken, FailureId, Instance, multiply_checksums};
use fleetcheck_tla::frontend::{CheckedSpecification, REPRESENTATIVE_STEP, export_value};
use fleetcheck_tla::{
    COUNTER_STEP_LIMIT, Diagnostic, ErrorKind, ExprKind, SearchCounts, Specification,
};
use fleetcheck_tla_model::{
    LoweredSpecification, LoweringOptions, SampleCache, has_partial_digest, is_machine_closed,
    is_print_sampled, lower_specification,
};

/// See [`LoweringOptions::warmup_row_count`], and `journal/design/transition-tables.md` for the measurements.
const WARMUP_ROW_COUNT: u64 = 1 << 14;

pub(crate) struct TlaSource {
    checked: Arc<CheckedSpecification>,
    /// Replaces the specification in a search, if its `VIEW` is proved.
    frozen: Option<Specification>,
    sample_cache: Arc<SampleCache>,
}

impl TlaSource {
    pub fn new(checked: CheckedSpecification, frozen: Option<Specification>) -> Self {
        Self {
            checked: checked.into(),
            frozen,
            sample_cache: Arc::default(),
        }
    }

    fn get_searched_specification(&self) -> &Specification {
        self.frozen.as_ref().unwrap_or(&self.checked.specification)
    }
}

impl SourceModel for TlaSource {
    fn get_outline(&self) -> &Outline {
        &self.checked.outline
    }

    fn has_symmetry(&self) -> bool {
        !self.checked.specification.symmetry.is_empty()
    }

    fn has_view(&self) -> bool {
        self.get_searched_specification().view.is_some()
    }

    fn has_hidden_variables(&self) -> bool {
        !(self.get_searched_specification().list_hidden_variables()).is_empty()
    }

    fn has_frozen_variables(&self) -> bool {
        const { assert!(Summary::DEEP_LEVEL_COUNT <= COUNTER_STEP_LIMIT) };
        self.frozen.is_some()
    }

    fn has_removable_view(&self) -> bool {
        !self
            .checked
            .specification
            .list_hidden_variables()
            .is_empty()
            && !self.has_level_variable()
    }

    fn is_finite_without_view(&self) -> bool {
        self.checked.specification.has_finite_hidden_values()
    }

    fn is_machine_closed(&self, stop: &CancellationToken) -> bool {
        is_machine_closed(&self.checked.specification, stop)
    }

    fn has_partial_digest(&self) -> bool {
        has_partial_digest(&self.checked.specification.symmetry)
    }

    fn has_level_variable(&self) -> bool {
        self.checked.specification.has_level_variable()
    }

    fn normalize_declarations(&self) -> BTreeMap<String, [String; 2]> {
        self.checked.normalize_definitions()
    }

    fn list_mutations(&self, stop: &CancellationToken) -> MutationList {
        self.checked.list_mutations(stop)
    }

    fn check_preconditions(&self, stop: &CancellationToken) -> Result<(), SourceError> {
        self.checked.check_assumptions(stop)?;
        self.checked.check_initial_predicate(stop)
    }

    fn find_order_dependency(&self) -> Option<String> {
        let specification = &self.checked.specification;
        let span = specification.find_order_dependency()?;
        Some(format!(
            "`{}` at {}",
            specification.get_source_line(span),
            specification.format_location(span)
        ))
    }

    fn search_sequentially(
        &self,
        options: &SequentialOptions,
        stop: &CancellationToken,
    ) -> Result<SequentialOutcome, SourceError> {
        self.checked.search_sequentially(options, stop)
    }

    fn decide_possibilities(&self, stop: &CancellationToken) -> Vec<Possibility> {
        self.checked.decide_possibilities(stop)
    }

    fn list_postconditions(&self) -> Vec<&str> {
        let postconditions = &self.checked.specification.postconditions;
        postconditions.iter().map(|it| it.name.as_str()).collect()
    }

    fn check_postcondition(
        &self,
        state_count: u128,
        level_count: usize,
        stop: &CancellationToken,
    ) -> Result<Option<Violation>, SourceError> {
        let convert = |count: u128| {
            i32::try_from(count).map_err(|_| {
                SourceError(format!(
                    "the count {count} is too large for a POSTCONDITION"
                ))
            })
        };
        let counts = SearchCounts {
            distinct: convert(state_count)?,
            diameter: convert(level_count as u128)?,
        };
        self.checked.check_postconditions(counts, stop)
    }

    fn create_interpreter(&self, stop: &CancellationToken) -> Box<dyn Oracle + '_> {
        self.checked.create_oracle(stop)
    }

    fn lower_model(
        &self,
        request: &LowerRequest,
        stop: &CancellationToken,
    ) -> Result<Lowered, SourceError> {
        let (checked, searched) = (&self.checked, self.get_searched_specification());
        let empty = request.is_empty.then(|| Specification {
            sources: searched.sources.clone(),
            ..Specification::default()
        });
        if empty.is_none() {
            checked.check_assumptions(stop)?;
        }
        #[allow(clippy::needless_update, reason = "tests add fields")]
        let options = LoweringOptions {
            checks_liveness: request.checks_liveness,
            uses_symmetry: request.uses_symmetry,
            is_for_sets: request.is_for_sets,
            layout_hint: request.layout_hint.clone().unwrap_or_default(),
            max_depth: request.max_depth,
            ignores_deadlocks: request.ignores_deadlocks,
            warmup_row_count: WARMUP_ROW_COUNT,
            skips_overflow_search: !request.is_for_sets,
            sample_cache: self.sample_cache.clone(),
            throttle: request.throttle.clone(),
            stop: stop.clone(),
            ..LoweringOptions::default()
        };
        let name_rule = |definitions: &[usize]| {
            let specification = &checked.specification;
            let action = definitions.last().map(|&id| &specification.definitions[id]);
            Instance {
                name: action.map_or("Next", |action| &action.name).to_owned(),
                line: action.map_or(1, |action| specification.get_line_number(action.span)),
                ..Instance::default()
            }
        };
        let lowered = lower_specification(empty.as_ref().unwrap_or(searched), &options, &name_rule)
            .map_err(|error| {
                // The lowering has no location for an error in the initial predicate.
                let located = (error.span.is_none() && error.kind == ErrorKind::Invalid)
                    .then(|| checked.find_initial_error(stop));
                located
                    .flatten()
                    .unwrap_or_else(|| checked.specification.report_error(&error))
            })?;
        let has_keys = (lowered.get_model().get_description().key_word_count).is_some();
        if request.checks_liveness && !request.is_empty && (has_keys || self.frozen.is_some()) {
            let span = checked.specification.view.as_ref().map(|view| view.span);
            let message = "liveness is not supported with TLCGet(\"level\"), because no cycle returns to a level; \
                bound a variable instead, or give --skip-liveness";
            let error = Diagnostic::create(ErrorKind::Unsupported, span, message);
            return Err(checked.specification.report_error(&error));
        }
        Ok(Lowered {
            executable: Executable::Model(lowered.get_model()),
            set_layout: match lowered.has_late_values {
                _ if request.is_for_sets || !lowered.is_learnable => SetLayout::None,
                false => SetLayout::Sampled,
                true => SetLayout::Unsampled,
            },
            encoding: Box::new(TlaEncoding {
                checked: checked.clone(),
                lowered,
                doubts: list_doubts(searched, request.checks_liveness),
                has_view: self.has_view(),
                is_symmetric: request.uses_symmetry && self.has_symmetry(),
            }),
            symmetry: LoweredSymmetry::None,
            symmetry_off_reason: None,
        })
    }
}

/// Lists the doubts about the `VIEW` and random operators, and about the constraints of a search that `checks_liveness`.
fn list_doubts(specification: &Specification, checks_liveness: bool) -> Vec<Doubt> {
    let mut doubts = Vec::from_iter(specification.find_hidden_read().map(|read| {
        specification.create_doubt(
            DoubtName::View,
            read.0,
            specification.describe_hidden_read(read),
        )
    }));
    doubts.extend(specification.search_doubts.iter().cloned());
    let constraints = (specification.constraints.iter()).chain(&specification.action_constraints);
    let constraints = constraints.filter(|it| it.name != REPRESENTATIVE_STEP);
    let names = itertools::join(constraints.clone().map(|it| &it.name), " or ");
    for constraint in constraints.take(usize::from(checks_liveness)) {
        doubts.extend(specification.temporal_properties.iter().map(|property| {
            let name = &property.name;
            let message =
                format!("a behaviour that leaves the constraint {names} may violate {name}");
            let span = match constraint.formula.kind {
                ExprKind::Call(id, _) => specification.definitions[id].span,
                _ => constraint.formula.span,
            };
            Doubt {
                property: Some(name.clone()),
                ..specification.create_doubt(DoubtName::ConstrainedLiveness, span, message)
            }
        }));
    }
    doubts
}

struct TlaEncoding {
    checked: Arc<CheckedSpecification>,
    lowered: LoweredSpecification,
    is_symmetric: bool,
    has_view: bool,
    doubts: Vec<Doubt>,
}

impl Encoding for TlaEncoding {
    fn decode_state(&self, state: &[u64]) -> Vec<Value> {
        self.lowered
            .decode_state(state)
            .iter()
            .map(export_value)
            .collect()
    }

    fn encode_state(&self, values: &[Value]) -> Option<Vec<u64>> {
        self.lowered
            .encode_state(&self.checked.import_state(values)?)
    }

    fn is_symmetric(&self) -> bool {
        self.is_symmetric
    }

    fn may_skip_error(&self, remarks: &[String]) -> bool {
        !self.has_view && self.lowered.may_skip_error(remarks)
    }

    fn is_symmetry_proved(&self) -> bool {
        self.lowered.is_symmetry_proved() && !self.has_view
    }

    fn list_assumptions(&self) -> Vec<String> {
        let specification = &self.checked.specification;
        let view = (specification.view.as_ref())
            .filter(|_| self.has_view)
            .map(|view| {
                let mut definitions = specification.definitions.iter();
                let definition = definitions.find(|it| it.body.span == view.span);
                definition.map_or("VIEW".to_owned(), |it| format!("VIEW {}", it.name))
            });
        let is_assumed = self.is_symmetric && !self.is_symmetry_proved();
        let symmetry = is_assumed.then(|| "SYMMETRY".to_owned());
        view.into_iter().chain(symmetry).collect()
    }

    fn list_doubts(&self) -> Vec<Doubt> {
        self.doubts.clone()
    }

    fn list_part_coverage(
        &self,
        rule_counts: &[u128],
        remarks: &mut Vec<String>,
    ) -> Vec<(String, bool)> {
        self.lowered.list_handler_coverage(rule_counts, remarks)
    }

    fn compute_digest(&self, checksum: u128) -> u128 {
        multiply_checksums(checksum, self.lowered.get_digest_factor())
    }

    fn collect_printed_text(
        &self,
        max_depth: usize,
        timeout: std::time::Duration,
        path: &[Vec<u64>],
        has_failed: bool,
        stop: &CancellationToken,
    ) -> PrintedText {
        let last_states = path[path.len().saturating_sub(2)..].iter();
        let last_states = Vec::from_iter(last_states.map(|it| self.lowered.decode_state(it)));
        let may_print_later = || is_print_sampled(&self.checked.specification, stop);
        (self.checked).collect_printed_text(
            max_depth,
            timeout,
            (&last_states, has_failed),
            &may_print_later,
            stop,
        )
    }

    fn is_overflow(&self, failure: FailureId) -> bool {
        self.lowered.is_overflow(failure)
    }

    fn widen_layout(
        &self,
        _: FailureId,
        path: &[Vec<u64>],
        _: &CancellationToken,
    ) -> Result<String, SourceError> {
        let state = path
            .last()
            .ok_or_else(|| SourceError("an initial state does not fit the layout".to_owned()))?;
        Ok(self.lowered.widen_layout(state))
    }

    fn locate_limit(
        &self,
        failure: Option<FailureId>,
        path: &[Vec<u64>],
        stop: &CancellationToken,
    ) -> Option<SourceError> {
        let state = path.last().map(|state| self.lowered.decode_state(state));
        // The interpreter supports some constructs that the compiler does not.
        self.checked.find_limit(state.as_deref(), stop).or_else(|| {
            let diagnostic = self.lowered.get_unsupported_diagnostic(failure?)?;
            Some(self.checked.specification.report_error(diagnostic))
        })
    }
}
