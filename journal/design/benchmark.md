# The benchmark: fair opponents and unlike models

## Problem

The speed targets are ratios against Rumur and Spin. A ratio is worthless if the other checker is
badly configured, checks a different state space, or is only compared on the model that fleetcheck
was tuned on.

All times here are single runs on a 32-core machine that was running other jobs. They select
settings; `docs/performance.md` holds the results.

## The Promela twin

Natural Promela has a process per actor, and Spin would then store control states that the Murphi
model lacks. The twin is one process with one `d_step` per rule instance, unrolled by macros. It
matches Rumur's states and transitions at `small` (4,661,656 and 28,842,866, plus Spin's initial
transition), and its states at `tiny` and `medium`. Two choices favour Spin: bit fields keep the
state vector at 52 bytes on `small`, and the invariants are one guard, evaluated once per state
instead of after every transition.

| Spin mode | Case | Processes | Seconds |
|---|---|---|---|
| Depth-first | `small` | 1 | 10.8 |
| Depth-first, `-DNOCOMP` | `small` | 1 | 8.6, and 11.9 in a second run with `-w24` |
| The same with `-DMURMUR`, or with `-DSFH -fwhole-program` | `small` | 1 | 11.9, 11.9 |
| `-DBFS`, without and with `-DNOCOMP` | `small` | 1 | 14.6, 16.5 |
| `-DNCORE` | `small` | 3 | 9.8 |
| `-DBFS_PAR -DNO_HC`, with and without `-DNO_TDH` | `small` | 3 | 13.4, 20.9 |
| `-DNCORE`; the same with `-DNOCOMP` and `-z10` | `medium` | 5 | 60.7, 62.4 |
| `-DBFS_PAR -DNO_HC -DNO_TDH` | `medium` | 5 | 95.9 |

Depth-first search beats breadth-first in every pair, so it is the benchmark's default, with `-DNCORE` on
several cores. The gain of `-DNOCOMP` is within the noise. The expectation that `-DBFS_PAR` would be
Spin's best parallel mode was wrong at these core counts. Its default,
hash compaction, is not exact, and neither is bitstate hashing, so both are excluded.

### No result on 32 processes

With `-DNCORE=32`, Spin printed "out of memory" after 571,168 states of `small` and exited with status 0.
It divides `-DMEMLIM` into one heap per process, the benchmark had sized `-DMEMLIM` for the total, and the
first process stores far more than a 32nd of the states. Each heap now has room for all states; unused pages
are never resident. An early stop is now reported with Spin's output.

On 12 processes of a heavily loaded machine, `small` took 14 to 18 s with `-DNCORE` and 9.6 s with
`-DBFS_PAR -DNO_HC`. That reverses the order above, so the benchmark offers both modes.

## Rumur's flags

On `small` with one thread, on top of no traces and `-O3 -march=native -flto -fwhole-program`:

| Extra flag | Seconds |
|---|---|
| None | 118 |
| `--set-capacity 268435456` | 115 |
| `--pack-state off` | 113 |
| Both | 123 |

The differences are within the noise, so the benchmark adds neither. Compilation is left out of
Rumur's and Spin's times and included in fleetcheck's, which understates the ratios on small cases.

## The other models

The goal was 10 to 40 million states each, so that Rumur finishes in minutes.

| Candidate | States | Outcome |
|---|---|---|
| PReach's German, 5 nodes | 22,031,028 | Kept |
| paraVerifier's `flash.m`, `NODE_NUM=2` | Over 47 million, stopped | Too large |
| The same with `DATA_NUM=1` | 5,351,719 | Too small |
| `n_flash_nodata_cub.m`, `NODE_NUM=2` | 789,506 | Too small |
| `n_flash_data.m`, `NODE_NUM=2` | 23,250,490 | Kept, although it declares no invariant |
| Chain replication with 16-bit checksums | 13,782,226 | 987 bits; 24-bit checksums give 1,347 |

Chain replication is wide but redundant, as real wide states are: its logs repeat one another. It
does not measure states with 1,000 bits of entropy. TopSpin is the opposite case: 44 bits, every
rotation rewrites all of them, and its count has a closed form, 11! / 2.
