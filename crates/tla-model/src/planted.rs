//! Faults that tests plant in the caches of their own thread, to show that they would find them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedFault {
    /// Entries outlive the assumption that they rest on.
    StaleEntry,
    /// A key omits a slot that is read by its code.
    MissingRead,
    /// A table follows a node whose reads its key omits.
    UndeferredNode,
    /// A condition that is followed by its parts goes on after a refutation.
    IgnoredRefutation,
    /// A fork that is followed by its flags skips the elements that have none.
    SkippedRemainder,
    /// Such a fork has one branch for a key without a flag, whatever its count.
    IgnoredCount,
    /// Such a fork visits those elements first.
    UnmergedOther,
    /// The filter of a fork drops a flag whose branch has ended after reads that its key omits.
    UnfilteredRead,
    /// A successor skips a conjunct although it has changed the bag whose size is in the key of that.
    UnwatchedSize,
    /// The size of a set omits its first flags.
    UncountedFlags,
    /// The same, if it has changed only the local code of the remainder.
    UnwatchedExtension,
    /// A size that is summed from the flags counts each key once.
    UnweightedFlags,
    /// A branch that ends early leaves the items of its constructors on the stack.
    LeakedItems,
    /// The variables that a node reads omit those of a subscript.
    IncompleteMask,
    /// An action continues after its factored assignment has failed.
    IgnoredAssignmentFailure,
    /// A failure that only a speculation has met is exported as a success without steps.
    IgnoredHiddenFailure,
    /// A shared tree relies on what the first path to it has read.
    InheritedRead,
    /// The key of a shared tree lacks its last argument.
    MissingArgument,
    /// The key of a shared tree lacks its last primed variable.
    MissingPrimedArgument,
    /// A fold skips a cell if its filter rejects the first element that the cell can hold.
    UntestedOperand,
    /// A fold starts again after its earlier operands have failed.
    IgnoredFoldFailure,
    /// The image of a set keeps the content of every second cell.
    UnmappedCell,
    /// A state counts as unchanged by a permutation whatever it does to the first two elements of a set.
    UnrelatedElement,
    /// A permutation leaves the extensions of slots, or the flags of large sets, where they are.
    UnmovedExtension,
    UnmovedFlag,
    /// The key of a stage of sparse flags has only its last flag, or all stages with too many flags have one key.
    TruncatedFlagKey,
    StoredLongKey,
    /// Of two successors with one key, that of the earlier state in the batch stays, whatever its number.
    IgnoredNumber,
    /// Excluded successors count as checked although an invariant has failed in them.
    KeptViolation,
    /// The vector of an orbit keeps the value of the previous row if only a local code differs.
    IgnoredExtension,
    /// A checksum uses the rows of the last decoded states without the last one, or with their hidden slots.
    MissingKeyRow,
    HiddenKeyRows,
    /// A key of a bag that has no set flag counts as absent.
    IgnoredRareCount,
    /// A constructor that copies an edited bag copies its part instead.
    IgnoredSourceEdits,
    /// `(-)` keeps a key whose count has become 0.
    KeptKey,
    /// The size of a bag omits its remainder.
    UncountedRemainder,
    /// The traversal of a collection follows the edge of its first element alone.
    TruncatedCollection,
    /// A quantifier over the keys of two bags does not compare those.
    UncomparedKeys,
    /// A fold skips the keys for which its operator uses the accumulator.
    SkippedKey,
    /// A function is derived from a cell as if that could hold only its first entry.
    UntestedContent,
    /// The size of a bag with cells ignores the edits.
    UnsummedEdit,
    /// The image of a set lacks the elements that the map has changed.
    DroppedImage,
    /// A guard is hoisted over conjuncts that no earlier rule evaluates.
    UncoveredGuard,
    /// The parts of a split conjunction lack its last conjunct.
    DroppedConjunct,
    /// A fork visits the elements without a flag after all others.
    UnmergedElement,
    /// A filter over a set collects nothing.
    UncollectedElement,
    /// What a probe has assumed stays known after it.
    LeakedProbe,
    /// A probe that makes its condition true counts as empty.
    IgnoredProbeHit,
    /// A part that is read before a fork gets a sampled value instead of its own.
    MisreadHoistedPart,
    /// The difference of a small and a large set is their intersection.
    InvertedRestriction,
    /// A constructor that changes the listed keys of a bag skips the first of them.
    SkippedListedKey,
    /// The length of a sequence omits the items that were appended without a read.
    UncountedAppend,
    /// A slot whose samples are sequences accepts any value.
    UncheckedSequence,
    /// The value that a view derives from the invariants omits the last conjunct that reads a hidden variable.
    DroppedHiddenConjunct,
    /// Two edits of a bag count as equal if the second has all changes of the first.
    UncomparedEdits,
    /// A filter or quantifier over a chain of filters skips the innermost one.
    SkippedFilter,
}

#[cfg(feature = "planted-faults")]
thread_local! {
    pub static PLANTED_FAULT: std::cell::Cell<Option<PlantedFault>> = const { std::cell::Cell::new(None) };
    /// By fault, how often this thread has reached the code in which it can be planted.
    pub static REACH_COUNTS: std::cell::RefCell<[u64; 128]> = const { std::cell::RefCell::new([0; 128]) };
}

impl PlantedFault {
    #[inline]
    pub(crate) fn is_planted(self) -> bool {
        cfg_select! {
            feature = "planted-faults" => {
                REACH_COUNTS.with_borrow_mut(|counts| counts[self as usize] += 1);
                PLANTED_FAULT.get() == Some(self)
            }
            _ => false,
        }
    }
}
