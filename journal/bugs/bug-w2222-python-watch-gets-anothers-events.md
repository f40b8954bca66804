# W2222: a Python watch was given another's events

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** A watch timed out while a shard stalled. The program's next watch then got the first one's events, and none of its own.

**Cause.** The library gives each `created` to whichever watch waits at that moment, and the gateway sends that only once it has a fresh revision.

**Fix.** If Python's stream has brought another creation before a watch is answered, the late answer is not sent, and the stream ends. Answering at once would let a watch miss writes that follow its creation.

**Cost.** The stream's other watches get an error too.

**Limit.** An answer that is on its way as the time-out ends is still mistaken, as from etcd.

**Test.** `TestPythonIsNotToldLateThatAWatchIsCreated`.
