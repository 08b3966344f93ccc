# Log validation

## Problem

A log must be checked against a model in memory that does not grow with it, at 100,000 lines a second when
every step is logged, and without a blow-up when some are not.

## Decision

`validate` keeps the set of states that are possible after the last line, and runs the reference interpreter, so that
it serves every language and can name the false conjunct. A depth-first search finds an accepting behaviour sooner, but
must keep the log for backtracking. The set has a bound, and the outcome is undecided only if a bound dropped a state and
the log then fails: any behaviour that is found is a proof, whatever was dropped.

## Partial objects

Version 0.3.0 let an object omit any key, so a service that logged its whole table and lost a row was accepted. But `{"pc": {"w1": "sent"}}` is a documented line.

| Rule | Outcome |
|---|---|
| Exact keys everywhere, with no marker | It breaks every log of partial messages and rows. |
| Exact keys except for records | It rejected the documented line. |
| Any key of a fixed domain may be omitted | Wrong guess: "no row can be lost" holds for the model, not for the system. A total function with a default is the usual model of a table. |
| The keys that the step changed are required | It misses a row that an unlogged step, or a line without the table, has changed. It also makes a match depend on two states. |
| An omitted entry has its initial value | It depends on one state, so the parallel comparison stays. Alone, it accepts the loss of an initial row. |
| That, only in a fixed domain, and only until a line has had the key | Built, and removed. It needed an analysis of fixed domains, a guess at which TLA+ functions are records, and a sequential pass that cost 20%. It still accepted the loss of an unchanged initial row, and of any row of a map that looks like a record. |
| **Exact keys, unless the object has `"...": "..."` or the command allows `partial-object`** | Chosen. |

The wrong guess behind all the earlier rules was that the model can tell why a key is absent. It cannot: `{"alice": 11}` is the same text whether the service
logs its changes or has lost `bob`. Only the author of the log knows, so the log or the command says it. The price is one upgrade step for logs with partial objects.
Murphi records are not exempt, because a record with a field per account is a table too. The marker exists because no path selects an element of a set or a part
of a parameter, and the option alone would switch off the comparison for every table. With the marker available, a missing key is a rejection, not a doubt.

## Unlogged steps

Measured on 100 episodes of the outbox model with `--max-unlogged-steps 2`, in the development profile:

| Version | Every second line, with its changed fields | Two lines in three, with no fields |
|---|---|---|
| Breadth-first closure, 100,000 states | 9.6 s | over 20 s |
| Cheapest first; 8 states, then more | 0.42 s | 0.19 s |

The first version had a worse fault than its time. Once the set was full, no unlogged step could be added at all, although
most members needed far more unlogged steps than the missing one. Now each state carries the unlogged steps that it
needs in total, the closure extends the cheapest first, and it has its own allowance. With that order a small set
usually holds the real behaviour, so a file is read with 8 states, and again with more only if that is undecided.

## Fully logged steps

With all 87 fields of the outbox model in each line (1.7 kB), parsing took 55% of the time and comparing most of the rest.
Lines are therefore parsed in batches on all cores. If a line has exactly one successor, it is assumed to fit, and the
batch's comparisons also run in parallel; a batch in which one fails is run again in order.

A tree per line cost 48 µs of processor time per line on one thread, mostly in moving and freeing nodes. With each value
in one array of nodes it costs 21 to 30 µs, and 7 to 11 µs for lines that hold only the changed fields. These figures come from a
machine with two to three runnable threads per core, on which more threads gained nothing; the sequential thread's share
was 7 µs per full line. Batches of 16 MiB instead of 1 MiB changed nothing but the memory.

## Overlapping the stages

Parsing, running and comparing were three phases of each batch, so 4 cores were 2.3 busy. Lines a second for 100,000 whole
states of the outbox models, on 4 cores of a loaded machine, three runs each:

| Version | Murphi, 1.8 kB a line | TLA+, 0.4 kB a line |
|---|---|---|
| Phases | 64,000 to 77,000 | 24,000 |
| Parsing overlaps the interpreter; TLA+ runs only the logged instance, and caches the actions of each definition | 62,000 to 67,000 | 52,000 to 60,000 |
| Comparing overlaps too, the interpreter's thread frees its own states, and batches have 4 MiB | 128,000 to 162,000 | 71,000 to 102,000 |

Overlapping one stage alone gained nothing for Murphi, against the guess: the threads still slept at two barriers per MiB.
TLA+ is now bound by the interpreter, which is sequential because each step needs the state before it.

On 320,000 TLA+ lines, five later runs read 95,000 to 115,000 a second. The interpreter's thread has a flat profile, led by allocation.

## Chunks in parallel

The flat profile left nothing to tune, so the interpreter had to run on several threads. A line with every variable describes the state from
which the next one starts. Each chunk of 64 lines is therefore applied from a guess that is built from the line before it, and its result
counts only if the previous chunk ends in exactly that state. Otherwise the chunk is applied again, in order. JSON does not tell a set from
a sequence, or a model value from a string, so the guess takes the kinds from the states at which an earlier one was wrong.

For Murphi, half of the time went to reading variables and comparing them. A variable is now skipped if it is equal to the one in the previous
state, and its fields are equal to those of the previous line.

Thousands of lines a second on 4 cores of a loaded machine, in three alternating runs. The logs repeat 12 schedules of an outbox defect.

| Version | TLA+, 300,000 lines of 0.5 kB | Murphi, 200,000 lines of 3.3 kB |
|---|---|---|
| Before | 63, 67, 94 | 87, 75, 109 |
| Unchanged variables are skipped | 80, 78, 89 | 132, 146, 125 |
| Chunks in parallel too | 180, 189, 162 | 111, 149, 118 |

The Murphi interpreter takes 15% of the time, so running it in parallel gains nothing on 4 cores. Both languages now keep 3 to 3.5 cores busy.
