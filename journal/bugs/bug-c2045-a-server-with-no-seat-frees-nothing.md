# C2045: a home server with no seat freed nothing

> **Current.** Fixed. Found by an independent, model-run test of storage.

A server restarted with little room, and so took no seats. It followed its home shards all the same, kept 513 MiB of expired ledger, filled its disk and exited.
Only a full member truncated its ledger, and all garbage waits for truncation.

Every copy with records now truncates, unless it is frozen or of an era that it cannot prove. A server with no room and no seat begins no copy.
One that has records goes on following: expiry goes by the shard's clock, so a copy that stood still would never free anything.

Tests: `TestAHomeServerWithNoSeatFreesWhatHasExpired` and `TestAServerWithNoRoomBeginsNoCopy`.
