# A joining member had no codec, or a poor one

A member chooses dictionaries from the states that it has expanded. One that joined received its share before it had expanded any, and needed three
times the memory of its peers. If it had stolen some work, its small sample overrated the cost of dictionaries per state. A restart from a
checkpoint loaded every state uncompressed too.

Each level now reports the codec that rests on the largest sample, and the ledger keeps it, so it reaches inventories and checkpoints.
A member adopts it with a new map if its own sample is under a quarter of that, and chooses again only once it has seen as many states.
Only the bit ranges travel; the dictionaries fill as the states arrive.

Sampling the received states was the alternative. It needs a change of codec in the middle of a transfer, when entries of the old form wait in inboxes.

A widening clears the codec in the ledger. Each member then stores a fraction of the states, and would wait too long for its own choice.
