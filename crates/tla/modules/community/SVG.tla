---- MODULE SVG ----
SVGElemToString(element) == _Unsupported("SVGElemToString")
NodeOfRingNetwork(cx, cy, r, n, m) == _Unsupported("NodeOfRingNetwork")
NodesOfDirectedMultiGraph(nodes, edges, options) == _Unsupported("NodesOfDirectedMultiGraph")
PointOnLine(from, to, segment) == _Unsupported("PointOnLine")
====
