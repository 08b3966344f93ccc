//! The planner's decisions and its memory, and sets that random models are too small to have.

use std::sync::Arc;

use fleetcheck_codegen::compile_program;
use fleetcheck_model::{CancellationToken, Model};
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};
use fleetcheck_sets::{
    ClosureSample, Plan, PlanRecord, PlanRequest, Planner, PlannerOptions, Purpose, SetDecoder,
    SetEncoder, SetError, SetSpace, SymbolicModel,
};

fn compile_text(text: &str) -> (Arc<dyn Model>, Arc<SymbolicModel>) {
    let typed = parse_model("model.m", text, &[]).unwrap();
    let native =
        compile_program(lower_model(&typed, &LowerOptions::default()).unwrap(), 1).unwrap();
    let symbolic =
        SymbolicModel::new(native.get_program(), None, &CancellationToken::default()).unwrap();
    (Arc::new(native), Arc::new(symbolic))
}

/// Each counter is copied to a backup. The two are declared far apart.
fn create_backup_model(extra_variable: &str) -> String {
    format!(
        "var counters, backups: array [0 .. 11] of 0 .. 5; {extra_variable}
         startstate begin clear counters; clear backups; end;
         ruleset i: 0 .. 11 do
           rule counters[i] < 5 ==> begin counters[i] := counters[i] + 1; end;
           rule begin backups[i] := counters[i]; end;
         end;"
    )
}

fn create_planner(
    text: &str,
    plan_directory: Option<&std::path::Path>,
) -> (Planner, Arc<SymbolicModel>) {
    let (native, symbolic) = compile_text(text);
    let options = PlannerOptions {
        plan_directory: plan_directory.map(Into::into),
    };
    (
        Planner::new(native, Arc::clone(&symbolic), options),
        symbolic,
    )
}

fn create_request(min_rate: f64) -> PlanRequest {
    PlanRequest {
        seconds: 0.1,
        min_probe_rate: min_rate,
        min_trial_rate: min_rate,
        memory_limit: 1 << 30,
        thread_count: 2,
        key_thread_count: Some(64),
        prefix_thread_count: 1,
        ..PlanRequest::default()
    }
}

#[test]
fn a_large_model_gets_a_key_if_its_plan_reaches_a_required_rate() {
    let (planner, model) = create_planner(include_str!("../../../models/outbox.m"), None);
    assert!(
        planner
            .propose_plan(&create_request(1e30), &Arc::default())
            .is_none()
    );
    let proposal = planner
        .propose_plan(&create_request(0.0), &Arc::default())
        .unwrap();
    assert!(proposal.plan.is_valid(&model) && proposal.plan.has_key());
    assert_eq!(proposal.total_state_count, None);
}

#[test]
fn a_screened_plan_gets_a_key_and_keeps_its_rates() {
    let (planner, model) = create_planner(include_str!("../../../models/outbox.m"), None);
    let screening = PlanRequest {
        purpose: Purpose::Screening,
        key_thread_count: None,
        ..create_request(1.0)
    };
    let screened = planner.propose_plan(&screening, &Arc::default()).unwrap();
    assert!(!screened.plan.has_key());
    let request = PlanRequest {
        purpose: Purpose::ImproveScreenedPlan(screened.clone()),
        ..create_request(1e30)
    };
    let improved = planner.propose_plan(&request, &Arc::default()).unwrap();
    assert!(improved.plan.is_valid(&model) && improved.plan.has_key());
    assert!(improved.trial_rate >= screened.trial_rate && screened.trial_rate >= 1.0);
}

/// Closes the start state under `plan`, whose core no step changes. Returns the work, and a sample.
fn close_start_state(
    native: &dyn Model,
    model: &Arc<SymbolicModel>,
    plan: &Plan,
) -> (u64, Option<ClosureSample>) {
    let space = Arc::new(SetSpace::new(
        model.clone(),
        plan,
        1 << 30,
        CancellationToken::default(),
        1,
    ));
    let (context, mut state) = (
        &mut space.create_context(),
        vec![0; native.get_description().word_count],
    );
    native.run_start_state(0, &mut state, &mut []);
    let start = context.create_singleton(&state).unwrap();
    let mask = plan.get_core_mask(native.get_description());
    let core = Vec::from_iter(state.iter().zip(mask).map(|(word, mask)| word & mask));
    let closed = context.close_set(&core, start).unwrap();
    assert_eq!(context.count_states(closed), Ok(10_u128.pow(6)));
    (
        context.get_work(),
        ClosureSample::new(context, plan, 1.0, 0),
    )
}

#[test]
fn a_bad_plan_is_replaced_only_for_the_required_gain_and_keeps_its_key() {
    let text = "var key: boolean; counters, backups: array [0 .. 5] of 0 .. 3;
        startstate begin key := false; clear counters; clear backups; end;
        ruleset i: 0 .. 5 do
          rule counters[i] < 3 ==> begin counters[i] := counters[i] + 1; end;
          rule begin backups[i] := counters[i]; end;
        end;";
    let (native, model) = compile_text(text);
    let planner = Planner::new(native.clone(), model.clone(), PlannerOptions::default());
    let layers = Vec::from_iter((0..13_u32).map(|field| vec![field]));
    let incumbent: Plan =
        postcard::from_bytes(&postcard::to_stdvec(&(layers, 1_usize, true)).unwrap()).unwrap();
    let (old_work, sample) = close_start_state(&*native, &model, &incumbent);
    assert!(sample.is_some());
    let replace_plan = |sample, min_work_ratio| {
        let request = PlanRequest {
            purpose: Purpose::ReplacePlan(incumbent.clone()),
            seconds: 1.0,
            min_work_ratio,
            sample,
            ..create_request(0.0)
        };
        planner.propose_plan(&request, &Arc::default())
    };
    assert!(replace_plan(sample.clone(), 1e9).is_none());
    for sample in [sample, None] {
        let plan = replace_plan(sample, 2.0).unwrap().plan;
        let get_mask = |plan: &Plan| plan.get_core_mask(native.get_description());
        assert!(plan.is_valid(&model) && plan.has_key());
        assert_eq!(get_mask(&plan), get_mask(&incumbent));
        assert!(10 * close_start_state(&*native, &model, &plan).0 < old_work);
    }
}

#[test]
fn a_remembered_plan_is_proposed_once_if_its_rate_and_threads_suffice() {
    let (directory, text) = (tempfile::tempdir().unwrap(), create_backup_model(""));
    let (planner, model) = create_planner(&text, Some(directory.path()));
    let record = PlanRecord {
        state_count: 1 << 40,
        elapsed_micros: 7,
        thread_count: 64,
    };
    planner.remember_plan(&Plan::create_random(&model, 1), record);
    let is_remembered = |planner: &Planner, request| {
        (planner.propose_plan(&request, &Arc::default()))
            .is_some_and(|it| it.remembered_micros == 7)
    };
    let (planner, _) = create_planner(&text, Some(directory.path()));
    let large_request = PlanRequest {
        key_thread_count: Some(256),
        ..create_request(0.0)
    };
    assert!(
        !is_remembered(&planner, large_request) && !is_remembered(&planner, create_request(1e30))
    );
    assert!(
        is_remembered(&planner, create_request(1e9))
            && !is_remembered(&planner, create_request(1e9))
    );
}

#[test]
fn the_probe_of_a_small_model_finds_all_states() {
    let (planner, _) = create_planner(&create_backup_model(""), None);
    let proposal = planner
        .propose_plan(&create_request(0.0), &Arc::default())
        .unwrap();
    assert_eq!(proposal.total_state_count, Some(21_u128.pow(12)));
}

#[test]
fn a_remembered_plan_outlasts_an_edit_and_a_damaged_file() {
    let directory = tempfile::tempdir().unwrap();
    let text = "var a, b, c, d: 0 .. 9; EXTRA startstate begin a := 0; b := 0; c := 0; d := 0; end;
                rule a < 9 ==> begin a := a + 1; end; rule begin b := a; end;
                rule begin c := b; end; rule begin d := c; end;";
    let list_fields = |plan: &Plan| {
        let bytes = postcard::to_stdvec(plan).unwrap();
        postcard::from_bytes::<(Vec<Vec<u32>>, usize)>(&bytes)
            .unwrap()
            .0
            .concat()
    };
    std::fs::write(directory.path().join("damaged.plan"), [0xff; 9]).unwrap();
    for seed in 0..4 {
        let (planner, model) = create_planner(&text.replace("EXTRA", ""), Some(directory.path()));
        let remembered = Plan::create_random(&model, seed);
        planner.remember_plan(&remembered, PlanRecord::default());

        let (planner, model) = create_planner(
            &text.replace("EXTRA", "e: boolean;"),
            Some(directory.path()),
        );
        let proposal = planner.propose_plan(&create_request(0.0), &Arc::default());
        let plan = proposal.unwrap().plan;
        assert!(plan.is_valid(&model));
        let mut fields = list_fields(&plan);
        fields.retain(|&field| field != 4);
        assert_eq!(fields, list_fields(&remembered));
    }
}

#[test]
fn a_node_larger_than_a_chunk_survives_collection_and_encoding() {
    let (native, model) = compile_text(
        "var flag: boolean; count: 0 .. 99999; startstate begin flag := false; count := 0; end;
         rule count < 99999 ==> begin count := count + 1; end; rule begin flag := !flag; end;",
    );
    let plan = postcard::to_stdvec(&(vec![vec![0_u32], vec![1]], 0_usize, false)).unwrap();
    let space = Arc::new(SetSpace::new(
        model,
        &postcard::from_bytes(&plan).unwrap(),
        1 << 30,
        CancellationToken::default(),
        1,
    ));
    let (context, mut state) = (&mut space.create_context(), [0]);
    native.run_start_state(0, &mut state, &mut []);
    let start = context.create_singleton(&state).unwrap();
    let closed = context.close_set(&[0], start).unwrap();
    space.collect_garbage([closed].into_iter());
    let start = context.create_singleton(&state).unwrap();
    assert_eq!(context.close_set(&[0], start), Ok(closed));
    assert_eq!(context.count_states(closed), Ok(200_000));

    let mut bytes = Vec::new();
    SetEncoder::default()
        .encode_set(context, closed, &mut bytes)
        .unwrap();
    assert_eq!(
        SetDecoder::default().decode_set(context, &mut &bytes[..]),
        Ok(closed)
    );
    // The last byte is the position of the root, and the node before the root is in another layer.
    *bytes.last_mut().unwrap() -= 1;
    assert_eq!(
        SetDecoder::default().decode_set(context, &mut &bytes[..]),
        Err(SetError::Malformed)
    );
}

#[test]
fn a_tuning_samples_an_earlier_closure_if_the_last_is_too_large() {
    let (_, model) = compile_text(
        "var count: 0 .. 9999; flag: boolean; startstate begin count := 0; flag := false; end;
         rule count < 9999 ==> begin count := count + 1; end; rule begin flag := true; end;",
    );
    let plan = postcard::to_stdvec(&(vec![vec![0_u32, 1]], 0_usize, false)).unwrap();
    let plan: Plan = postcard::from_bytes(&plan).unwrap();
    let space = Arc::new(SetSpace::new(
        model,
        &plan,
        1 << 30,
        CancellationToken::default(),
        1,
    ));
    let context = &mut space.create_context();
    let counts = [9990, 1].map(|code| {
        let start = context.create_singleton(&[code]).unwrap();
        let closed = context.close_set(&[0], start).unwrap();
        context.count_states(closed).unwrap()
    });
    assert!(counts[0] < 40 && counts[1] > 9000, "{counts:?}");
    let samples = [0.001, 1.0].map(|it| format!("{:?}", ClosureSample::new(context, &plan, it, 0)));
    assert_eq!(
        samples,
        counts.map(|it| format!("Some(a sample of {it} edges)"))
    );
}
