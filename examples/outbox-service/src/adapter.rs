//! Lets `fleetcheck test` take the steps of the workers, one at a time, and reports the tables.

use anyhow::{Context, Result, bail};
use postgres::{Client, NoTls};
use serde_json::{Value, json};

use crate::database::{INITIAL_ROWS, SCHEMA, queue_deposit};
use crate::worker::{Phase, Worker};

/// The variables of `service.m` that the database holds, for `$1` deposits.
const SELECT_STATE: &str = "
    SELECT json_build_object(
        'epoch', (SELECT epoch FROM lease),
        'balance', (SELECT balance FROM account),
        'deposits', json_agg(coalesce(
            (SELECT CASE WHEN is_applied THEN 'Applied' ELSE 'Queued' END FROM deposits WHERE id = d), 'Unsubmitted') ORDER BY d),
        'outbox', json_agg(d IN (SELECT deposit FROM outbox) ORDER BY d),
        'delivered', json_agg(d IN (SELECT deposit FROM deliveries) ORDER BY d)
    )::text FROM generate_series(0, $1 - 1) AS d";

pub fn run_adapter(connection_string: &str) -> Result<()> {
    let client = &mut Client::connect(connection_string, NoTls)?;
    // The tables are temporary, so a test changes nothing that lasts.
    client.batch_execute(&SCHEMA.replace("CREATE TABLE", "CREATE TEMPORARY TABLE"))?;
    let select_state = client.prepare(SELECT_STATE)?;
    let (mut workers, mut deposit_count) = (Vec::new(), 0);
    for line in std::io::stdin().lines() {
        let request: Value = serde_json::from_str(&line?)?;
        let is_taken = match request.get("start") {
            Some(start) => {
                client.batch_execute(INITIAL_ROWS)?;
                workers = (0..get_integer(&start["constants"], "WORKER_COUNT")?)
                    .map(Worker::new)
                    .collect();
                deposit_count = get_integer(&start["constants"], "DEPOSIT_COUNT")?;
                true
            }
            None => run_step(client, &mut workers, &request)?,
        };
        let state: Value =
            serde_json::from_str(client.query_one(&select_state, &[&deposit_count])?.get(0))?;
        println!("{}", json!({"refused": !is_taken, "state": state}));
    }
    Ok(())
}

fn get_integer(object: &Value, name: &str) -> Result<i32> {
    Ok(object[name]
        .as_i64()
        .with_context(|| format!("{object} has no integer {name}"))?
        .try_into()?)
}

/// Returns whether the service has taken the step.
fn run_step(client: &mut Client, workers: &mut [Worker], request: &Value) -> Result<bool> {
    let (rule, parameters) = (
        request["rule"].as_str().unwrap_or_default(),
        &request["parameters"],
    );
    if rule == "client queues deposit" {
        return queue_deposit(client, get_integer(parameters, "d")?);
    }
    let id = get_integer(parameters, "w")?;
    let worker = &mut workers[id as usize];
    match rule {
        "worker acquires lease" => {
            // The model has no clock, so a lease may expire at any time.
            client.batch_execute("UPDATE lease SET expires_at = '-infinity'")?;
            worker.acquire_lease(client)
        }
        "worker is fenced" => worker.resign_unless_renewed(client),
        "worker reads balance" => worker.read_balance(client, get_integer(parameters, "d")?),
        "worker commits" => worker.commit_deposit(client),
        "worker loads row" => worker.load_row(client, get_integer(parameters, "d")?),
        "receiver handles delivery" => worker.deliver_row(client),
        "worker deletes row" => worker.delete_row(client),
        "worker crashes" => Ok(std::mem::replace(worker, Worker::new(id)).phase != Phase::Standby),
        _ => bail!("the adapter has no rule {rule:?}"),
    }
}
