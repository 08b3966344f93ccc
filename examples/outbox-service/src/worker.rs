//! A worker process. Each transaction logs the rule of `service.m` that it implements.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use postgres::{Client, NoTls, Transaction};
use serde_json::{Value, json};

use crate::database::{commit_step, query_integer};

const LEASE_DURATION: &str = "200 milliseconds";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Stands for the application's work between a read and its commit.
const COMPUTATION_TIME: Duration = Duration::from_millis(15);

/// The worker while it believes that it holds the lease.
struct Holder {
    worker_id: u32,
    /// The epoch in which it acquired the lease.
    token: i32,
}

#[derive(PartialEq)]
enum Lease {
    Held,
    Lost,
}

pub fn run_worker(connection_string: &str, worker_id: u32) -> Result<()> {
    let client = &mut Client::connect(connection_string, NoTls)?;
    // A process that is paused within a transaction must not keep its locks.
    client.batch_execute("SET idle_in_transaction_session_timeout = '1s'")?;
    loop {
        if let Some(holder) = acquire_lease(client, worker_id)? {
            while holder.renew_lease(client)? == Lease::Held
                && holder.apply_deposit(client)? == Lease::Held
            {
                holder.relay_row(client)?;
            }
        }
        sleep(POLL_INTERVAL);
    }
}

fn acquire_lease(client: &mut Client, worker_id: u32) -> Result<Option<Holder>> {
    let mut transaction = client.transaction()?;
    let update = format!(
        "UPDATE lease SET epoch = epoch + 1, holder = {worker_id}, expires_at = now() + '{LEASE_DURATION}'
         WHERE expires_at < now() RETURNING epoch"
    );
    let Some(token) = query_integer(&mut transaction, &update)? else {
        return Ok(None);
    };
    let holder = Holder { worker_id, token };
    let line = holder.create_line("worker acquires lease", json!({"epoch": token}));
    commit_step(transaction, &line)?;
    Ok(Some(holder))
}

impl Holder {
    /// `state` holds values that the database returned, under the names of the model. The model
    /// has no use for `token`, and `validate` ignores such keys.
    fn create_line(&self, rule: &str, state: Value) -> Value {
        json!({"rule": rule, "parameters": {"w": self.worker_id}, "state": state, "token": self.token})
    }

    fn give_up_lease(&self, transaction: Transaction) -> Result<Lease> {
        commit_step(
            transaction,
            &self.create_line("worker is fenced", json!({})),
        )?;
        Ok(Lease::Lost)
    }

    /// A renewal changes nothing that the model has, so it is not logged.
    fn renew_lease(&self, client: &mut Client) -> Result<Lease> {
        let update =
            format!("UPDATE lease SET expires_at = now() + '{LEASE_DURATION}' WHERE epoch = $1");
        match client.execute(&update, &[&self.token])? {
            0 => self.give_up_lease(client.transaction()?),
            _ => Ok(Lease::Held),
        }
    }

    fn apply_deposit(&self, client: &mut Client) -> Result<Lease> {
        let mut transaction = client.transaction()?;
        let snapshot = query_integer(&mut transaction, "SELECT balance FROM account FOR SHARE")?
            .context("the account has no row")?;
        let oldest = "SELECT id FROM deposits WHERE NOT is_applied ORDER BY id LIMIT 1";
        let Some(deposit) = query_integer(&mut transaction, oldest)? else {
            transaction.rollback()?;
            sleep(POLL_INTERVAL);
            return Ok(Lease::Held);
        };
        let mut line = self.create_line("worker reads balance", json!({"balance": snapshot}));
        line["parameters"]["d"] = deposit.into();
        commit_step(transaction, &line)?;
        sleep(COMPUTATION_TIME);
        self.commit_deposit(client, deposit, snapshot + 1)
    }

    fn commit_deposit(&self, client: &mut Client, deposit: i32, balance: i32) -> Result<Lease> {
        let mut transaction = client.transaction()?;
        // The lock keeps the epoch as it is until the commit.
        let epoch = query_integer(&mut transaction, "SELECT epoch FROM lease FOR SHARE")?;
        if epoch != Some(self.token) && !cfg!(feature = "skip-fencing") {
            return self.give_up_lease(transaction);
        }
        transaction.execute("UPDATE account SET balance = $1", &[&balance])?;
        transaction.execute(
            "UPDATE deposits SET is_applied = true WHERE id = $1",
            &[&deposit],
        )?;
        transaction.execute(
            "INSERT INTO outbox VALUES ($1) ON CONFLICT DO NOTHING",
            &[&deposit],
        )?;
        commit_step(
            transaction,
            &self.create_line("worker commits", json!({"balance": balance})),
        )?;
        Ok(Lease::Held)
    }

    /// Delivers the oldest row of the outbox and then deletes it. The table `deliveries` stands for
    /// the receiver, so it is written in a transaction of its own.
    fn relay_row(&self, client: &mut Client) -> Result<()> {
        let mut transaction = client.transaction()?;
        let oldest = "SELECT deposit FROM outbox ORDER BY deposit LIMIT 1 FOR SHARE";
        let Some(deposit) = query_integer(&mut transaction, oldest)? else {
            return Ok(());
        };
        let mut line = self.create_line("worker loads row", json!({}));
        line["parameters"]["d"] = deposit.into();
        commit_step(transaction, &line)?;

        let mut transaction = client.transaction()?;
        transaction.execute(
            "INSERT INTO deliveries VALUES ($1) ON CONFLICT DO NOTHING",
            &[&deposit],
        )?;
        let state = json!({format!("delivered[{deposit}]"): true});
        commit_step(
            transaction,
            &self.create_line("receiver handles delivery", state),
        )?;

        let mut transaction = client.transaction()?;
        transaction.execute("DELETE FROM outbox WHERE deposit = $1", &[&deposit])?;
        let state = json!({format!("outbox[{deposit}]"): false});
        commit_step(transaction, &self.create_line("worker deletes row", state))
    }
}
