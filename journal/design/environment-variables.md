# `IOEnv`

`IOEnv` was an empty record. A specification with `IF "WITH_CRASHES" \in DOMAIN IOEnv` was verified for its default bound, whatever the job had set.
`atoi`, which nearly every use needs, was refused.

| Option | Why not |
|---|---|
| Send the whole environment | It holds credentials, and the log keeps a run forever. No two runs would have one identity. |
| Send the variables whose name is a string or field anywhere in the sources | A record with a field `PATH` or `TOKEN` would leak that variable. It misses computed names, and does not notice `Cardinality(DOMAIN IOEnv)`. |
| Let a node ask for a variable during the search | The identity of a run must be known before it starts |

The client analyses the resolved tree. An expression is the environment, its domain, or independent of all unnamed variables. Only an application, `\in`, `\notin` and `\subseteq` turn the
first two into the third, and their key must be a constant; it is evaluated for all values of the bound variables around it. Any other use is refused. So the record
of the named variables gives every checked formula the value that the whole environment would.

A definition is analysed once with unknown arguments, and inlined only if that fails, as for `Get(name, default)`. Inlining every call would be exponential. A recursive definition is not inlined.

The run records the unset variables too. Its result can then show that a misspelled variable was not read, and `replay` does not take from its own shell what the run lacked.
