---- MODULE Bitwise ----
LOCAL INSTANCE Integers
\* The definitions in ../community/Bitwise.tla replace these.
x & y == _Unsupported("&")
x | y == _Unsupported("|")
x ^^ y == _Unsupported("^^")
shiftR(n, pos) == _Unsupported("shiftR")
Not(a) == _Unsupported("Not")
====
