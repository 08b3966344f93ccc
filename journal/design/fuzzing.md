# Fuzzing

## Problem

The first fuzzers were seeded mutation tests: one or two edits of a valid input, without feedback. About
20 million cases found nothing, but such mutants stay close to their originals. [`fuzz/`](../../fuzz/README.md)
adds libFuzzer, which keeps every input that reaches new code. Both kinds now call the same checks.

## Design

| Question | Tried | Chosen |
|---|---|---|
| Mutating models | libFuzzer's byte mutations with a dictionary of keywords. `search` ran about 440 inputs per second and core, and reached 39,183 edges in 11 minutes. | Three mutations in four edit a line or swap a token for one of its kind. About half of such mutants of generated models are valid (158 of 320). The rate fell below 50 per second, and coverage rose to about 41,000 edges. The campaigns shared a corpus, so the gain is not isolated. |
| Tracing comparisons | On, the default. Its callbacks took 40% of `batch` and 47% of an input of `search`. | Off. `batch` went from 9 to 23 inputs per second. |
| The oracle for models | The absence of internal errors. | The reference checker's verdict, counts and counterexample length, and the interpreter's successors, for models of at most 200 states. |
| Caught panics in `batch` | Aborting on any panic gave 5 inputs in 10 minutes: a tag or a core outside its range reached a bounds check or an assertion before the ledger's check. | They are allowed, because the engine reports them as internal errors, and native code is total on any state. A checksum per batch would repeat what TLS does, and hide the decoder from the fuzzer. |
| Sanitizers | None; AddressSanitizer needs nightly Rust, and would not instrument generated code. | Debug assertions, overflow checks and Cranelift's verifier are on. |

## Results

The sums of up to four campaigns per target, on several commits of one day and a heavily loaded machine.
The limits were 2 GiB of memory, 1 GiB per allocation and 30 s per input (10 s for most of `search`).
The corpus started from generated inputs, the model library and public models.
Edges include those of libraries and of the target's setup.

| Target | Executions | Core-seconds | Edges | Crashes | Timeouts |
|---|---|---|---|---|---|
| `front_end` | 2,218,027 | 2,828 | 7,462 | 0 | 0 |
| `search` | 865,503 | 8,890 | 41,047 | 0 | 20 |
| `schedule` | 3,780,671 | 2,736 | 6,994 | 0 | 3 |
| `frames` | 52,555,723 | 1,017 | 6,288 | 0 | 0 |
| `batch` | 40,596 | 2,787 | 15,855 | 5 caught panics | 0 |
| `report` | 21,945,684 | 1,023 | 14,754 | 0 | 0 |
| `checkpoint` | 9,747 | 2,141 | 16,374 | 0 | 0 |
| `tuning` | 36,767 | 1,081 | 17,654 | 0 | 0 |

No input gave a wrong result, an uncaught panic of the product or an allocation over the limit.

- **Timeouts of `search`.** `fleetcheck check` ended 19 of the 20 models within 3 s, 17 of them at the step limit;
  the time was the instrumented interpreter's. The other has rulesets over `scalarset(64)`, and spent 24 s mostly
  in compilation, in the dev profile.
- **Timeouts of `schedule`.** The replay of an endless loop runs until the interpreter's limit of 2^28 steps,
  which takes 22 s. The search that confirms a liveness violation expanded a whole batch of up to 16,384 states
  before it read the first failure, so it could spend that time in each. It now skips the states after a failure.
  The single wait remains.
- **A wrong check.** `front_end` expected a position in every error, but the refusal of UTF-16 has none.

At f7bd8bb, each target ran again for 240 s from its grown corpus: 21.4 million executions, of which 20.8 million were
of `frames` and `report`. There was no crash, timeout or allocation over the limit.

## Not covered

- `batch`, `checkpoint` and `tuning` plan and run a search per input, so they reach only tens of inputs per second.
  `checkpoint` rarely gets past a record's checksum.
- `frames` applies log commands, but only decodes other messages. The worker and scheduler state machines receive
  mutated messages in the protocol's simulator (`mutated_frames_never_crash_a_node`), without coverage feedback.
  Stolen chunks and the log's file have no target.
- Inputs are at most 16 KiB. The tests of the language's limits cover larger ones.
- Coverage of `search` was still growing.
