---- MODULE Graphs ----
EXTENDS Naturals, Sequences, FiniteSets, SequencesExt, Relation
\* The definitions in ../community/Graphs.tla replace these.
SimplePath(G) == _Unsupported("SimplePath")
AreConnectedIn(m, n, G) == _Unsupported("AreConnectedIn")
IsStronglyConnected(G) == _Unsupported("IsStronglyConnected")

IsDirectedGraph(G) == G = [node |-> G.node, edge |-> G.edge] /\ G.edge \subseteq (G.node \X G.node)
DirectedSubgraph(G) ==
  UNION {[node : {nodes}, edge : SUBSET (G.edge \cap (nodes \X nodes))] : nodes \in SUBSET G.node}
Transpose(G) == [node |-> G.node, edge |-> {<<e[2], e[1]>> : e \in G.edge}]
IsUndirectedGraph(G) == IsDirectedGraph(G) /\ Transpose(G) = G
UndirectedSubgraph(G) == {H \in DirectedSubgraph(G) : IsUndirectedGraph(H)}
Path(G) == {p \in Seq(G.node) : Len(p) > 0 /\ \A i \in 2..Len(p) : <<p[i - 1], p[i]>> \in G.edge}
LOCAL ToRelation(G) == [a, b \in G.node |-> <<a, b>> \in G.edge]
ConnectionsIn(G) == ReflexiveTransitiveClosure(ToRelation(G), G.node)
Successors(G, n) == {m \in G.node : <<n, m>> \in G.edge}
Predecessors(G, n) == {m \in G.node : <<m, n>> \in G.edge}
AllSuccessors(G, S) == UNION {Successors(G, n) : n \in S}
AllPredecessors(G, S) == UNION {Predecessors(G, n) : n \in S}
Ancestors(G, n) == LET closure == TransitiveClosure(ToRelation(G), G.node) IN {m \in G.node : closure[m, n]}
Descendants(G, n) == Ancestors(Transpose(G), n)
InDegree(G, n) == Cardinality(Predecessors(G, n))
OutDegree(G, n) == Cardinality(Successors(G, n))
Roots(G) == {n \in G.node : Predecessors(G, n) = {}}
Leaves(G) == {n \in G.node : Successors(G, n) = {}}
\* The edges lead towards the root.
IsTreeWithRoot(G, r) ==
  /\ IsDirectedGraph(G)
  /\ r \in G.node
  /\ \A n \in G.node : OutDegree(G, n) <= (IF n = r THEN 0 ELSE 1) /\ AreConnectedIn(n, r, G)
GraphUnion(G, H) == [node |-> G.node \cup H.node, edge |-> G.edge \cup H.edge]
IsBipartiteWithPartitions(G, U, V) ==
  U \cap V = {} /\ G.node \subseteq (U \cup V) /\ G.edge \subseteq ((U \X V) \cup (V \X U))
HasCycle(G) == LET closure == TransitiveClosure(ToRelation(G), G.node) IN \E n \in G.node : closure[n, n]
IsDag(G) == IsDirectedGraph(G) /\ ~HasCycle(G)
EmptyGraph == [node |-> {}, edge |-> {}]
Graphs(S) == [node : {S}, edge : SUBSET (S \X S)]
====
