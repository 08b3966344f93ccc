//! The tables, and the log that `fleetcheck validate` reads.

use anyhow::Result;
use postgres::{Client, GenericClient, Transaction};
use serde_json::{Value, json};

pub const SCHEMA: &str = "
    CREATE TABLE lease (epoch integer, holder integer, expires_at timestamptz);
    CREATE TABLE account (balance integer);
    CREATE TABLE deposits (id integer PRIMARY KEY, is_applied boolean DEFAULT false);
    CREATE TABLE outbox (deposit integer PRIMARY KEY);
    CREATE TABLE deliveries (deposit integer PRIMARY KEY);
    CREATE TABLE events (sequence bigserial PRIMARY KEY, line jsonb);";

pub const INITIAL_ROWS: &str = "
    DELETE FROM lease; DELETE FROM account; DELETE FROM deposits; DELETE FROM outbox; DELETE FROM deliveries;
    INSERT INTO lease VALUES (0, NULL, '-infinity');
    INSERT INTO account VALUES (0);";

/// Commits `transaction` together with its line of the log, so a crash loses both or neither. The
/// line gets its sequence number while the transaction holds all of its row locks, so conflicting
/// transactions are logged in the order in which they took effect.
pub fn commit_step(mut transaction: Transaction, line: &Value) -> Result<()> {
    let insert = "INSERT INTO events (line) VALUES ($1::text::jsonb)";
    transaction.execute(insert, &[&line.to_string()])?;
    Ok(transaction.commit()?)
}

/// Returns `false` if `deposit` was queued before.
pub fn queue_deposit(client: &mut Client, deposit: i32) -> Result<bool> {
    let mut transaction = client.transaction()?;
    if transaction.execute(
        "INSERT INTO deposits VALUES ($1) ON CONFLICT DO NOTHING",
        &[&deposit],
    )? == 0
    {
        return Ok(false);
    }
    let line = json!({"rule": "client queues deposit", "parameters": {"d": deposit}});
    commit_step(transaction, &line).map(|()| true)
}

/// Returns the integer in the first column of the first row, if `query` returns a row.
pub fn query_integer(client: &mut impl GenericClient, query: &str) -> Result<Option<i32>> {
    Ok(client.query_opt(query, &[])?.map(|row| row.get(0)))
}
