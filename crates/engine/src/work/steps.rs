//! Maps each step that needs only the shards to its tasks.

use std::time::Duration;

use foldhash::HashMap;

use super::dictionary_bound::DictionaryGrowth;
use super::executor::RoundInput;
use super::owned_shards::OwnedShards;
use super::ranking::Ranking;
use super::round::Round;
use super::{audit, level, level_sample, transfer};
use crate::error::{Interruption, RoundResult};
use crate::search::load::Effort;
use crate::search::numbering::RankPhase;
use crate::search::position::{Position, WHOLE};
use crate::search::report::{ShardMeasurements, StepResult};
use crate::search::step::RoundStep;
use crate::space::StateSpace;

const COPY_POLLING_INTERVAL: Duration = Duration::from_millis(4);

/// Returns the indexes of the shards that move to this member, and that it holds up to `position`.
fn list_copied_shards<S: StateSpace>(
    shards: &OwnedShards<S>,
    RoundInput { search, member, .. }: RoundInput,
    position: Position,
) -> Vec<u32> {
    let mut indexes = Vec::from_iter(search.moves.iterate_incoming_shards(member));
    if !indexes.is_empty() {
        let positions = HashMap::from_iter(shards.storage.chains.list_positions());
        let boundaries = search.ledger.sharding.compute_boundary_digest();
        indexes.retain(|&index| {
            let id = shards.create_chain_id(&search.map.shards[index as usize].range);
            let held = positions.get(&id).copied().unwrap_or_default();
            held.restrict_to_boundaries(boundaries) >= position
        });
    }
    indexes
}

const MIN_KEY_PART_COUNT: usize = 4;

pub fn run_step<S: StateSpace>(
    round: &mut Round<S>,
    input: RoundInput,
    effort: Effort,
    ranking: &mut Ranking,
    growth: &mut DictionaryGrowth,
) -> RoundResult<StepResult> {
    let (destinations, space) = (round.destinations, round.destinations.space);
    let piece = input.search.step.get_piece();
    if piece.is_some_and(|it| it.follows_long_level)
        && !matches!(input.search.step, RoundStep::Commit { .. })
    {
        round.save_shards()?;
    }
    if input.search.step.closes_next_level() {
        level::close_shards(round, input.search.ledger.get_level_count())?;
    }
    Ok(match &input.search.step {
        RoundStep::Seed => StepResult::Seed(round.send_start_states()?),
        RoundStep::Level(step) if level::is_narrow(round, input, *step) => {
            round.save_shards_if_due(input)?;
            StepResult::Level(level::explore_narrow_levels(round, input, *step)?)
        }
        RoundStep::Level(step) => {
            let search = input.search;
            if let Some(time) =
                (search.planning).get_shallow_search_time(&search.ledger, step.level)
                && !step.is_replay
                && search.map.shards[0].owner == input.member
                && space.has_shallow_violation(
                    &mut round.threads.get_first_state(space).context,
                    time,
                )?
            {
                return Err(Interruption::ShallowViolation.into());
            }
            level::close_shards(round, step.level)?;
            round.save_shards_if_due(input)?;
            if step.is_first {
                ranking.complete_numbers(round, input, *step)?;
            }
            let report = level::explore_piece(round, input, *step, &mut ranking.numbers, growth)?;
            if step.to == WHOLE {
                *ranking = Ranking::default();
            }
            StepResult::Level(report)
        }
        RoundStep::Stop | RoundStep::Stopped(_) => StepResult::None,
        RoundStep::Commit { .. } => {
            round.visit_shards(|state, shard| {
                state.router.received.count += shard.states.lock().take_inserted_count();
                Ok(())
            })?;
            let position = input.search.saves.positions[0];
            StepResult::Copies(list_copied_shards(destinations.shards, input, position))
        }
        RoundStep::Move { attempt, .. } => {
            if *attempt == 0 {
                round.visit_shards(|state, shard| {
                    let index = input.search.map.find_shard(shard.range.start);
                    match input.search.moves.is_ready(index as u32) {
                        true => shard.states.lock().save(&mut state.context),
                        false => Ok(()),
                    }
                })?;
            } else if !space.get_compiled().problem.tuning.ignore_speeds {
                std::thread::sleep(COPY_POLLING_INTERVAL);
            }
            let mut indexes =
                list_copied_shards(destinations.shards, input, input.search.committed);
            indexes.retain(|&index| input.search.moves.is_ready(index));
            StepResult::Copies(indexes)
        }
        RoundStep::Rank { next, phase } => {
            if matches!(phase, RankPhase::Sample) {
                level::close_shards(round, next.level)?;
            }
            StepResult::Rank(ranking.run_phase(round, input, *next, phase)?)
        }
        RoundStep::Sample { .. } => {
            let proposer = input.search.select_proposer(&space.get_compiled().problem);
            if proposer != input.member {
                let sample = level_sample::sample_level(round, &input.search.ledger)?;
                let router = &mut round.threads.get_first_state(space).router;
                router.send_opaque_batch(proposer, sample, destinations)?;
            }
            StepResult::Measurements(ShardMeasurements {
                parts: Vec::new(),
                efforts: vec![(input.member, effort)],
            })
        }
        RoundStep::Distribute { proposer, .. } if *proposer != input.member => StepResult::None,
        RoundStep::Distribute { width, .. } => {
            let mut samples = round.receive_opaque_batches(input.batches)?;
            samples.push(level_sample::sample_level(round, &input.search.ledger)?);
            samples.sort_unstable();
            // The key of a sole member divides its states among its threads.
            let member_count = match input.search.count_owners(*width) {
                1 => round
                    .threads
                    .pool
                    .get_thread_count()
                    .max(MIN_KEY_PART_COUNT),
                count => count,
            };
            let context = &mut round.threads.get_first_state(space).context;
            StepResult::Distribution(space.propose_distribution(context, &samples, member_count)?)
        }
        RoundStep::MeasureShards(measurement) => StepResult::Measurements(ShardMeasurements {
            parts: transfer::split_shards_into_parts(round, *measurement)?,
            efforts: vec![(input.member, effort)],
        }),
        RoundStep::Transfer => {
            transfer::redistribute_shards(round)?;
            StepResult::None
        }
        RoundStep::Install => {
            let level_count = input.search.count_transferred_levels();
            round
                .visit_shards(|state, shard| transfer::install_shard(state, shard, level_count))?;
            StepResult::None
        }
        RoundStep::Audit => StepResult::Audit(audit::audit_shards(
            round,
            input.search.ledger.violation.is_some(),
        )?),
        RoundStep::FindPredecessor {
            level,
            fractions,
            target,
        } => StepResult::Predecessor(round.find_predecessor(*level, fractions.clone(), target)?),
        RoundStep::Inventory
        | RoundStep::ShareParts { .. }
        | RoundStep::Plan { .. }
        | RoundStep::Liveness(_)
        | RoundStep::Finished(_) => StepResult::None,
    })
}
