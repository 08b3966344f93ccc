//! Random walks, which find deep violations where no search can finish, and never prove anything, and the
//! bounded searches on the same steps.
//!
//! | Module | Job |
//! |---|---|
//! | `stepper` | Fires rules and checks states, through an `Expander` |
//! | `selection`, `archive`, `revisits` | Choose the next rule, and the states in which a walk begins and ends |
//! | `batch` | Runs a batch of walks, which is a function of the problem and its index |
//! | `sequence` | Runs the batches in order, and measures their cost without a clock |
//! | `lasso`, `region` | Find liveness violations on a path |
//! | `shrink`, `shortcut` | Shorten a counterexample |
//! | `search_tree`, `bounded_search` | Search breadth-first within fixed bounds, which can decide a small model |
//! | `agreement`, `simulation` | Share the batches between members, as a `Participant` |

mod agreement;
mod archive;
mod batch;
mod bounded_search;
mod lasso;
mod problem;
mod region;
mod revisits;
mod search_tree;
mod selection;
mod sequence;
mod shortcut;
mod shrink;
mod simulation;
mod statistics;
mod stepper;

pub use batch::{Finding, Walker};
pub use bounded_search::{BoundedSearch, SearchBounds, SearchOutcome};
pub use problem::*;
pub use sequence::WalkSequence;
pub use shrink::{cut_at_first_failure, shrink_counterexample};
pub use simulation::Simulation;
pub use statistics::WalkStatistics;
