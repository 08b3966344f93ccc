# Sole owners were evicted in turn on overloaded machines

At a load of 150 on 32 cores, a run on sets had seven evictions for slowness. Its only busy member got a fraction of a core, and the detector assumed that any other would get a whole one. So it evicted the member, and then each successor.

Idle members give no evidence of their speed, so the first eviction cannot be told from that of a worker that really is slow. A slow successor is evidence. It may now waste ten times as much as its predecessor did, so the evictions grow with the logarithm of the run's length.
Members that share the states evenly are compared with each other, and are not affected.

Idle members do give evidence if they take random walks, since those use all their threads. The share of a core that the median one gets now stands for the successor's, and the owner wastes only
what that would gain. Without walks, as with under 512 MiB of memory, the first eviction remains. A probe that spins for the purpose was not built: it would load machines that are overloaded already.
My first version also counted owners that wait at a barrier. Their walks get only 5% of the time, so a member with a tenth of a core seemed the fastest, and stayed.
