# An archive took a slow device for a full one

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `slow-syncs-make-the-archive-lag`.

**How it showed.** Each sync took 12 ms, and none waited for another. Under 1.5 MB/s all three archives lagged by 27 s, with no warning. A restore from them lost 421 of 600 acknowledged writes.

**Cause.** The writer rested 64 times as long as any piece that took 10 ms, if the server's sync did too. That capped it at 0.7 MB/s on any hard disk. `status` warned only from 30 s on, and the alert after three minutes.

**Fix.** [The writer](../../internal/recovery/archive/yield.go) rests only if it already lags by three seconds, and the server's syncs take over 25 ms and three times what they do with the archive at rest.
The rest ends as soon as they are quick again. A rest that does not help raises the estimate of the quiet time. Pieces double while they harm nobody, so a long latency does not cap the rate either.
`status` warns from three seconds on, and the alert fires at the second scrape. The script now loses 0.9 s.

These figures are of a simulated device, with the real pacing. The archive writes two thirds as much as its server.

| Device | Server's MB/s | Greatest lag | Server's mean sync |
|---|---|---|---|
| 1,000 MB/s, 12 ms | 2.25 | 1.0 s | 12 ms |
| 100 MB/s, 12 ms | 30 | 1.6 s | 20 ms |
| 200 MB/s, 100 ms | 30 | 2.5 s | 124 ms |
| 20 MB/s, 1 ms | 6 | 1.3 s | 3 ms |
| 20 MB/s, 1 ms | 18 | grows | 69 ms; 19 with no archive, and 261 with no rests |
| 400 MB/s, 1 ms | 360 | grows | 41 ms; 19 with no archive |

**Cost.** On a full shared device the archive takes more of the room than before, so calls are slower there. The peak was not run again on a real full device. A server that restarts, or takes up a shard, shows the warning until it has caught up.

**What else was tried.** Two simpler rules were rejected on paper. To rest whenever it lags would keep an archive behind for good after one outage. To rest for a fixed multiple, even where that helps, would do the same on a hard disk, where one piece doubles the server's sync.

**Test.** `TestTheArchiveKeepsUpOnAnyDeviceThatCanCarryItsBytes`, `TestCallsComeFirstOnADeviceThatCannotCarryBoth`. They replace the test of the old rule, which demanded a rest whenever both syncs took 20 ms.
