# A call in parts

> **Current.**

A profile of the peak is flat: hundreds of shards take turns, so nearly all that a call touches is in no cache.
Reading the raw timer by a system call took 6% of a server's time, and 10% of a client's. Through the vDSO it takes 0.6%.
