---- MODULE Functions ----
EXTENDS Integers, Folds
\* The definitions in ../community/Functions.tla replace these.
FoldFunctionOnSet(op(_, _), base, fun, indices) == _Unsupported("FoldFunctionOnSet")
IsInjective(f) == _Unsupported("IsInjective")
FoldFunction(op(_, _), base, fun) == _Unsupported("FoldFunction")
AntiFunction(f) == _Unsupported("AntiFunction")

Restrict(f, S) == [key \in S |-> f[key]]
RestrictDomain(f, Test(_)) == Restrict(f, {key \in DOMAIN f : Test(key)})
RestrictValues(f, Test(_)) == Restrict(f, {key \in DOMAIN f : Test(f[key])})
IsRestriction(narrow, wide) == DOMAIN narrow \subseteq DOMAIN wide /\ \A key \in DOMAIN narrow : narrow[key] = wide[key]
Range(f) == {f[key] : key \in DOMAIN f}
Pointwise(f, g, T(_, _)) == [key \in DOMAIN f |-> T(f[key], g[key])]
Inverse(f, S, T) == [value \in T |-> CHOOSE key \in S : value \notin Range(f) \/ f[key] = value]
Injection(S, T) == {f \in [S -> T] : IsInjective(f)}
Surjection(S, T) == {f \in [S -> T] : T \subseteq Range(f)}
Bijection(S, T) == {f \in Injection(S, T) : T \subseteq Range(f)}
ExistsInjection(S, T) == Injection(S, T) # {}
ExistsSurjection(S, T) == Surjection(S, T) # {}
ExistsBijection(S, T) == Bijection(S, T) # {}
SumFunctionOnSet(fun, indices) == FoldFunctionOnSet(+, 0, fun, indices)
SumFunction(fun) == FoldFunction(+, 0, fun)
====
