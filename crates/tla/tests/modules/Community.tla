----------------------------- MODULE Community -----------------------------
(* Every assumption holds in TLC too, with its Java overrides. *)
EXTENDS Integers, SequencesExt, FiniteSetsExt, Functions, BagsExt, Bitwise, Graphs
Undirected == INSTANCE UndirectedGraphs
Collect(element, list) == Append(list, element)
Chain == [node |-> 1..3, edge |-> {<<1, 2>>, <<2, 3>>}]

ASSUME FoldSet(Collect, <<>>, {3, 1, 2}) = <<1, 2, 3>> /\ ReduceSet(Collect, {2, 1}, <<>>) = <<1, 2>>
ASSUME FoldFunction(Collect, <<>>, <<5, 4>>) = <<5, 4>> /\ FoldSeq(Collect, <<>>, <<5, 4>>) = <<5, 4>>
ASSUME FoldFunctionOnSet(Collect, <<>>, <<7, 6, 5>>, {3, 1}) = <<7, 5>>
ASSUME FoldLeft(Append, <<>>, <<5, 4>>) = <<5, 4>> /\ FoldRight(Collect, <<5, 4>>, <<>>) = <<4, 5>>
ASSUME FoldLeftDomain(Append, <<>>, <<5, 4>>) = <<1, 2>> /\ FoldRightDomain(Collect, <<5, 4>>, <<>>) = <<2, 1>>
ASSUME FoldBag(Append, <<>>, 7 :> 2 @@ 8 :> 1) = <<7, 7, 8>> /\ SumBag(7 :> 2) = 14
ASSUME SumSet(1..100) = 5050 /\ Max(1..9) = 9 /\ Quantify(1..9, LAMBDA n : n > 6) = 3
ASSUME Cardinality(kSubset(2, 1..30)) = 435 /\ kSubset(0, {1}) = {{}}
ASSUME SetToSeq(20..1) = <<>> /\ SetToSeq({3, 1, 2}) = <<1, 2, 3>> /\ Len(SetToSortSeq(1..30, >)) = 30
ASSUME SetToSeqs({4, 5}) = {<<4, 5>>, <<5, 4>>} /\ SetToSeqs({}) = {<<>>}
ASSUME IsInjective(<<1, 2>>) /\ ~IsInjective(<<1, 1>>) /\ AntiFunction(<<2, 1>>) = <<2, 1>>
ASSUME LET IsOdd(n) == n % 2 = 1
       IN /\ SelectInSeq(<<2, 1, 3>>, IsOdd) = 2 /\ SelectLastInSeq(<<1, 3, 2>>, IsOdd) = 2
          /\ SelectInSubSeq(<<1, 2, 3>>, 2, 3, IsOdd) = 3 /\ SelectLastInSubSeq(<<1, 2, 3>>, 2, 2, IsOdd) = 0
ASSUME IsPrefix("ab", "abc") /\ LongestCommonPrefix({<<1, 2>>, <<1, 3>>}) = <<1>>
ASSUME AllSubSeqs(<<1, 2>>) = {<<>>, <<1>>, <<2>>, <<1, 2>>} /\ RemoveFirst(<<1, 2, 1>>, 1) = <<2, 1>>
ASSUME ReplaceAllSubSeqs("x", "ab", "abcabab") = "xcxx" /\ ReplaceFirstSubSeq("x", "b", "abb") = "axb"
ASSUME ReplaceAllSubSeqs(<<0>>, <<1>>, <<1, 2, 1>>) = <<0, 2, 0>>
ASSUME (12 & 10) = 8 /\ (12 | 10) = 14 /\ (12 ^^ 10) = 6 /\ shiftR(12, 2) = 3 /\ Not(5) = 2
ASSUME AreConnectedIn(1, 3, Chain) /\ ~AreConnectedIn(3, 1, Chain) /\ AreConnectedIn(2, 2, Chain)
ASSUME Cardinality(SimplePath(Chain)) = 6 /\ ~IsStronglyConnected(Chain) /\ IsDag(Chain)
ASSUME Undirected!ConnectedComponents([node |-> 1..3, edge |-> {{1, 2}}]) = {{1, 2}, {3}}
=============================================================================
