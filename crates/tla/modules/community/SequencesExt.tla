---- MODULE SequencesExt ----
EXTENDS Integers, Sequences, FiniteSets
LOCAL Indexes(s) == [i \in 1..Len(s) |-> i]
LOCAL FindAll(s, t) == {i \in 1..(Len(t) - Len(s) + 1) : SubSeq(t, i, i + Len(s) - 1) = s}
LOCAL GetLeast(S) == CHOOSE i \in S : TRUE
\* TLC evaluates every operand of a native operator. `_Assert(TRUE, e)` reports an error in `e`.
LOCAL ListRange(seq, from, to) ==
  IF (from > to /\ _Assert(TRUE, seq)) \/ (from >= 1 /\ to <= Len(seq)) THEN _SetToSeq(from..to)
  ELSE _Assert(FALSE, "the range must lie within the sequence")
SetToSeq(S) == _SetToSeq(S)
SetToSeqs(S) == {[i \in 1..Cardinality(S) |-> p[_SetToSeq(S)[i]]] : p \in _Permutations(S)}
FoldLeft(op(_, _), base, seq) == _FoldLeft(op, base, seq)
FoldRight(op(_, _), seq, base) ==
  _FoldLeft(LAMBDA result, i : op(seq[Len(seq) + 1 - i], result), base, Indexes(seq))
SelectInSubSeq(seq, from, to, Test(_)) ==
  _FoldLeft(LAMBDA found, i : IF found = 0 /\ Test(seq[i]) THEN i ELSE found, 0, ListRange(seq, from, to))
SelectInSeq(seq, Test(_)) == SelectInSubSeq(seq, 1, Len(seq), Test)
SelectLastInSubSeq(seq, from, to, Test(_)) ==
  _FoldLeft(LAMBDA found, i : IF found = 0 /\ Test(seq[from + to - i]) THEN from + to - i ELSE found,
            0, ListRange(seq, from, to))
SelectLastInSeq(seq, Test(_)) == SelectLastInSubSeq(seq, 1, Len(seq), Test)
Contains(s, e) == _Assert(TRUE, e) /\ \E index \in 1..Len(s) : s[index] = e
RemoveFirst(s, e) ==
  LET i == SelectInSeq(s, LAMBDA item : item = e)
  IN IF _Assert(TRUE, e) /\ i = 0 THEN s ELSE SubSeq(s, 1, i - 1) \o SubSeq(s, i + 1, Len(s))
Suffixes(s) == {SubSeq(s, i, Len(s)) : i \in DOMAIN s} \cup {<<>>}
ReplaceFirstSubSeq(r, s, t) ==
  LET i == GetLeast(FindAll(s, t))
  IN IF _Assert(TRUE, r) /\ FindAll(s, t) = {} THEN t
     ELSE SubSeq(t, 1, i - 1) \o r \o SubSeq(t, i + Len(s), Len(t))
RECURSIVE ReplaceAllSubSeqs(_, _, _)
ReplaceAllSubSeqs(r, s, t) ==
  CASE s = t -> r
    [] Len(s) = 0 -> _FoldLeft(LAMBDA result, i : result \o r \o SubSeq(t, i, i), s, Indexes(t))
    [] _Assert(TRUE, r) /\ FindAll(s, t) = {} -> t
    [] OTHER -> LET i == GetLeast(FindAll(s, t))
                    rest == SubSeq(t, i + Len(s), Len(t))
                IN SubSeq(t, 1, i - 1) \o r \o ReplaceAllSubSeqs(r, s, rest)
FoldSeq(op(_, _), base, seq) == _FoldLeft(LAMBDA result, i : op(seq[i], result), base, _SetToSeq(DOMAIN seq))
FoldLeftDomain(op(_, _), base, seq) == _FoldLeft(op, base, Indexes(seq))
FoldRightDomain(op(_, _), seq, base) == FoldRight(op, Indexes(seq), base)
IsInjective(s) == Cardinality({s[i] : i \in DOMAIN s}) = Len(s)
IsPrefix(s, t) == Len(s) <= Len(t) /\ SubSeq(t, 1, Len(s)) = s
LongestCommonPrefix(S) ==
  LET Shorten(prefix, s) ==
        SubSeq(prefix, 1, Cardinality({n \in 1..Len(prefix) : IsPrefix(SubSeq(prefix, 1, n), s)}))
  IN _FoldLeft(Shorten, GetLeast(S), _SetToSeq(S))
RemoveFirstMatch(s, Test(_)) ==
  LET i == SelectInSeq(s, Test) IN IF i = 0 THEN s ELSE SubSeq(s, 1, i - 1) \o SubSeq(s, i + 1, Len(s))
AllSubSeqs(s) == _FoldLeft(LAMBDA found, e : found \cup {Append(t, e) : t \in found}, {<<>>}, s)
====
