---- MODULE Naturals ----
Nat == _Nat
a + b == _Add(a, b)
a - b == _Subtract(a, b)
a * b == _Multiply(a, b)
a ^ b == _Power(a, b)
a < b == _Less(a, b)
a > b == _Greater(a, b)
a <= b == _LessEqual(a, b)
a >= b == _GreaterEqual(a, b)
a % b == _Modulo(a, b)
a \div b == _Divide(a, b)
a .. b == _Range(a, b)
====
