# H211: a handover in advance was lost with a holder's disk

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of [H205](bug-h205-former-after-the-fact.md) found it, on real processes and with no rogue. A server's key was changed, and its old self was stopped. A holder then lost its disk and was refilled.
A later move made the old self a former arbiter. After one more lost disk the shard confirmed nothing, and `status` asked for that old self.

**Cause.** A holder that cannot ask a former takes the word of both its peers. But they gave it only once the move had made that server a former. One of them was then the successor, and the refilled holder and the successor waited for each other.

**Fix** (`noteAdvanceHandovers` (`internal/server/doubting.go`)). Holders also tell each other who has handed over in advance. One that is new or refilled asks at once, and notes it on the word of both peers, of whom one is honest.
Like any word of peers, it [moves no seat](bug-h201-handover-moves-no-seat.md) without that arbiter.

**Tests.** `TestAdvanceHandoverOutlivesALostDisk` fails without the fix. `TestOnePeersWordIsNoAdvanceHandover` holds it to both peers.

**Cost.** One more list in a `RosterAnswer`, and a row. While such a server has never answered, holders ask each other once a second too, for `grace`.

**Attacked.** Another tester read it, and ran the case again on real processes, with no new attack.
