# Transitions are fewer than generated states

- **Question:** `transitions` was up to 12% below the states that tlx generates. Are successors lost?
- **Method:** 189 verified configurations of the corpus, against TLC's recorded counts, and six minimal specifications against TLC. tlx was not run.
- **Result:** The distinct states agree in all. `transitions` is TLC's count, or one less, in 105, lower in 84, and never higher. A chain of 10 steps has 10 transitions. TLC generates 11 states, 15 with five initial states,
  21 behind a guard `P \/ Q` with both true, and 31 behind `\E i \in 1..3 : P`. With an assignment under the quantifier, or under a `CONSTRAINT`, both differ by the initial state alone.
- **Cause:** TLC counts initial states, and repeats the rest of an action for each way in which a guard holds. fleetcheck continues once.
- **Decision:** No change, since the repeats have no meaning in the model. `docs/tla.md` lists the difference.
