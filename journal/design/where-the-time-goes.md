# Where the time goes

## The question

On 32 cores every member is equally fast, a barrier costs nothing and loopback is free. So a local run cannot tell whether 600 small machines
spend a large run on computing, on sending, or on waiting for the slowest. That decides what to speed up first. The same fleet also shows whether
the log with fixed members forms, and elects a leader, with 600 voters on one core each.
