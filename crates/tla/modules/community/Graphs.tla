---- MODULE Graphs ----
LOCAL INSTANCE GraphSearch
SimplePath(G) == FindSimplePaths(G.node, LAMBDA a, b : <<a, b>> \in G.edge)
AreConnectedIn(m, n, G) == n \in FindReachable(m, G.node, LAMBDA a, b : <<a, b>> \in G.edge)
IsStronglyConnected(G) == \A m, n \in G.node : AreConnectedIn(m, n, G)
====
