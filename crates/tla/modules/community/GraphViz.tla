---- MODULE GraphViz ----
DotDiGraph(G, VL(_), EL(_)) == _Unsupported("DotDiGraph")
====
