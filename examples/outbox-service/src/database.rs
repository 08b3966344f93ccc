//! The tables, and the log that `fleetcheck validate` reads.

use anyhow::Result;
use postgres::{GenericClient, Transaction};
use serde_json::Value;

pub const SCHEMA: &str = "
    CREATE TABLE lease (epoch integer, holder integer, expires_at timestamptz);
    CREATE TABLE account (balance integer);
    CREATE TABLE deposits (id integer PRIMARY KEY, is_applied boolean DEFAULT false);
    CREATE TABLE outbox (deposit integer PRIMARY KEY);
    CREATE TABLE deliveries (deposit integer PRIMARY KEY);
    CREATE TABLE events (sequence bigserial PRIMARY KEY, line jsonb);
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

/// Returns the integer in the first column of the first row, if `query` returns a row.
pub fn query_integer(client: &mut impl GenericClient, query: &str) -> Result<Option<i32>> {
    Ok(client.query_opt(query, &[])?.map(|row| row.get(0)))
}
