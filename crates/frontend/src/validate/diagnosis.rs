//! Says why no state explains a line.

use indexmap::IndexMap;

use super::Candidate;
use super::event::Event;
use crate::{Effect, Firing, Interpreter};

/// The states in which a line is examined, and the candidates that are reported.
const MAX_EXAMINED_STATES: usize = 1_000;
const MAX_CANDIDATES: usize = 12;

/// Lists the instances that `event` selects, each with the cause from the state in which it gets
/// furthest. Those that get furthest come first.
pub(super) fn list_candidates<'s, I: Interpreter<State: 's>>(
    interpreter: &I,
    event: &Event,
    states: impl Iterator<Item = &'s I::State>,
) -> Vec<Candidate> {
    let outline = interpreter.get_outline();
    let mut candidates = IndexMap::new();
    let mut examine = |source: Option<&I::State>, index: usize, firing: Firing<I::State>| {
        let declaration = match source {
            None => &outline.start_states[index],
            Some(_) => outline.get_action(index),
        };
        let (mut location, mut conjunct) = (declaration.location.clone(), None);
        let (progress, cause) = match firing.effect {
            Effect::Disabled => match source
                .and_then(|state| interpreter.find_false_conjunct(index, &firing.arguments, state))
            {
                Some(found) => {
                    let cause = format!("`{}` is false", found.text);
                    (location, conjunct) = (found.location, Some(found.text));
                    ((0, found.index), cause)
                }
                None => ((0, usize::MAX), "it is not enabled".to_owned()),
            },
            Effect::Failed(error) => {
                location = error.location;
                ((1, 0), format!("it fails: {}", error.message))
            }
            Effect::Pruned(None) => ((2, 0), "an assumption excludes its successor".to_owned()),
            Effect::Fired(state) | Effect::Pruned(Some(state)) => {
                let (field, difference) = event
                    .find_difference(interpreter, &state)
                    .unwrap_or_default();
                ((3, field), format!("after it, {difference}"))
            }
        };
        let candidate = Candidate {
            rule: declaration.name.clone(),
            parameters: declaration.bind_parameters(&firing.arguments, outline.notation),
            file: location.file,
            line: location.line,
            conjunct,
            cause,
        };
        let best = (candidates.entry((index, firing.arguments)))
            .or_insert_with(|| (progress, candidate.clone()));
        if progress > best.0 {
            *best = (progress, candidate);
        }
    };
    let sources = states.take(MAX_EXAMINED_STATES).map(Some);
    for source in sources.chain(event.has_start_state().then_some(None)) {
        event.visit_firings(interpreter, source, |index, firing| {
            examine(source, index, firing)
        });
    }
    candidates.sort_by(|_, left, _, right| right.0.cmp(&left.0));
    (candidates
        .into_values()
        .take(MAX_CANDIDATES)
        .map(|(_, candidate)| candidate))
    .collect()
}
