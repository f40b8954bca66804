# A stand-in filled its own disk with records that nobody needed yet

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `stand-in-fills-its-own-disk`.

**How it showed.** A stand-in with 59 MiB free began to fetch 100 MiB once `absence` had passed. It filled its disk and exited, so one crash cost a second server.

**Cause.** Only a server with no seat looked at its room before it fetched.

**Fix.** A fetch that only `absence` asks for begins and goes on only while the disk has room.

**Cost.** The shard has two full members for longer. A fetch that the shard needs in order to serve still takes what room there is.

**Test.** `TestAStandInWithNoRoomFetchesNoRecordsThatTheShardCanDoWithout`.
