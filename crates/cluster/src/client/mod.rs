//! A blocking client of a cluster. It finds the leader, and retries across leader changes.

mod backup;
mod session;
mod transfer;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::time::sleep;

use self::session::Session;
use crate::api::{ClusterStatus, MAX_REQUEST_MIB, Request, Response, RunStatus};
use crate::config::ClusterConfig;
use crate::log::{RunHandle, RunSummary, Selection, Submission};
use crate::net::{Principal, TokenId};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_REQUEST_TIME: Duration = Duration::from_millis(800);
const INTERRUPT_INTERVAL: Duration = Duration::from_millis(50);
/// The handles that fit one request, at 32 bytes each.
const MAX_DELETION_COUNT: usize = (MAX_REQUEST_MIB << 20) / 32;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The request may still take effect.
    #[error("no leader with a quorum answered within {timeout:?}; {detail}")]
    Unavailable { timeout: Duration, detail: String },
    /// The request is invalid, and had no effect.
    #[error("{0}")]
    Refused(String),
    /// The request had no effect, and may succeed later.
    #[error("{0}")]
    Overloaded(String),
    #[error(
        "the leader's log has no run {0}; if a backup or an old disk holds it, `fleetcheck cluster \
         restore` adds it"
    )]
    LostRun(RunHandle),
}

/// A runtime whose drop does not wait for blocking tasks, such as the name lookup of a node that is down.
struct ClientRuntime(Option<Runtime>);

impl Deref for ClientRuntime {
    type Target = Runtime;

    fn deref(&self) -> &Runtime {
        self.0.as_ref().expect("only the drop takes the runtime")
    }
}

impl Drop for ClientRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

pub struct Client {
    runtime: ClientRuntime,
    session: Session,
    timeout: Duration,
    is_interrupted: Box<dyn Fn() -> bool + Send>,
}

impl Client {
    /// Loads the client credential. The first request connects.
    pub fn new(config: &ClusterConfig) -> anyhow::Result<Self> {
        Self::with_principal(config, Principal::Client)
    }

    /// Loads the credential of `principal`, for a machine that has only the node credential.
    pub fn with_principal(config: &ClusterConfig, principal: Principal) -> anyhow::Result<Self> {
        let network = config.create_network(principal)?;
        let runtime = (tokio::runtime::Builder::new_current_thread().enable_all()).build()?;
        Ok(Self {
            runtime: ClientRuntime(Some(runtime)),
            session: Session::new(config, network),
            timeout: DEFAULT_TIMEOUT,
            is_interrupted: Box::new(|| false),
        })
    }

    /// Sets the time after which a request fails with [`ClientError::Unavailable`], unless it is being transferred.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Makes a request fail as after its timeout once `is_interrupted` holds. Each request still has
    /// `MIN_REQUEST_TIME`, in which a healthy cluster answers it.
    pub fn set_interrupt(&mut self, is_interrupted: impl Fn() -> bool + Send + 'static) {
        self.is_interrupted = Box::new(is_interrupted);
    }

    /// Whether a request that failed with [`ClientError::Unavailable`] had been sent to a leader.
    pub fn has_unanswered_request(&self) -> bool {
        self.session.has_unanswered_request
    }

    /// Asks every node directly, which needs no leader, and lists those that do not answer.
    pub fn list_silent_addresses(&self) -> Vec<String> {
        (self.runtime).block_on(self.session.list_silent_addresses(self.timeout))
    }

    /// Creates a run, or returns the run that already has the key of `submission`.
    pub fn submit_run(&mut self, submission: &Submission) -> Result<RunHandle, ClientError> {
        let request = Request::Submit(Arc::new(submission.clone()));
        if !postcard::to_stdvec(&request).is_ok_and(|bytes| bytes.len() <= MAX_REQUEST_MIB << 20) {
            let message = format!("the submission exceeds the limit of {MAX_REQUEST_MIB} MiB");
            return Err(ClientError::Refused(message));
        }
        self.call(request, |response| match response {
            Response::Submitted(handle) => Some(handle),
            _ => None,
        })
    }

    /// Returns a run of the request `spec` that the cluster's build has decided, or that has not ended.
    pub fn find_reusable_run(
        &mut self,
        spec: &fleetcheck_job::RunSpec,
    ) -> Result<Option<RunHandle>, ClientError> {
        self.call(
            Request::FindReusableRun(spec.compute_request_hash()),
            |response| match response {
                Response::ReusableRun(handle) => Some(handle),
                _ => None,
            },
        )
    }

    pub fn set_paused(&mut self, is_paused: bool) -> Result<(), ClientError> {
        self.call(Request::SetPaused(is_paused), |response| {
            matches!(response, Response::PauseSet).then_some(())
        })
    }

    /// Returns the run as soon as it has ended, or else after `wait`.
    pub fn wait_for_run(
        &mut self,
        run: RunHandle,
        wait: Duration,
    ) -> Result<RunStatus, ClientError> {
        self.call(Request::GetRun { run, wait }, extract_run)
    }

    /// Ends the run unless it has ended already, and returns it.
    pub fn cancel_run(&mut self, run: RunHandle) -> Result<RunStatus, ClientError> {
        // A delayed request must not cancel a later run that gets this id or this alias.
        let run = self.wait_for_run(run, Duration::ZERO)?.run.get_handle();
        self.call(Request::Cancel(run), extract_run)
    }

    /// Returns the last `max_count` runs, newest first.
    pub fn list_runs(&mut self, max_count: usize) -> Result<Vec<RunSummary>, ClientError> {
        self.call(Request::ListRuns { max_count }, |response| match response {
            Response::Runs(runs) => Some(runs),
            _ => None,
        })
    }

    /// Deletes the runs of `selection`, and returns their handles.
    pub fn delete_runs(&mut self, selection: Selection) -> Result<Vec<RunHandle>, ClientError> {
        let handles = self.call(Request::SelectRuns(selection), |response| match response {
            Response::Selected(handles) => Some(handles),
            _ => None,
        })?;
        for batch in handles.chunks(MAX_DELETION_COUNT) {
            self.call(Request::DeleteRuns(batch.to_vec()), |response| {
                matches!(response, Response::Deleted).then_some(())
            })?;
        }
        Ok(handles)
    }

    pub fn get_status(&mut self) -> Result<ClusterStatus, ClientError> {
        self.call(Request::GetStatus, |response| match response {
            Response::Status(status) => Some(*status),
            _ => None,
        })
    }

    /// Makes every member and worker refuse the token `id`, for good.
    pub fn revoke_token(&mut self, id: TokenId) -> Result<(), ClientError> {
        self.call(Request::RevokeToken(id), |response| {
            matches!(response, Response::TokenRevoked).then_some(())
        })
    }

    fn call<T>(
        &mut self,
        request: Request,
        extract: fn(Response) -> Option<T>,
    ) -> Result<T, ClientError> {
        let wait = match request {
            Request::GetRun { wait, .. } => wait,
            _ => Duration::ZERO,
        };
        let session = &mut self.session;
        session.detail = None;
        let wait_for_interrupt = async {
            sleep(MIN_REQUEST_TIME).await;
            while !(self.is_interrupted)() {
                sleep(INTERRUPT_INTERVAL).await;
            }
        };
        let call = async {
            let transfers = session.transfers.clone();
            let call = transfers.run_with_timeout(
                wait.saturating_add(self.timeout),
                session.call(&request, wait, extract),
            );
            tokio::select! {
                result = call => result,
                () = wait_for_interrupt => None,
            }
        };
        self.runtime.block_on(call).unwrap_or_else(|| {
            let detail = self.session.detail.take();
            Err(ClientError::Unavailable {
                timeout: self.timeout,
                detail: detail.unwrap_or_else(|| "no node answered".to_owned()),
            })
        })
    }
}

fn extract_run(response: Response) -> Option<RunStatus> {
    match response {
        Response::Run(status) => Some(*status),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{NodeConfig, Role};

    /// The blocking task stands for a name lookup that gets no answer.
    #[test]
    fn a_client_is_dropped_without_waiting_for_a_blocking_task() {
        let directory = tempfile::tempdir().unwrap();
        let node = NodeConfig {
            role: Role::Coordinator,
            address: "127.0.0.1:1".to_owned(),
        };
        let config = ClusterConfig::create(directory.path(), vec![node], false);
        let client = Client::new(&config.unwrap()).unwrap();
        let (sender, receiver) = std::sync::mpsc::sync_channel(0);
        client.runtime.spawn_blocking(move || {
            while receiver.recv_timeout(Duration::from_secs(30)).is_ok() {}
        });
        sender.send(()).unwrap();
        drop(client);
        assert!(sender.send(()).is_ok(), "the client waited for the task");
    }
}
