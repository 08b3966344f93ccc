//! The grammar of the random specifications.

#[derive(Clone, Copy, PartialEq)]
pub enum Type {
    Boolean,
    Integer,
    Process,
    Phase,
    Message,
    /// A message or `Nil`.
    Optional,
    Processes,
    Messages,
    Queue,
    /// From some processes to integers.
    Votes,
    /// From some messages to integers.
    Bag,
    /// A sequence of messages.
    History,
}

use Type::*;

/// Each production is a template in which `$` and a letter stand for an expression of a type, and
/// `%` and a letter for the innermost new local, which has that type. The first is a leaf.
pub fn list_productions(kind: Type) -> &'static [&'static str] {
    match kind {
        Boolean => &[
            "flag",
            "TRUE",
            "~$B",
            "($B /\\ $B)",
            "($B \\/ $B)",
            "($B \\/ $B \\/ $B)",
            "($B => $B)",
            "$I < $I",
            "$I >= $I",
            "$I = $I",
            "$P = $P",
            "$H # $H",
            "$H \\in {\"a\", \"b\"}",
            "$M \\in $S",
            "$P \\notin $T",
            "$T \\subseteq $T",
            "$T = $T",
            "$S = {}",
            "$O = Nil",
            "$Q = <<>>",
            "$S \\subseteq Message",
            "$I \\in 1..$I",
            "$I \\in Nat \\ {0}",
            "$Q \\in Seq(0..1)",
            "$V \\in [$T -> 0..1]",
            "phases \\in [Process -> {$H, $H}]",
            "$T \\in SUBSET $T",
            "record \\in [count : 0..$I, members : SUBSET $T]",
            "(\\E %M \\in $S : $B)",
            "(\\A %M \\in $S : $B)",
            "(\\E %P \\in $T : $B)",
            "(\\A %P \\in Process : $B)",
            "(ENABLED ($B /\\ count' \\in 0..$I /\\ count' > $I))",
            "(LET %I == $I IN $B /\\ $B)",
            "record = [count |-> $I, members |-> $T]",
        ],
        Integer => &[
            "count",
            "0",
            "1",
            "2",
            "record.count",
            "(($I + $I) % 3)",
            "($I - 1)",
            "$M.round",
            "Len($Q)",
            "Cardinality($T)",
            "(IF $B THEN $I ELSE $I)",
            "Sum($Q)",
            "Twice($I, LAMBDA %I : $I)",
            "Factorial[Len($Q)]",
            "(LET %Q == $Q IN IF Len(%) > 0 THEN Head(%) ELSE $I)",
            "(CASE $B -> $I [] $B -> $I [] OTHER -> $I)",
            "(LET %P == $P IN IF % \\in DOMAIN votes THEN votes[%] ELSE 0)",
            "Cardinality({%M \\in $S : $B})",
            "(IF $B /\\ $B /\\ $B THEN last.round ELSE $I)",
        ],
        Process => &[
            "owner",
            "$M.sender",
            "(CHOOSE %P \\in Process : $B \\/ % = owner)",
        ],
        Phase => &[
            "phases[owner]",
            "\"a\"",
            "\"b\"",
            "\"c\"",
            "phases[$P]",
            "[phases EXCEPT ![$P] = $H][$P]",
        ],
        Message => &[
            "[round |-> 0, sender |-> owner]",
            "[round |-> $I % 3, sender |-> $P]",
            "[$M EXCEPT !.round = (@ + 1) % 3]",
            "(IF last = Nil THEN $M ELSE last)",
        ],
        Optional => &["last", "Nil", "$M"],
        Processes => &[
            "record.members",
            "Process",
            "{}",
            "{$P}",
            "($T \\cup $T)",
            "($T \\ $T)",
            "($T \\cap $T)",
            "{%P \\in $T : $B}",
            "{sent.sender : sent \\in $S}",
            "(DOMAIN $V)",
        ],
        Messages => &[
            "messages",
            "messages",
            "{$M}",
            "($S \\cup {$M})",
            "({$M} \\cup $S)",
            "($S \\ {$M})",
            "{%M \\in $S : $B}",
            "($S \\cap [round : 0..$I, sender : Process])",
        ],
        Queue => &[
            "queue",
            "<<>>",
            "<<$I, $I>>",
            "Append($Q, $I)",
            "($Q \\o $Q)",
            "SelectSeq($Q, LAMBDA %I : $B)",
            "(IF queue = <<>> THEN $Q ELSE Tail(queue))",
            "[$Q EXCEPT ![1] = $I]",
        ],
        Votes => &[
            "votes",
            "<<>>",
            "($P :> $I @@ $V)",
            "[%P \\in $T |-> $I]",
            "[$V EXCEPT ![$P] = $I]",
        ],
        Bag => &[
            "network",
            "network",
            "inboxes[$P]",
            "EmptyBag",
            "SetToBag($S)",
            "($G (+) SetToBag({$M}))",
            "(SetToBag($S) (+) $G)",
            "($G (+) $G)",
            "($G (-) SetToBag({$M}))",
            "($G (-) $G)",
            "WithMessage($M, $G)",
            "WithoutMessage($M, $G)",
            "Increment($G, $M)",
            "Discard($G, $S, 1)",
            "($M :> 2 @@ $G)",
            "(LET %G == $G IN [key% \\in DOMAIN % \\ $S |-> %[key%]])",
            "[%M \\in DOMAIN network \\ $S |-> network[%]]",
            "[%M \\in DOMAIN network |-> IF $B THEN 1 ELSE network[%]]",
            "(LET copy == Increment(network, $M) IN [%M \\in DOMAIN network |-> copy[%]])",
            "[%M \\in DOMAIN $G |-> IF $B THEN 1 ELSE 2]",
            "Select($G, LAMBDA %M : $B)",
            "BagOfAll(LAMBDA %M : $M, network)",
            "(IF $B THEN $G ELSE $G)",
        ],
        History => &[
            "histories[owner]",
            "histories[$P]",
            "<<>>",
            "Append($L, $M)",
            "($L \\o <<$M>>)",
            "SelectSeq($L, LAMBDA %M : $B)",
            "(LET %L == $L IN SubSeq(%, 1, Len(%) - 1))",
            "(LET %L == $L IN IF % = <<>> THEN % ELSE [% EXCEPT ![1] = $M])",
        ],
    }
}

/// The further productions of a specification with errors: partial functions, recursion, and values
/// of different kinds.
pub fn list_failing_productions(kind: Type) -> &'static [&'static str] {
    match kind {
        Boolean => &[
            "Assert($B \\/ $B, $I)",
            "PrintT(<<$I, Nat>>)",
            "$O \\in Message \\cup {Nil, 0}",
            "$O \\in {0} \\cup Message",
            "$I \\in {0, 1, \"a\"}",
            "{$I} \\subseteq {0, 1, \"a\"}",
            "$Q \\in UNION {Seq(0..1), Message}",
            "$Q \\in (0..1) \\X (0..2)",
            "IsMember($I, Nat, 1)",
            "IsPositive($Q)",
            "TLCEval($B \\/ $B)",
            "(\\E <<%I, other%>> \\in {$Q} : $B)",
            "(\\A %T \\in SUBSET ($T \\cup {Nil, Typed}) : $B)",
            "ToString(1..$I) = ToString(DOMAIN $Q)",
            "$S # {$M}",
            "$Q \\in Seq(0..(2 \\div $I))",
            "$V \\in [$T -> 0..(2 \\div $I)]",
            "$T \\subseteq ((1..(2 \\div $I)) \\ Nat) \\cup {%P \\in Process : $B}",
            "$I \\in (0..1) \\cup {2 \\div $I}",
            "$I \\in {%I \\in 0..2 : 2 \\div % > $I}",
            "$I \\in UNION {0..(2 \\div item) : item \\in {1, $I}}",
            "(\\A %P \\in $T, other% \\in {2 \\div count} : $B)",
            "(\\E %I \\in {2 \\div count}, other% \\in messages : $B)",
        ],
        Integer => &[
            "(2 \\div $I)",
            "Print($H, $I)",
            "Get(Pair($I, 0).first, $I, 1)",
            "Get($Q, $I, 2)",
            "Quotient[0][$I]",
            "Pair($I, $I).first[$I]",
            "Row[2][$I]",
            "[Pair($I, 0).first EXCEPT ![$I] = @ + $I][$I]",
            "Diagonal[2][$I]",
            "Shift(2, count)[$I]",
            "Cardinality(DOMAIN Row[$I])",
            "[item |-> $I, other |-> [%P \\in $T |-> 2 \\div $I]].item",
            "<<$I, [%I \\in {2 \\div $I} |-> 0]>>[1]",
        ],
        Process => &["Typed"],
        Message => &["[round |-> $H, sender |-> $P]", "[$M EXCEPT !.missing = 1]"],
        Processes => &[
            "{$I}",
            "{$P, $H}",
            "(UNION {$T, $T})",
            "(DOMAIN <<$I, [%P \\in $T |-> 2 \\div $I]>>[2])",
            "(DOMAIN [%P \\in $T |-> 2 \\div $I])",
            "(DOMAIN [item |-> [%P \\in $T |-> 2 \\div $I]].item)",
        ],
        Messages => &["{$I}", "{$M, $M}", "($S \\cap $S)", "($S \\ $S)"],
        Queue => &["[$Q EXCEPT !.round = 1]", "<<$H>>"],
        Votes => &[
            "($I :> 0 @@ $V)",
            "($V @@ $H :> 0)",
            "[$V EXCEPT ![$I] = 0]",
        ],
        Bag => &[
            "($I :> 1 @@ $G)",
            "($G (+) SetToBag({[round |-> $H, sender |-> $P]}))",
            "($G (-) SetToBag({$I}))",
            "($G (-) ($M :> -1))",
            "($M :> 0 @@ $G)",
            "($M :> $H @@ $G)",
            "[$G EXCEPT ![$M] = @ - 1]",
            "[%M \\in DOMAIN network |-> 2 \\div (network[%] - $I)]",
            "[%M \\in DOMAIN network \\cup $S |-> network[%]]",
            "(SetToBag({$I}) (+) ($G (-) $G))",
        ],
        Phase | Optional | History => &["$I"],
    }
}

/// A variable with its initial value and its assignments, in which `?` is the primed variable.
pub type Variable = (&'static str, &'static str, &'static [&'static str]);

pub const VARIABLES: [Variable; 9] = [
    ("flag", "= FALSE", &["? = ($B)", "? \\in BOOLEAN"]),
    (
        "count",
        "= 0",
        &[
            "? = $I % 4",
            "? = (count + 1) % 7",
            "? \\in 0..($I % 3)",
            "Assign(?, $I % 4, 2)",
            "Run(? = 1 \\/ ? = $I % 4, 1)",
            "[%I \\in 0..2 |-> ? = %][1]",
            "? = <<[%P \\in Process |-> count], 1>>'[2]",
        ],
    ),
    ("owner", "\\in Process", &["? = $P", "? \\in $T"]),
    (
        "phases",
        "= [p \\in Process |-> \"a\"]",
        &[
            "? = [phases EXCEPT ![$P] = $H]",
            "? = [%P \\in Process |-> $H]",
        ],
    ),
    (
        "messages",
        "= {}",
        &[
            "? = $S",
            "? = messages \\cup {$M}",
            "? = (messages \\ {$M}) \\cup {$M}",
        ],
    ),
    ("last", "= Nil", &["? = $O", "? \\in $S"]),
    (
        "record",
        "= [count |-> 0, members |-> {}]",
        &[
            "? = [record EXCEPT !.members = @ \\cup $T]",
            "? = [record EXCEPT !.count = $I % 3, !.members = @ \\ $T]",
        ],
    ),
    (
        "queue",
        "= <<>>",
        &["? = $Q /\\ Len(?) <= 3 /\\ \\A i \\in DOMAIN ? : ?[i] \\in 0..3"],
    ),
    (
        "votes",
        "= <<>>",
        &["? = $V /\\ \\A p \\in DOMAIN ? : ?[p] \\in 0..2"],
    ),
];

pub const PRELUDE: &str = "---- MODULE Random ----
EXTENDS Integers, Sequences, FiniteSets, TLC
CONSTANTS Process, Nil, Typed
VARIABLES flag, count, owner, phases, messages, last, record, queue, votes
vars == <<flag, count, owner, phases, messages, last, record, queue, votes>>
Message == [round : 0..1, sender : Process]
Symmetry == Permutations(Process)
RECURSIVE Sum(_)
Sum(items) == IF items = <<>> THEN 0 ELSE Head(items) + Sum(Tail(items))
Twice(argument, Operator(_)) == Operator(Operator(argument))
Factorial[number \\in Nat] == IF number = 0 THEN 1 ELSE (number * Factorial[number - 1]) % 5
Pair(left, right) == [first |-> [divisor \\in Nat |-> left \\div divisor], second |-> right]
Diagonal[row \\in 0..2] == [key \\in 0..2 |-> IF key = 0 THEN row ELSE Diagonal[row][key - 1]]
Quotient == [offset \\in {0} |-> [divisor \\in 0..2 |-> offset + 2 \\div divisor]]
Row[index \\in 0..2] == [key \\in 0..2 |-> IF index = 0 THEN count \\div key ELSE Row[index - 1][key]]
RECURSIVE Get(_, _, _), IsMember(_, _, _), IsPositive(_), Shift(_, _), Assign(_, _, _), Run(_, _)
Get(function, key, depth) == IF depth = 0 THEN function[key] ELSE Get(function, key, depth - 1)
IsMember(element, set, depth) == IF depth = 0 THEN element \\in set ELSE IsMember(element, set, 0)
IsPositive(items) == items = <<>> \\/ (Head(items) > 0 /\\ IsPositive(Tail(items)))
Shift(depth, base) == [key \\in 0..2 |-> IF depth = 0 THEN base % key ELSE Shift(depth - 1, base)[key]]
Assign(target, value, depth) == IF depth = 0 THEN target = value ELSE Assign(target, value, depth - 1)
Run(action, depth) == IF depth = 0 THEN action ELSE Run(action, depth - 1)
";
