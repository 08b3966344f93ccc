---- MODULE VectorClocks ----
CausalOrder(log, clock(_), node(_), domain(_)) == _Unsupported("CausalOrder")
====
