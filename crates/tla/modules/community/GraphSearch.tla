---- MODULE GraphSearch ----
\* Shared by Graphs and UndirectedGraphs.
EXTENDS Naturals, Sequences
LOCAL Iterate(Step(_), start, nodes) == _FoldLeft(LAMBDA set, n : Step(set), start, _SetToSeq(nodes))
FindReachable(start, nodes, IsEdge(_, _)) ==
  Iterate(LAMBDA found : found \cup {n \in nodes : \E m \in found : IsEdge(m, n)}, {start} \cap nodes, nodes)
FindSimplePaths(nodes, IsEdge(_, _)) ==
  LET Extend(p) == {Append(p, n) : n \in {m \in nodes : IsEdge(p[Len(p)], m) /\ \A i \in DOMAIN p : p[i] # m}}
  IN Iterate(LAMBDA paths : paths \cup UNION {Extend(p) : p \in paths}, {<<n>> : n \in nodes}, nodes)
====
