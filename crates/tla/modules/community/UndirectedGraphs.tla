---- MODULE UndirectedGraphs ----
LOCAL INSTANCE GraphSearch
LOCAL FindComponent(n, G) == FindReachable(n, G.node, LAMBDA a, b : {a, b} \in G.edge)
SimplePath(G) == FindSimplePaths(G.node, LAMBDA a, b : {a, b} \in G.edge)
AreConnectedIn(m, n, G) == n \in FindComponent(m, G)
ConnectedComponents(G) == {FindComponent(n, G) : n \in G.node}
====
