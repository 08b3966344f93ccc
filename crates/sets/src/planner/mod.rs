//! Chooses a plan.

mod affinity;
mod arrangement;
mod candidates;
mod diagram;
mod sample;
mod trial;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use crate::{Plan, SymbolicModel};

#[derive(Clone, Debug, Default)]
pub struct PlannerOptions {
    /// Members with different seeds try different plans.
    pub seed: u64,
    /// The bytes that trials may use together.
    pub memory_limit: u64,
    /// The threads of all members, among which the cores are divided.
    pub cluster_thread_count: usize,
    /// Where plans are remembered across runs and edits of a model.
    pub plan_directory: Option<PathBuf>,
    pub is_level_order: bool,
}

/// How the running search has done since its plan was adopted.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// `None` for the flat search.
    pub plan: Option<Plan>,
    /// Without symmetry reduction.
    pub state_count: u128,
    pub seconds: f64,
}

pub struct Proposal {
    pub plan: Plan,
    /// Greater is better.
    pub score: u64,
}

pub struct Planner {
    model: Arc<SymbolicModel>,
}

impl Planner {
    pub fn new(
        model: Arc<SymbolicModel>,
        _start_states: Vec<Vec<u64>>,
        _options: PlannerOptions,
    ) -> Self {
        Self { model }
    }

    /// Returns a plan if it is worth a restart of the search.
    pub fn propose_plan(
        &mut self,
        current: Observation,
        _thread_count: usize,
        _stop: &Arc<AtomicBool>,
    ) -> Option<Proposal> {
        let fields = Vec::from_iter(0..self.model.fields.len() as u32);
        let layers = Plan::group_fields(&self.model, &fields, 16);
        let plan = Plan {
            core_layer_count: 1.min(layers.len() - 1),
            layers,
        };
        (current.plan.is_none() && current.state_count > 1 << 22)
            .then_some(Proposal { plan, score: 0 })
    }
}

pub fn experiment(native: &dyn fleetcheck_model::Model, model: &Arc<SymbolicModel>, starts: &[Vec<u64>], count: u64, cap: u64) {
    let mut random = fastrand::Rng::with_seed(1);
    let t = std::time::Instant::now();
    let stop = Arc::new(AtomicBool::new(false));
    let sample = sample::Sample::collect_states(native, starts, 1024, &mut random, (t + std::time::Duration::from_secs(1), &stop));
    let affinities = affinity::Affinities::new(model, &sample);

    use candidates::knob;
    let mut generator = candidates::Generator { model, affinities: &affinities, random: fastrand::Rng::with_seed(count) };
    if knob("STATIC", 0.0) > 0.0 {
        for seed in 0..count {
            generator.random = fastrand::Rng::with_seed(seed);
            let w = candidates::Generator { model, affinities: &affinities, random: generator.random.clone() }.draw_weights();
            let t = std::time::Instant::now();
            let plan = generator.create_plan();
            let t1 = t.elapsed().as_secs_f64();
            let mut trial = trial::Trial::new(model, &plan, starts, 4<<30, &stop).unwrap();
            let mut curve = vec![];
            let mut limit = 25_000;
            while !trial.is_complete && trial.get_work() < cap {
                if trial.advance_search(limit.min(cap)).is_err() { limit *= 2; curve.push(trial.state_count); continue }
                curve.push(trial.state_count);
                limit *= 2;
            }
            let w = format!("{w:?}").replace("Weights {", "").replace("}", "").replace(": ", "=");
            println!("dict(seed={seed},{w},layers={},t_order={t1:.4},t={:.3},work={},done={},curve={curve:?})", plan.layers.len(),t.elapsed().as_secs_f64()-t1,trial.get_work(),trial.is_complete as u8);
            if knob("SHOW", 0.0) > 0.0 { for l in &plan.layers { println!("   {}", l.iter().map(|&f| model.fields[f as usize].name.replace("Process_","").replace("wave.","").replace("snapshot","s").replace("workers","w").replace("delayed_commit","dc")).collect::<Vec<_>>().join(" ")) } }
        }
        return;
    }
    let ops = std::env::var("OPS").unwrap_or("012345".into());
    let mut budget = knob("B", 100e3) as u64;
    let run = |plan: &Plan, budget: u64| -> Option<(f64, trial::Trial)> {
        let mut trial = trial::Trial::new(model, plan, starts, 4<<30, &stop).unwrap();
        trial.advance_search(budget).ok()?;
        let work = trial.get_work() as f64 / budget as f64;
        Some(((trial.state_count as f64).log2() - 1.5 * work.log2(), trial))
    };
    if knob("SIFT", 0.0) > 0.0 {
        let full = |plan: &Plan| match run(plan, cap) { Some((_, f)) if f.is_complete => format!("{:5.1}", f.get_work() as f64 / 1e6), _ => "    >".into() };
        let mut best = (0..16).filter_map(|_| run(&generator.create_plan(), 200_000)).max_by(|a, b| a.0.total_cmp(&b.0)).unwrap().1.tables.plan.clone();
        print!("static {}", full(&best));
        for _ in 0..knob("SIFT", 0.0) as usize {
            let seeds = knob("SEEDS", 0.0) as usize;
            let mut trial = run(&best, if seeds > 0 { budget / 4 } else { budget }).unwrap().1;
            let seeds = Vec::from_iter((0..seeds).map(|_| sample.states[generator.random.usize(..sample.states.len())].clone()));
            trial.seed_search(&seeds, budget).unwrap();
            let t = std::time::Instant::now();
            let Some(diagram) = diagram::Diagram::copy_set(&trial.tables, trial.states) else { break };
            best = generator.sift_plan(&best, diagram, u64::MAX);
            print!(" | {:.2}s", t.elapsed().as_secs_f64());
            print!(" {} L{}", full(&best), best.layers.len());
            budget = (budget as f32 * knob("BG", 1.0)) as u64;
        }
        println!();
        return;
    }
    let mut population: Vec<(f64, trial::Trial)> = vec![];
    let mut stats = [(0, 0, 0.0, 0.0); 8];
    let (mut elapsed, mut next, mut index) = (0.0, 0.125, 0);
    let mut line = String::new();
    while next <= knob("END", 1.0) as f64 {
        let t = std::time::Instant::now();
        index += 1;
        let kind = if index <= knob("INIT", 8.0) as usize || population.is_empty() { 6 } else { (ops.as_bytes()[generator.random.usize(..ops.len())] - b'0') as usize };
        let pick = generator.random.usize(..population.len().max(1)).min(generator.random.usize(..population.len().max(1)));
        let plan = match kind {
            6 => generator.create_plan(),
            5 => { let parent = &population[pick].1;
                let Some(diagram) = diagram::Diagram::copy_set(&parent.tables, parent.states) else { continue };
                generator.sift_plan(&parent.tables.plan, diagram, (budget as f32 * knob("SW", 4.0)) as u64) }
            _ => generator.mutate_plan(&population[pick].1.tables.plan, kind),
        };
        stats[kind].0 += 1;
        if !population.iter().any(|p| p.1.tables.plan == plan) && let Some(result) = run(&plan, budget) {
            if let Some(best) = population.first() && result.0 > best.0 { stats[kind].1 += 1; stats[kind].2 += result.0 - best.0; }
            population.push(result);
            population.sort_by(|a, b| b.0.total_cmp(&a.0));
            population.truncate(knob("POP", 3.0) as usize);
        }
        elapsed += t.elapsed().as_secs_f64();
        stats[kind].3 += t.elapsed().as_secs_f64();
        if elapsed > next {
            next *= 2.0;
            let t = std::time::Instant::now();
            if index > 8 { budget = (budget as f32 * knob("BG", 1.4)) as u64; }
            population = population.iter().filter_map(|p| run(&p.1.tables.plan, budget)).collect();
            population.sort_by(|a, b| b.0.total_cmp(&a.0));
            elapsed += t.elapsed().as_secs_f64();
            let t = std::time::Instant::now();
            let full = population.first().and_then(|p| run(&p.1.tables.plan, cap));
            line += &match full { Some((_, f)) if f.is_complete => format!(" {:6.2}({:.2})", f.get_work() as f64 / 1e6, t.elapsed().as_secs_f64()), _ => "      >      ".into() };
        }
    }
    println!("{line} | {}", stats.iter().enumerate().filter(|s| s.1.0 > 0).map(|(k, s)| format!("{k}:{}/{} {:.1}b {:.2}s", s.1, s.0, s.2, s.3)).collect::<Vec<_>>().join("  "));
    if knob("SHOW", 0.0) > 0.0 { eprintln!("PLAN='{}'", population[0].1.tables.plan.layers.iter().map(|l| l.iter().map(|&f| model.fields[f as usize].name.clone()).collect::<Vec<_>>().join(" ")).collect::<Vec<_>>().join("|")); }
    if knob("SHOW", 0.0) > 0.0 { for l in &population[0].1.tables.plan.layers { println!("{}", l.iter().map(|&f| model.fields[f as usize].name.replace("Process_","")).collect::<Vec<_>>().join(" ")) } }
}
