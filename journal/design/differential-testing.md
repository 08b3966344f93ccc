# Differential testing

## The problem

A wrong "verified" is silent. Lowering, the optimizer, native code, the core and leaf split and three
reductions can each lose a state, and the ledger cannot see a successor that was never generated.
Only an independent computation can.

## The chain of evidence

1. Debian's Rumur checks the reference (a tree-walking interpreter and a checker that stores the
   whole graph). It is the only link that also checks the parser and the type checker.
2. The interpreter checks native code per state and rule: outcome, successor, failure line, covers,
   the filters under a random leaf mask, and the read and write sets.
3. The reference checker checks whole runs: verdict, level counts, transitions, covers, length and
   property of the counterexample, and orbit counts. It finds orbits as closures under swaps of
   adjacent values, and fails if a level is not closed, so it also tests the symmetry analysis.
   It cannot notice a symmetric scalarset that the analysis rejects; the corpus and
   `known_reports` have fixed orbit counts for that.

The reference explores each model once and derives the result for any options from the graph.

## The generator

A random program without care fails in its first step, and then tests nothing. Integer expressions
therefore carry intervals and are wrapped into range, and reads of possibly undefined variables are
guarded. A fifth of the models drop each protection with probability 0.06. Eleven templates with
random parameters add the cases on which unsound reductions are known to fail, which random rules rarely form.

| Budget for free variables | Seeds | Safe with 100 states or more | Safe with 1,000 or more |
|---|---|---|---|
| Up to 15 bits (first guess) | 500 | 22% | 5% |
| Up to 18 bits (kept) | 3,000 | 30% | 10% |

Of those 3,000, 38% violate safety, 11% are at least 1,000 bits wide, and 0.9% exceed the limit of
20,000 states and are skipped. Most violations are shallow: 13% of them take 4 steps or more. Choosing
invariants after exploring the model would give deeper ones; it was not tried.

Rumur 2022 needed its own profile. It takes `&` and `|` on some integer operands for Boolean operators,
and crashes on an interval in a ruleset. `--value-type int64_t` is refused, so the profile declares an
unused wide range, which selects 64-bit arithmetic.

## Cost

All times are from a machine with a load average of 30 to 350 on 32 cores.

| Design | Processor time per seed |
|---|---|
| A full `prepare` and the planner for each run | About 650 ms for 20 runs, none with a working symmetry or stubborn reduction |
| One compilation per symmetry and liveness setting, filters cached by leaf mask, a random leaf | 133 ms for 24 runs |

The guess was that Cranelift would dominate the first design. It took 28%; the planner's random walks
took about 40%. One run in 100 still takes the unshared path. Random leaves are also the better test,
because they give splits that the planner would not choose.

Seeds first ran on the rayon pool. A liveness replay that waited there stole further seeds, and the
stack overflowed after a few thousand. They now have their own threads.

## Results

**Combinations.** Seeds 0 to 99,999 gave 99,319 models within the state limit and 2,380,236 runs,
of which 1,014,467 were verified, 120,085 were reduced by symmetry and 113,094 by stubborn sets. No
verdict, count, digest or schedule differed. About 78,000 seeds ran on the product as of `851e3dd`, and the
rest on `961902b`. Another 24,000 seeds (572,727 runs) agreed on `4fd4049`.

The first 100,000 seeds also ran `--witness` about 15,800 times, and seven of them failed. Each had a `cover` or an
`assume` in a function:

| Seeds | Cause | Action |
|---|---|---|
| 22395, 29509 | An invariant called an inlined function with the witness statement, and appeared violated | Already fixed by `b65dc69` |
| 76883 | The same with a function that is not inlined; the run ended in an internal error | Fixed in `514e882` |
| 81051 | A false `assume` statement made both a cover and its negation true, so a hit was reported as never hit | Fixed in `4fd4049` |
| 94637, 96901, 97616, and six of the further seeds | The statement is in a function that is not inlined, and an `assume` discards the step | Not fixed. The run is refused with the reason, as documented, and the test now accepts that. |

One early disagreement was the reference's fault. It evaluated liveness conditions only after safety;
the engine evaluates them with each level, and so reports their failures by a shorter schedule.

**The comparison can fail.** With the proviso of stubborn sets removed, 136 of 2,000 seeds differ, and
65 of them are a wrong "verified". The default 100 seeds include such a case.

**Native code.** 3,000 seeds agree on 21 million rule evaluations, of which 7.7 million fire and 8,218
fail. So do all arithmetic and bitwise operators on operands at the limits of 64 bits.

**Rumur.** 396 generated models agree (4 of 400 were too large), and so do all 203 corpus models
that Rumur measured.

**Replay.** Confirming a liveness violation over 4,782,969 states took 20 s on 4 threads, in 353 MB.
The search stores packed states; the interpreter's own form takes 16 bytes per scalar.

## Not covered

The random comparison runs one member; the protocol's simulation covers several. Generated scalarsets
have at most 4 values. The generator emits no comments, local constants or types, or anonymous records
and enums, which only the corpus and the front end's tests exercise.
