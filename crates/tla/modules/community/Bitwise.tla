---- MODULE Bitwise ----
x & y == _BitAnd(x, y)
x | y == _BitOr(x, y)
x ^^ y == _BitXor(x, y)
====
