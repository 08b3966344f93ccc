//! The inputs of a run that the client derives from what the user has typed, and from its environment.

use std::env::VarError;
use std::io;

use fleetcheck_frontend::{DoubtName, SourceFile};
use fleetcheck_model::CancellationToken;
use fleetcheck_tla::{TlaError, collect_data_files, list_environment_names, read_constants};
use sha2::{Digest, Sha256};

use crate::compilation::language::LoadedModel;
use crate::{JobError, MODEL_STACK_BYTES, RunResult, RunSpec};

fn convert_error(error: TlaError) -> JobError {
    JobError::Invalid(error.report)
}

/// Every node receives the file, and the log of a cluster stores it.
const MAX_DATA_FILE_BYTES: u64 = 64 << 20;

fn read_data_file(name: &str) -> io::Result<String> {
    let metadata = std::fs::metadata(name)?;
    if !metadata.is_file() || metadata.len() > MAX_DATA_FILE_BYTES {
        let limit = MAX_DATA_FILE_BYTES >> 20;
        return Err(io::Error::other(format!(
            "it is no regular file of at most {limit} MiB"
        )));
    }
    std::fs::read_to_string(name)
}

impl RunSpec {
    /// Sets the constants from the user's `assignments`, and then [reads the environment](Self::read_environment).
    pub fn assign_constants(&mut self, assignments: &[(String, String)]) -> Result<(), JobError> {
        self.constants = assignments.iter().cloned().collect();
        if self.config.is_some() && !self.constants.is_empty() {
            let spec = self.clone();
            self.constants = CancellationToken::default()
                .run_until_cancelled(MODEL_STACK_BYTES, move |_| {
                    read_constants(&spec.get_sources()).map_err(convert_error)
                })?;
        }
        self.read_environment()
    }

    /// Copies the variables that the model names, with its constants and witness, from the environment of this process.
    /// Then it reads the files that the model takes as data.
    pub fn read_environment(&mut self) -> Result<(), JobError> {
        if self.config.is_none() {
            return Ok(());
        }
        let spec = self.clone();
        let names = CancellationToken::default()
            .run_until_cancelled(MODEL_STACK_BYTES, move |stop| {
                list_environment_names(&spec.get_sources(), stop).map_err(convert_error)
            })?;
        let variables = names.into_iter().map(|name| match std::env::var(&name) {
            Err(VarError::NotUnicode(_)) => Err(JobError::Invalid(format!(
                "the environment variable {name} is not UTF-8"
            ))),
            value => Ok((name, value.ok())),
        });
        self.environment = variables.collect::<Result<_, _>>()?;
        self.modules.retain(SourceFile::is_module);
        let spec = self.clone();
        let files =
            CancellationToken::default().run_until_cancelled(MODEL_STACK_BYTES, move |stop| {
                let read_file =
                    &mut |name: &str| read_data_file(name).map_err(|error| error.to_string());
                collect_data_files(&spec.get_sources(), read_file, stop).map_err(convert_error)
            })?;
        self.modules.extend(files);
        Ok(())
    }

    /// Refuses a doubt about the meaning of the sources that is not allowed. The other doubts concern only a search.
    pub fn refuse_source_doubts(&self) -> Result<(), JobError> {
        use DoubtName::{IneffectiveInput, JavaOperator, StaleTranslation};
        let mut outline = LoadedModel::load(self, &CancellationToken::default())?
            .get_outline()
            .clone();
        (outline.doubts)
            .retain(|it| matches!(it.name, IneffectiveInput | JavaOperator | StaleTranslation));
        self.options.refuse_doubts(&outline)
    }
}

impl RunResult {
    /// Returns the SHA-256 hash of all source texts, the overrides and the environment, in hexadecimal.
    pub fn compute_input_hash(&self) -> String {
        let inputs = (&self.model_hash, &self.constants, &self.environment);
        let encoded = serde_json::to_vec(&inputs).expect("the keys are strings");
        hex::encode(Sha256::digest(encoded))
    }
}
