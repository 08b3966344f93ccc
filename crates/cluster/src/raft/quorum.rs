//! The quorum that replaces a majority while restarted members may have old or empty disks.
//!
//! `journal/design/replicated-log.md` has the argument.

use std::time::Duration;

/// After this time without a leader, the missing members count among the failed third.
pub const RECOVERY_GRACE: Duration = Duration::from_secs(20);

/// What a member's disk can be trusted to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// The member has caught up since its start.
    Confirmed,
    /// The member has a log, which may be an old copy.
    Restarted,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Voter {
    pub disk: DiskState,
    /// The member has been without a leader for the grace period.
    pub is_past_grace: bool,
}

/// Returns the number of members that may fail at a time.
pub fn get_max_failed_count(member_count: usize) -> usize {
    member_count / 3
}

/// Whether every majority of `member_count` members includes one of `voters` with a current disk.
pub fn is_recovery_quorum(member_count: usize, voters: impl Iterator<Item = Voter>) -> bool {
    let (mut confirmed, mut restarted, mut empty, mut past_grace) = (0, 0usize, 0, 0);
    for voter in voters {
        match voter.disk {
            DiskState::Confirmed => confirmed += 1,
            DiskState::Restarted => restarted += 1,
            DiskState::Empty => empty += 1,
        }
        past_grace += usize::from(voter.is_past_grace && voter.disk != DiskState::Empty);
    }
    let max_failed_count = get_max_failed_count(member_count);
    let current = confirmed + restarted.saturating_sub(max_failed_count.saturating_sub(empty));
    2 * (confirmed + restarted + empty) > member_count
        && (2 * current >= member_count || past_grace >= member_count - max_failed_count)
}

#[cfg(test)]
mod tests {
    use super::DiskState::{Confirmed, Empty, Restarted};
    use super::*;

    fn has_quorum(member_count: usize, counts: [usize; 3], is_past_grace: bool) -> bool {
        let disks = [Confirmed, Restarted, Empty].into_iter().zip(counts);
        let disks = disks.flat_map(|(disk, count)| std::iter::repeat_n(disk, count));
        let voters = disks.map(|disk| Voter {
            disk,
            is_past_grace,
        });
        is_recovery_quorum(member_count, voters)
    }

    #[test]
    fn a_power_loss_needs_five_sixths_or_two_thirds_after_the_grace_period() {
        assert!(has_quorum(600, [0, 500, 0], false) && !has_quorum(600, [0, 499, 0], false));
        assert!(has_quorum(600, [0, 400, 0], true) && !has_quorum(600, [0, 399, 0], true));
    }

    #[test]
    fn empty_disks_never_replace_logs() {
        assert!(!has_quorum(3, [1, 0, 1], true) && !has_quorum(3, [0, 1, 2], true));
        assert!(!has_quorum(1, [0, 0, 1], true) && !has_quorum(6, [0, 3, 1], true));
    }

    #[test]
    fn any_third_may_be_empty_or_missing() {
        for member_count in 1..30 {
            let failed_count = get_max_failed_count(member_count);
            let log_count = member_count - failed_count;
            assert!(has_quorum(member_count, [log_count, 0, 0], false));
            assert!(has_quorum(
                member_count,
                [0, log_count, failed_count],
                false
            ));
            assert!(has_quorum(member_count, [0, log_count, 0], true));
        }
    }
}
