# A27: a long invented run puts off its liar's admission

> **Current.** This bug is open. The lie has no effect, and goes on the record in the end.

**How it showed.** A rogue signed in a stream that nobody follows, at the end of 300 short segments from an invented checkpoint. Its witness [traced them back](bug-a5-backdated-lie.md#a-run-from-an-invented-checkpoint),
and the rogue was trusted for longer than the promised minute.

**Cause.** A trace takes four segments a second, and the rogue chooses their number. It must make them all beforehand, since they are joined by their hashes, but each needs only two entries.

**What was weighed.** A faster trace only calls for a longer run. To suspect a server whose trace is long would also suspect an honest one, whose second process has gone on unheard for as many segments and shows each when asked.
A challenge that names the first checkpoint of a run, and not the last, is a change of the protocol, and has not been tried. A rogue that has any released history need not trouble, as it can claim to branch off there, which is A5.

**Test.** `TestLieAtTheEndOfALongInventedRunGoesOnTheRecordInTime`, which is marked as expected to fail. It does demand the admission within two minutes.
