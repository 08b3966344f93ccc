---- MODULE UndirectedGraphs ----
LOCAL INSTANCE Naturals
LOCAL INSTANCE Sequences
LOCAL INSTANCE SequencesExt
LOCAL INSTANCE FiniteSets
LOCAL INSTANCE Folds
LOCAL INSTANCE Functions
\* The definitions in ../community/UndirectedGraphs.tla replace these.
SimplePath(G) == _Unsupported("SimplePath")
AreConnectedIn(m, n, G) == _Unsupported("AreConnectedIn")
ConnectedComponents(G) == _Unsupported("ConnectedComponents")

LOCAL ListEdges(S) == {{a, b} : a, b \in S}
IsUndirectedGraph(G) == G = [node |-> G.node, edge |-> G.edge] /\ G.edge \subseteq ListEdges(G.node)
IsLoopFreeUndirectedGraph(G) == IsUndirectedGraph(G) /\ \A e \in G.edge : Cardinality(e) = 2
UndirectedSubgraph(G) == UNION {[node : {nodes}, edge : SUBSET (G.edge \cap ListEdges(nodes))] : nodes \in SUBSET G.node}
Path(G) == {p \in Seq(G.node) : Len(p) > 0 /\ \A i \in 2..Len(p) : {p[i - 1], p[i]} \in G.edge}
IsStronglyConnected(G) == Cardinality(ConnectedComponents(G)) = 1
UndirectedGraphs(S) == [node : {S}, edge : SUBSET ListEdges(S)]
====
