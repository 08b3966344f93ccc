# Token workers in a crash loop starved a run

Two healthy workers needed 7 to 16 s for 4,661,656 states. Beside two token workers that were restarted every 3 s, they were at level 23 of 41 after 150 s and 93 losses.
Each process draws a new id, so it had no backoff, and the epoch after each loss admitted the worker that caused the next. The width limit starts at 16 workers.

| Option | Judgement |
|---|---|
| A backoff by token or address | A fleet shares one token, and a pod gets a new address. |
| Admit nobody during a recovery | The looping workers join again after each level, so each level costs a rebuild. Under steady turnover, a long recovery also shrinks the run to one worker. |
| **A minimum session age for each run** | Chosen. A looping process never reaches twice its lifetime, and a healthy one soon does. |

Only a replacement raises the age: a member that connected after the run's first loss. So workers that vanish together delay no successor.
A worker that dies only once it has states lives as long as the age plus a little, so "early" is measured from the minimum age, which then keeps doubling.
The loss of an older member halves it, or the chance early losses of ordinary turnover would take it to its maximum.

A loop with a lifetime above 60 s counts as ordinary turnover. It still starves a run whose recovery takes longer than the interval between losses.

Two smaller bugs of token workers were fixed with it. Only token workers locked their data directory, so one could overwrite the segments of a member;
now every node does. And `revoke-token` accepted a mistyped id. Tokens are issued offline, so the log has no list of them; the last 4 digits of an id are now a checksum.
