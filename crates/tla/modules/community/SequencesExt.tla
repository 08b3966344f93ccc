---- MODULE SequencesExt ----
EXTENDS Integers, Sequences, FiniteSets
LOCAL Indexes(s) == [i \in 1..Len(s) |-> i]
LOCAL FindAll(s, t) == {i \in 1..(Len(t) - Len(s) + 1) : SubSeq(t, i, i + Len(s) - 1) = s}
LOCAL GetLeast(S) == CHOOSE i \in S : TRUE
LOCAL ListRange(seq, from, to) ==
  IF from > to \/ (from >= 1 /\ to <= Len(seq)) THEN _SetToSeq(from..to)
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
Suffixes(s) == {SubSeq(s, i, Len(s)) : i \in DOMAIN s} \cup {<<>>}
RECURSIVE ReplaceAllSubSeqs(_, _, _)
ReplaceAllSubSeqs(r, s, t) ==
  CASE s = t -> r
    [] Len(s) = 0 -> _FoldLeft(LAMBDA result, i : result \o r \o SubSeq(t, i, i), s, Indexes(t))
    [] FindAll(s, t) = {} -> t
    [] OTHER -> LET i == GetLeast(FindAll(s, t))
                    rest == SubSeq(t, i + Len(s), Len(t))
                IN SubSeq(t, 1, i - 1) \o r \o ReplaceAllSubSeqs(r, s, rest)
====
