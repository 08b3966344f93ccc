//! A worker. Each method is one transaction, which logs the rule of `service.m` that it implements,
//! and returns whether it has taken that step.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use postgres::{Client, NoTls, Transaction};
use serde_json::{Value, json};

use crate::database::{commit_step, query_integer};
use crate::defect::Defect;

const LEASE_DURATION: &str = "200 milliseconds";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Stands for the application's work between a read and its commit.
const COMPUTATION_TIME: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Standby,
    Idle,
    Computing { deposit: i32, snapshot: i32 },
    Sending { deposit: i32 },
    Acknowledged { deposit: i32 },
}

pub struct Worker {
    id: i32,
    /// The epoch in which it last acquired the lease.
    token: i32,
    pub phase: Phase,
}

pub fn run_worker(connection_string: &str, worker_id: i32) -> Result<()> {
    let client = &mut Client::connect(connection_string, NoTls)?;
    // A process that is paused within a transaction must not keep its locks.
    client.batch_execute("SET idle_in_transaction_session_timeout = '1s'")?;
    let mut worker = Worker::new(worker_id);
    loop {
        worker.acquire_lease(client)?;
        if !worker.resign_unless_renewed(client)? && worker.phase == Phase::Idle {
            let oldest = "SELECT id FROM deposits WHERE NOT is_applied ORDER BY id LIMIT 1";
            if let Some(deposit) = query_integer(client, oldest)?
                && worker.read_balance(client, deposit)?
            {
                sleep(COMPUTATION_TIME);
                if !worker.commit_deposit(client)? {
                    continue;
                }
            }
            let oldest = "SELECT deposit FROM outbox ORDER BY deposit LIMIT 1";
            if let Some(deposit) = query_integer(client, oldest)?
                && worker.load_row(client, deposit)?
            {
                worker.deliver_row(client)?;
                worker.delete_row(client)?;
                continue;
            }
        }
        sleep(POLL_INTERVAL);
    }
}

impl Worker {
    pub fn new(id: i32) -> Self {
        Self {
            id,
            token: 0,
            phase: Phase::Standby,
        }
    }

    /// Commits `transaction` with `line`, and enters `phase`. The `state` of a line holds values that the database
    /// returned, under the names of the model. The model has no use for `token`, and `validate` ignores such keys.
    fn finish_step(
        &mut self,
        transaction: Transaction,
        mut line: Value,
        phase: Phase,
    ) -> Result<bool> {
        (line["parameters"]["w"], line["token"]) = (self.id.into(), self.token.into());
        commit_step(transaction, &line)?;
        self.phase = phase;
        Ok(true)
    }

    pub fn acquire_lease(&mut self, client: &mut Client) -> Result<bool> {
        if self.phase != Phase::Standby {
            return Ok(false);
        }
        let (mut transaction, id) = (client.transaction()?, self.id);
        let increment = match Defect::ReusedEpoch.is_planted() {
            true => format!("(holder IS DISTINCT FROM {id})::integer"),
            false => "1".to_owned(),
        };
        let update = format!(
            "UPDATE lease SET epoch = epoch + {increment}, holder = {id}, expires_at = now() + '{LEASE_DURATION}'
             WHERE expires_at < now() RETURNING epoch"
        );
        let Some(token) = query_integer(&mut transaction, &update)? else {
            return Ok(false);
        };
        self.token = token;
        let line = json!({"rule": "worker acquires lease", "state": {"epoch": token}});
        self.finish_step(transaction, line, Phase::Idle)
    }

    /// A renewal changes nothing that the model has, so only its failure is a step.
    pub fn resign_unless_renewed(&mut self, client: &mut Client) -> Result<bool> {
        let update = format!(
            "UPDATE lease SET expires_at = now() + '{LEASE_DURATION}' WHERE epoch = $1 OR $2"
        );
        if !matches!(self.phase, Phase::Idle | Phase::Computing { .. })
            || client.execute(
                &update,
                &[&self.token, &Defect::UnfencedRenewal.is_planted()],
            )? > 0
        {
            return Ok(false);
        }
        self.finish_step(
            client.transaction()?,
            json!({"rule": "worker is fenced"}),
            Phase::Standby,
        )
    }

    pub fn read_balance(&mut self, client: &mut Client, deposit: i32) -> Result<bool> {
        let mut transaction = client.transaction()?;
        let snapshot = query_integer(&mut transaction, "SELECT balance FROM account FOR SHARE")?
            .context("the account has no row")?;
        let select = "SELECT FROM deposits WHERE id = $1 AND (NOT is_applied OR $2)";
        if self.phase != Phase::Idle
            || transaction.execute(select, &[&deposit, &Defect::ReappliedDeposit.is_planted()])?
                == 0
        {
            return Ok(false);
        }
        let line = json!({"rule": "worker reads balance", "parameters": {"d": deposit}, "state": {"balance": snapshot}});
        self.finish_step(transaction, line, Phase::Computing { deposit, snapshot })
    }

    pub fn commit_deposit(&mut self, client: &mut Client) -> Result<bool> {
        let Phase::Computing { deposit, snapshot } = self.phase else {
            return Ok(false);
        };
        let (mut transaction, balance) = (client.transaction()?, snapshot + 1);
        // The lock keeps the epoch as it is until the commit.
        let epoch = query_integer(&mut transaction, "SELECT epoch FROM lease FOR SHARE")?;
        let is_current = epoch == Some(self.token)
            || Defect::MissingFence.is_planted()
            || Defect::LaxFence.is_planted() && epoch == Some(self.token + 1);
        if !is_current {
            return Ok(false);
        }
        transaction.execute("UPDATE account SET balance = $1", &[&balance])?;
        transaction.execute(
            "UPDATE deposits SET is_applied = true WHERE id = $1",
            &[&deposit],
        )?;
        let insert = "INSERT INTO outbox SELECT $1 WHERE NOT ($2 AND EXISTS (SELECT FROM outbox)) ON CONFLICT DO NOTHING";
        transaction.execute(insert, &[&deposit, &Defect::MissingRow.is_planted()])?;
        let line = json!({"rule": "worker commits", "state": {"balance": balance}});
        self.finish_step(transaction, line, Phase::Idle)
    }

    pub fn load_row(&mut self, client: &mut Client, deposit: i32) -> Result<bool> {
        let mut transaction = client.transaction()?;
        let load = match Defect::EarlyDeletion.is_planted() {
            true => "DELETE FROM outbox WHERE deposit = $1",
            false => "SELECT FROM outbox WHERE deposit = $1 FOR SHARE",
        };
        if self.phase != Phase::Idle || transaction.execute(load, &[&deposit])? == 0 {
            return Ok(false);
        }
        let line = json!({"rule": "worker loads row", "parameters": {"d": deposit}});
        self.finish_step(transaction, line, Phase::Sending { deposit })
    }

    /// The table `deliveries` stands for the receiver, so it is written in a transaction of its own.
    pub fn deliver_row(&mut self, client: &mut Client) -> Result<bool> {
        let Phase::Sending { deposit } = self.phase else {
            return Ok(false);
        };
        let mut transaction = client.transaction()?;
        transaction.execute(
            "INSERT INTO deliveries VALUES ($1) ON CONFLICT DO NOTHING",
            &[&deposit],
        )?;
        let line = json!({"rule": "receiver handles delivery", "state": {format!("delivered[{deposit}]"): true}});
        self.finish_step(transaction, line, Phase::Acknowledged { deposit })
    }

    pub fn delete_row(&mut self, client: &mut Client) -> Result<bool> {
        let Phase::Acknowledged { deposit } = self.phase else {
            return Ok(false);
        };
        let mut transaction = client.transaction()?;
        let delete = "DELETE FROM outbox WHERE deposit = $1 OR $2 AND deposit < $1";
        transaction.execute(delete, &[&deposit, &Defect::RangeDeletion.is_planted()])?;
        let line =
            json!({"rule": "worker deletes row", "state": {format!("outbox[{deposit}]"): false}});
        self.finish_step(transaction, line, Phase::Idle)
    }
}
