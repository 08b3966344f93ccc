# A search that was resumed in less memory ran out of it

A search under a `VIEW` had once ended as out of memory after it was resumed in 80 MiB. Neon with 3 terms and 4 entries, stopped at 16 million states in 2 GiB and resumed in 80 MiB, did so
in 3 of 3 attempts, within 7 s. The view was irrelevant. I first suspected the long blocks of the first attempt, but the trace ended within the first piece, with a growth of 1 MB every 3 ms
that nothing had charged. That is a dictionary which doubles.

| Cause | Fix |
|---|---|
| Dictionaries were measured and cleared only between pieces, and a piece on one machine lasts 10 to 60 s. A new run of a model with values of 200 bytes failed like that too, in 64 MiB. | A piece that could add more than the free part of their share is expanded in *intervals* of its fractions, and they are cleared between those |
| A resumed member adopted the codec of the first attempt, whose dictionaries had 27 MB | It does so only if they fit its own share |
| Reading any row of a block interned the values of all its rows, so a short interval would have bounded nothing | Only the listed rows are converted |
| Every shard kept the rest of the block in which a piece had ended, decoded and interned. With it, the first interval of a level added 10 MB to dictionaries of at most 5. | That cache is gone. The next piece decodes the block again, but converts only its own rows. |
| A merge assumed that values recur, and so took 28 bytes for a row of that model instead of over 200 | The estimate follows the values for each row of the recent deltas |
| With 25 words that differ in every state, the cheapest codec is one dictionary of whole states. After it was cleared, the keys of a shard seemed to fit, so the shard became warm and interned all its states at once. 300,007 such states exhausted 128 MiB, which 9e36f784 verifies. | Once dictionaries have been cleared, warming counts the whole size of each state. If they have held over a quarter of the stored bytes, the member stops compressing. |

Reading the code showed one more use that grows with the blocks of another member. A merge held at least eight blocks. Now that holds only for blocks of the member's own length. Otherwise it holds
at least two, and reserves their memory. I did not see that end a run.

The length of an interval follows the growth for each entry in the last one, and at most quadruples. While the dictionaries are new, an entry is assumed to add 16 whole states. With ample memory a
piece has one interval, as before. Clearing in the middle of a task was the other option, but queued successors, packed levels and sorted windows all hold ids.

**Why no result changes.** Intervals partition the fractions of a piece as pieces partition those of a level, and the ledger compares the expanded entries with the listed ones and with the level. No entry
outlives an interval: its tasks have ended, their buffers are flushed, and only the last interval queues chunks for thieves. The test hook that clears dictionaries now also cuts every third level into intervals, so the
searches with random codecs and losses in `memory_tests.rs` and `flat_tests.rs` reach this. `cli/resumption.rs` resumes the model in 96 MiB. `cli/resource_limits.rs` has the incompressible states.

Two things remain. Sampling, moving and loading states for liveness intern values too, and nothing clears the dictionaries then. And without dictionaries a sort ranks each word by itself, which is slow:
the model with values of 200 bytes took 72 CPU seconds in 64 MiB, in a build with assertions, against 3 in memory.
