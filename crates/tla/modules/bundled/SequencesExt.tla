---- MODULE SequencesExt ----
EXTENDS Sequences, Naturals, FiniteSets, FiniteSetsExt, Folds, Functions, Bags, TLC
\* The definitions in ../community/SequencesExt.tla replace these.
SetToSeq(S) == _Unsupported("SetToSeq")
SetToSeqs(S) == _Unsupported("SetToSeqs")
FoldLeft(op(_, _), base, seq) == _Unsupported("FoldLeft")
FoldRight(op(_, _), seq, base) == _Unsupported("FoldRight")
SelectInSubSeq(seq, from, to, Test(_)) == _Unsupported("SelectInSubSeq")
SelectInSeq(seq, Test(_)) == _Unsupported("SelectInSeq")
SelectLastInSubSeq(seq, from, to, Test(_)) == _Unsupported("SelectLastInSubSeq")
SelectLastInSeq(seq, Test(_)) == _Unsupported("SelectLastInSeq")
Contains(s, e) == _Unsupported("Contains")
RemoveFirst(s, e) == _Unsupported("RemoveFirst")
Suffixes(s) == _Unsupported("Suffixes")
ReplaceFirstSubSeq(r, s, t) == _Unsupported("ReplaceFirstSubSeq")
ReplaceAllSubSeqs(r, s, t) == _Unsupported("ReplaceAllSubSeqs")
FoldSeq(op(_, _), base, seq) == _Unsupported("FoldSeq")
FoldLeftDomain(op(_, _), base, seq) == _Unsupported("FoldLeftDomain")
FoldRightDomain(op(_, _), seq, base) == _Unsupported("FoldRightDomain")
IsPrefix(s, t) == _Unsupported("IsPrefix")
LongestCommonPrefix(S) == _Unsupported("LongestCommonPrefix")
RemoveFirstMatch(s, Test(_)) == _Unsupported("RemoveFirstMatch")
AllSubSeqs(s) == _Unsupported("AllSubSeqs")

ToSet(s) == Range(s)
ToBag(s) == [item \in Range(s) |-> Cardinality({i \in DOMAIN s : s[i] = item})]
SetToSortSeq(S, op(_, _)) == SortSeq(SetToSeq(S), op)
SetToAllKPermutations(S) == UNION {SetToSeqs(part) : part \in SUBSET S}
TupleOf(set, n) == [1..n -> set]
SeqOf(set, n) == UNION {TupleOf(set, length) : length \in 0..n}
BoundedSeq(S, n) == SeqOf(S, n)
IsSorted(s, op(_, _)) == \A i \in 1..Len(s) : \A j \in (i + 1)..Len(s) : op(s[i], s[j])
Reverse(s) == [i \in 1..Len(s) |-> s[Len(s) + 1 - i]]
Remove(s, e) == SelectSeq(s, LAMBDA item : item # e)
ReplaceAll(s, old, new) == [i \in 1..Len(s) |-> IF s[i] = old THEN new ELSE s[i]]
InsertAt(s, i, e) == SubSeq(s, 1, i - 1) \o <<e>> \o SubSeq(s, i, Len(s))
ReplaceAt(s, i, e) == [s EXCEPT ![i] = e]
RemoveAt(s, i) == SubSeq(s, 1, i - 1) \o SubSeq(s, i + 1, Len(s))
Cons(e, s) == <<e>> \o s
Snoc(e, s) == Append(s, e)
Front(s) == SubSeq(s, 1, Len(s) - 1)
Last(s) == s[Len(s)]
IsStrictPrefix(s, t) == IsPrefix(s, t) /\ s # t
IsSuffix(s, t) == IsPrefix(Reverse(s), Reverse(t))
IsStrictSuffix(s, t) == IsSuffix(s, t) /\ s # t
Prefixes(s) == {SubSeq(s, 1, length) : length \in 0..Len(s)}
CommonPrefixes(S) == {prefix \in UNION {Prefixes(s) : s \in S} : \A s \in S : IsPrefix(prefix, s)}
SeqMod(a, b) == IF a % b = 0 THEN b ELSE a % b
\* The items may be strings, so the fold does not start with an empty sequence.
FlattenSeq(seqs) == IF Len(seqs) = 0 THEN seqs ELSE FoldLeft(\o, Head(seqs), Tail(seqs))
Zip(s, t) == [i \in 1..Min({Len(s), Len(t)}) |-> <<s[i], t[i]>>]
Interleave(s, t) ==
  CASE Len(s) = Len(t) -> FlattenSeq([i \in 1..Len(s) |-> << <<s[i]>>, <<t[i]>> >>])
SubSeqs(s) == {SubSeq(s, from + 1, to) : from, to \in 0..Len(s)}
IndexFirstSubSeq(s, t) == Min({i \in 1..(Len(t) - Len(s) + 1) : SubSeq(t, i, i + Len(s) - 1) = s})
ReplaceSubSeqAt(i, r, s, t) == SubSeq(t, 1, i - 1) \o r \o SubSeq(t, i + Len(s), Len(t))
====
