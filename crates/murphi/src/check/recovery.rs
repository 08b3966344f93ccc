//! Continues after a type error, so that one run reports several.

use super::Checker;
use crate::error::{Diagnostic, MAX_ERROR_COUNT, Result};
use crate::syntax::ast::NameGroup;

impl Checker<'_> {
    /// Records the error of `result` and returns `None` for it, unless it is the last to report.
    pub(super) fn recover_from_error<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(diagnostic) if self.diagnostics.len() + 1 == MAX_ERROR_COUNT => Err(diagnostic),
            Err(diagnostic) => {
                self.record_error(diagnostic);
                Ok(None)
            }
        }
    }

    pub(super) fn record_error(&mut self, diagnostic: Diagnostic) {
        if !diagnostic.is_consequence {
            self.diagnostics.push(diagnostic);
        }
    }

    /// Checks the value of `binding`. After an error, the uses of its names are not reported.
    pub(super) fn check_bound_value<S, T>(
        &mut self,
        binding: &NameGroup<S>,
        check: impl FnOnce(&mut Self, &S) -> Result<T>,
    ) -> Result<Option<T>> {
        let result = check(self, &binding.value);
        if result.is_err() {
            self.scopes.invalidate_names(&binding.names);
        }
        self.recover_from_error(result)
    }
}
