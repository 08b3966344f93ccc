# Community modules without files

## Problem

15 of 69 sampled repositories need the community modules, which TLC users get in an archive. Here they needed a checkout and `--library`.

## Decision

`crates/tla/modules/bundled` has our own definitions, with the same imports and signatures. A file, also one after the `====` of a module, takes precedence.

| Option | Outcome |
|---|---|
| Ship the published files | Exact, but they are others' text. |
| Add the remaining operators to the overrides, and use those as the modules | The overrides import other modules than the published ones, and would export those names. |
| **Own modules, in which a placeholder stands for each override** | Chosen. The existing replacement applies unchanged, and a placeholder that it missed would be refused, not evaluated. |

TLC orders strings by the first appearance of their text in any module, which affects `CHOOSE`. So each bundled module lists the identifiers of the published one, as the standard modules do.

A test compares every operator with the published definition on all small arguments, including which of them fail. It found two wrong guesses: `Interleave` of two empty sequences, and `IsTreeWithRoot` with a root outside the graph.

## JSON input

The client evaluates the file names and reads the files, which then travel among the modules of the run. So the identity, the hashes, the protection from
overwriting and the transport needed no new field in a stored format. Reading a file when the call is evaluated, as TLC does, would make nodes open files.
The price is that a name must be constant, and that a file behind a false condition must exist.
