//! The planner's decisions and its memory, and sets that random models are too small to have.

use std::sync::Arc;

use fleetcheck_codegen::compile_program;
use fleetcheck_model::Model;
use fleetcheck_murphi::{LowerOptions, lower_model, parse_model};
use fleetcheck_sets::{
    Observation, Plan, Planner, PlannerOptions, SetDecoder, SetEncoder, SetError, SetSpace,
    SymbolicModel,
};

fn compile_text(text: &str) -> (Arc<dyn Model>, Arc<SymbolicModel>) {
    let typed = parse_model("model.m", text, &[]).unwrap();
    let native =
        compile_program(lower_model(&typed, &LowerOptions::default()).unwrap(), 1).unwrap();
    let symbolic = SymbolicModel::new(native.get_program(), None, &false.into()).unwrap();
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
        memory_limit: 1 << 30,
        cluster_thread_count: 1,
        plan_directory: plan_directory.map(Into::into),
        ..PlannerOptions::default()
    };
    (
        Planner::new(native, Arc::clone(&symbolic), options),
        symbolic,
    )
}

fn observe_search(plan: Option<Plan>, state_count: u128) -> Observation {
    Observation {
        plan,
        state_count,
        seconds: 0.02,
        is_growing: true,
    }
}

#[test]
fn a_plan_is_proposed_only_if_it_beats_the_flat_search() {
    let stop = Arc::default();
    let (mut planner, model) = create_planner(&create_backup_model(""), None);
    let plan = planner
        .propose_plan(observe_search(None, 10), 2, &stop)
        .unwrap()
        .plan;
    assert!(plan.as_ref().unwrap().is_valid(&model));
    // The trials outweigh a slow start, unless the flat search was far faster than they are.
    let proposal = planner.propose_plan(observe_search(plan.clone(), 1), 2, &stop);
    assert!(proposal.is_none_or(|proposal| proposal.plan.is_some()));

    let (mut planner, _) = create_planner(&create_backup_model(""), None);
    assert!(
        planner
            .propose_plan(observe_search(None, 1 << 120), 2, &stop)
            .is_none()
    );
    let reversal = planner.propose_plan(observe_search(plan, 1), 2, &stop);
    assert_eq!(reversal.unwrap().plan, None);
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
        planner.remember_plan(&remembered);

        let (mut planner, model) = create_planner(
            &text.replace("EXTRA", "e: boolean;"),
            Some(directory.path()),
        );
        let proposal = planner.propose_plan(observe_search(None, 0), 1, &Arc::default());
        let plan = proposal.unwrap().plan.unwrap();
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
    let plan = postcard::to_stdvec(&(vec![vec![0_u32], vec![1]], 0_usize)).unwrap();
    let space = Arc::new(SetSpace::new(
        model,
        &postcard::from_bytes(&plan).unwrap(),
        1 << 30,
        Arc::default(),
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
