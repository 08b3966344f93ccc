---- MODULE Bitwise ----
EXTENDS Integers
x & y == _BitAnd(x, y)
x | y == _BitOr(x, y)
x ^^ y == _BitXor(x, y)
\* An unsigned shift of 32 bits, by `pos` modulo 32.
shiftR(n, pos) ==
  IF pos % 32 = 0 THEN n
  ELSE (IF n >= 0 THEN n \div 2 ELSE (n \div 2) + 2147483647 + 1) \div 2 ^ ((pos % 32) - 1)
\* Inverts the bits up to the highest one that is set.
Not(a) == IF a <= 0 THEN 0 ELSE a ^^ _FoldLeft(LAMBDA mask, n : mask | shiftR(mask, n), a, <<1, 2, 4, 8, 16>>)
====
