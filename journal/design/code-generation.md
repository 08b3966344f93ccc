# Code generation

## Problem

Every node compiles the model when a run starts, so compile time is part of the time to a verdict.
The generated code then runs billions of times. The targets were well under 100 ms of compilation
for the outbox model on one core, and a small share of a budget of 100 ns per state.

## The design

The IR is one expression tree over flat slots. Its constructors fold constants and carry an interval
and a set of effects, so most range and overflow checks are never built. An optimizer then makes one
forward pass with interval and copy propagation. Read and write sets are taken from its result, so a
rule that copies the whole state to a local, changes two fields and copies it back writes two fields.
Cranelift compiles one function per distinct rule instance, and fused functions for the filters.

## What each step gains

Each row turns one step off and leaves the others on. A figure is nanoseconds per state for one
`filter_rules`, one `check_state` and a `fire_rule` per candidate, with an empty leaf and without the
engine, on the first 100,000 states in shuffled order.

The machine (32 virtual AMD EPYC cores) was heavily loaded, with a load average of 200 to 350, and
separate runs differed by up to 60%. So all variants ran alternately in one process on chunks of
10,000 states, and a figure sums the best of 12 times per chunk. The first row was measured twice:
differences below about 5% mean nothing. The switches were temporary constants in the source;
an example program, since removed, measured the committed configuration.

| Step that is off | outbox | German, 5 nodes | FLASH | chain replication | worker pool |
|---|---|---|---|---|---|
| None | 199, 201 | 111, 113 | 165, 174 | 119, 123 | 103, 105 |
| The whole optimizer | 219 | 145 | 384 | 132 | 116 |
| Always-defined fields | 206 | 140 | 378 | 131 | 111 |
| All lookup tables | 259 | 178 | 280 | 122 | 120 |
| Lookup tables for invariants | 202 | 121 | 165 | 118 | 105 |
| Skipping large conjuncts of excluded rules | 207 | 112 | 164 | 122 | 105 |
| Branch-free small conditionals | 204 | 114 | 165 | 116 | 121 |
| Masked word comparisons, stores and copies | 203 | 112 | 172 | 119 | 106 |
| Written words in registers | 204 | 111 | 169 | 121 | 106 |
| Copying the state two words at a time | 203 | 113 | 165 | 124 | 104 |
| Cranelift's optimizer | 246 | 116 | 210 | 136 | 107 |
| Cranelift's backtracking register allocator | 263 | 120 | 193 | 143 | 113 |

FLASH is the corpus's `paraverifier/murphi-flash.m`. Comparing on codes and folding in the
constructors have no switch, and were not measured alone.

**Always-defined fields.** In Murphi every read may fail, and a conjunct that may fail hides the
conjuncts after it from a filter. So the compiler runs the start states, assumes that the fields
which they all define stay defined, and drops that assumption for each field that some rule can leave
undefined, until nothing changes. On FLASH this cuts the candidates from 21 to 6 per state, and all
6 fire. The price is that generated code is right only on reachable states. It stays memory-safe on
all: indexes are clamped and divisors are guarded.

**Lookup tables.** Most conjuncts read one field. All conjuncts within 8 adjacent bits share a table
from those bits to the rules that they exclude, so the filter is one load per table and word. On
German the filter falls from 66 to 9 ns, on FLASH from 172 to 56. Tables of 10 bits gained nothing.
An invariant clause is violated when its negation, read as a guard, holds, so clauses use the same
tables: German's check falls from 22 to 13 ns.

## Wrong guesses

- Branch-free code, masked updates and registers were expected to matter most. Each gains at most 4%,
  except branch-free code on the worker pool (14%). Limits of 24, 64 and 160 nodes for branch-free code
  measured the same, and 500 made the outbox filter 23% slower.
- The cost of `fire_rule` is dispatch, not the rule: 14 to 20 ns per call on every model above,
  whatever its rules do. Firing one rule on 1,024 states before the next saved 20 to 60% on most
  models, which points at mispredicted indirect calls.
- No threshold for skipping conjuncts suits every model: 16 nodes instead of 32 made the outbox filter
  24% faster and the FLASH filter 16% slower. It stays at 32.

In profiles of whole runs on German, FLASH, the outbox and a queue lock, generated code took at most
6% of the samples and its wrapper under 4%, so the work stopped here. The next step would be
table-driven successors for rules that only store constants, which need no indirect call.

## Compile time

On one core of the same loaded machine, rules and filters together:

| Model | Rule instances | Time |
|---|---|---|
| Outbox | 93 | 30 to 41 ms |
| Slowest corpus model (`n_german2004Lyj_nodata.m`) | 2,792 | 227 ms |
| Generated, two nested rulesets | 65,025 | about 13 s, estimated from a profile |
| Generated, one rule of 20,000 `if` statements | 1 | 16 s for the whole run |

Routines compile in parallel, and instances that became identical share their code. Cranelift's
verifier adds about 50% on the outbox model and runs only in debug builds. Turning off Cranelift's
optimizer, or using its single-pass register allocator, each saves about 10 ms there but makes the
code 23% or 31% slower, so both stay on. Only the separate invariant routines are compiled lazily,
since they are needed after a violation alone. Lazy rules would help only models with tens of
thousands of instances, and were not built.

## Testing

The differential test compares generated code with the interpreter on random models. Those models
are small, so it was also run once on 3,000 seeds in each of four temporary configurations: fields
padded so that states span many words, inlining and unrolling off or nearly off, helpers for every
aggregate, and branch-free code up to 2,000 nodes. No seed disagreed.

A review then found a fault that no random model had shown. Lowering drops the index check in
`a[x % y]` if the range of the remainder fits the array. Where a guard narrowed `y` to 0, that range
grew to the one of `x`, and the optimizer indexed past the state. The rule behind it, that narrower
operands never give a wider result, is now a test over all operators.

A temporary generator without protection against run-time failures (aliases, `var` parameters,
recursion and side effects in indexes) compared 14,000 more models with the interpreter. None
disagreed. Two were refused because an unrolled loop gave each iteration its own temporaries, so
iterations now share them in a large frame.
