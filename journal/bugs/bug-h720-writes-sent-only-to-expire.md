# H720: at a slow shard, the excess was sent only to run out of time

> **Current.** Fixed.

**How it showed.** In `blackbox -only surge`, more writes ended in doubt than were refused.

**Cause.** There were three, all in the client's session.

1. A shard that said nothing for a second counted as out of service, and an outage sheds nothing. So shedding stopped once the overload was bad enough.
2. Calls then waited until their time was nearly over. One that ran out of time gave its room to the oldest that waited, which left with milliseconds to live and passed the room on. So a window of four let every write through.
3. An overload has members replaced, and each new epoch opened the window to 1,024 again.

**Fix.** A shard may be silent for twice as long as its last answer took, and still count as at work. While answers take over a second, or calls that were sent run out of time, the newest call goes first.
A new epoch keeps the window if a call was shed in the last five seconds.

Refusing any write that has used half its time was rejected by argument: it would halve the outage that a call can wait out.

**Test.** Three against a scripted leader, in `internal/session`:

| Test | Before | After |
|---|---|---|
| `TestTheExcessOfASlowShardIsRefused`, with answers after 1.5 s | 940 of 1,000 writes in doubt | none |
| `TestWritesAreNotSentOnlyToRunOutOfTime` | all 1,000 in doubt | 31 |
| `TestANewEpochDoesNotLetInTheExcess` | 1,024 calls queued at the new leader | at most 300 |

And every run of `surge`, on cores that had much other work:

| Fixes | Answered | Refused | In doubt |
|---|--:|--:|--:|
| None | 39,225 | 19,486 | 48,680 |
| 1 and 2 | 83,852† | 59,877 | 1 |
| 1 and 2 | 67,482 | 89,226 | 0 |
| 1 and 2 | 77,783† | 53,883 | 328 |
| All | 67,577† | 62,224 | 0 |
| All | 41,891 | 65,426 | 20 |
| All | 92,070 | 153,924 | 0 |
| All | 70,477 | 111,143 | 0 |

† The promise held, but the scenario then aborted as "no overload", since over half of the calls were answered in the end.
Some seconds' worth of calls are still under way when the offers stop. We have not found where those wait.
