//! The process that drives the user's implementation, one JSON line at a time.

use std::ffi::OsString;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fleetcheck_job::CancellationToken;

use crate::exit::CommandError;

const MAX_REPLY_BYTES: u64 = 16 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// After its input has ended, an adapter has this long to clean up.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Adapter {
    child: Child,
    /// A thread writes them, since a write blocks if the adapter does not read.
    requests: Option<Sender<String>>,
    replies: Receiver<String>,
    timeout: Duration,
    stop: CancellationToken,
}

impl Adapter {
    pub fn start(command: &[OsString], timeout: Duration, stop: CancellationToken) -> Result<Self> {
        let create_error =
            || CommandError::Invalid(format!("cannot start the adapter {}", command[0].display()));
        let mut child = (Command::new(&command[0]).args(&command[1..]))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(create_error)?;
        let (mut input, output) = child
            .stdin
            .take()
            .zip(child.stdout.take())
            .with_context(create_error)?;
        let (requests, request_receiver) = mpsc::channel::<String>();
        std::thread::spawn(move || {
            request_receiver
                .iter()
                .try_for_each(|it| input.write_all(it.as_bytes()))
        });
        let (reply_sender, replies) = mpsc::sync_channel(1);
        std::thread::spawn(move || {
            let (mut output, mut line) = (BufReader::new(output), Vec::new());
            while output
                .by_ref()
                .take(MAX_REPLY_BYTES)
                .read_until(b'\n', &mut line)
                .is_ok_and(|count| count > 0)
                && reply_sender
                    .send(String::from_utf8_lossy(&line).into_owned())
                    .is_ok()
            {
                line.clear();
            }
        });
        Ok(Self {
            child,
            requests: Some(requests),
            replies,
            timeout,
            stop,
        })
    }

    pub fn exchange_lines(&mut self, request: &serde_json::Value) -> Result<String, String> {
        if let Ok(line) = self.replies.try_recv() {
            return Err(format!(
                "the adapter has printed a line that answers no request; write other output to stderr. The line is {:.300}",
                line.trim_end()
            ));
        }
        self.requests
            .iter()
            .for_each(|it| _ = it.send(format!("{request}\n")));
        let start_time = Instant::now();
        loop {
            match self.replies.recv_timeout(POLL_INTERVAL) {
                Ok(line) => return Ok(line),
                _ if self.stop.is_cancelled() => return Err("interrupted".to_owned()),
                Err(RecvTimeoutError::Timeout) if start_time.elapsed() < self.timeout => {}
                Err(RecvTimeoutError::Timeout) => {
                    let timeout = humantime::format_duration(self.timeout);
                    return Err(format!(
                        "the adapter has not answered {request} within {timeout}; flush each reply, or raise --step-timeout"
                    ));
                }
                Err(RecvTimeoutError::Disconnected) => {
                    let ending = self
                        .wait_for_exit()
                        .map_or("closed its output".to_owned(), |it| {
                            format!("ended with {it}")
                        });
                    return Err(format!(
                        "the adapter has {ending} instead of answering {request}"
                    ));
                }
            }
        }
    }

    fn wait_for_exit(&mut self) -> Option<std::process::ExitStatus> {
        self.requests = None;
        let start_time = Instant::now();
        loop {
            match self.child.try_wait() {
                Ok(None) if start_time.elapsed() < EXIT_TIMEOUT => {
                    std::thread::sleep(POLL_INTERVAL)
                }
                status => return status.ok()?,
            }
        }
    }
}

impl Drop for Adapter {
    fn drop(&mut self) {
        if self.wait_for_exit().is_none() {
            _ = self.child.kill();
            _ = self.child.wait();
        }
    }
}
