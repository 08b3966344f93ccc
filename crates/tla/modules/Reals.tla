---- MODULE Reals ----
EXTENDS Integers
Real == _Unsupported("Real")
Infinity == _Unsupported("Infinity")
a / b == _Unsupported("the division of real numbers")
====
