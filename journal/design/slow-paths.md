# Naming a slow path

## Problem

A result said that a search ran state by state, but not which part of the model made it slow.

## Decision

For TLA+, each thread counts the nodes that it evaluates per formula when no cache has the result, and the values per variable
that have no sampled code. The threads of a process add these to one profile. It names the formula with the most work if the total
exceeds 32 nodes a state, and the variable with the most such values if it has 1,000. These thresholds are estimates, and were not
tuned. Counts cost nothing on a cache hit, unlike a timer around each formula. On a cluster, one member's profile stands for all.

A refused translation to sets returns its one reason: for Murphi the first rule or property that fails, and for TLA+ the feature or the bound.
Listing every possible reason, as an earlier message did, told the user nothing.
