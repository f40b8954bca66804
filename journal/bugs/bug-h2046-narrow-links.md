# H2046: fetches starved on a narrow link

> **Current.** Fixed. Found by an independent, model-run test of the core.

Each answer had a fixed wait, whatever its size and whatever was queued before it. One that came later was thrown away, and asked for again behind the copies still on their way.

| | Before | After |
|---|---|---|
| A stand-in fetches 2.5 MiB at 25 Mbit/s | 23 to 29 s, up to 101 MiB sent | 1.4 s, 3 MiB |
| A refill of 187 MiB at 40 Mbit/s | 95 to 110 s, over 420 MiB | 45 s, 190 MiB |

The figures after are of one run each.

Entries that come late, or that a cancelled fetch already had, are now kept by their hashes for the next fetch: up to 32 MiB for a server, until none has come for 30 s.
A want that is not urgent waits longer by twice what other firms' large answers have lately taken, up to a minute. A source's own answers do not count, or a rogue could draw its turns out.

A want of records also outlasts a new epoch in which the server has no seat. Without that, half of 8 seeds fetched up to twice the bytes, as the epoch that followed the restart cancelled all 16 wants. With it none of 24 did.

To open fewer wants when answers are slow was the other way. One slow rogue could then have throttled a server's whole refill.

**Limit.** The transport does not say that part of a frame has come. So if even the first answer outlasts the wait, one round of records is still fetched twice.

Tests: `TestAStandInGetsItsBaseOverANarrowLink` and `TestARefillOverANarrowLinkFetchesLittleTwice`.
