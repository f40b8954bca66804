# The model of epochs, and what adding recovery to it found

> **Current.**

## The problem

The third design was checked by a model before it was built. That model left out four things that the product does: followers sign
before they sync, a server skips epochs, a stand-in may hold an old copy below a gap, and `recover` begins an era. Most of the second
design's lost writes lay in recovery, so leaving it unchecked was the wrong economy.

## What we did

The model is now a package whose tests run it, with all four. Followers' nonces and skipping broke nothing. Recovery broke three times.

| Finding | How it was found | Rule |
|---|---|---|
| "Members vouch for no other first entry of an era" bound vouches, and not bases. A rogue offers a longer ledger with an entry of the old era, and an honest closer signs it. A lost write is replayed, and a revision repeats. | A random walk, after 44,680 states. No exhaustive search of recovery that we had run had the three epochs that it needs. | `admit-base`: a closer checks new entries as if it were to vouch for them. |
| A base that the firms take from an old disk's head may be on an abandoned branch. A revision that a client accepted for one write then names another. | Checking that the last rule stops its attack, after 57,688 states. | `recover-final`: the base has a receipt, or leads to a certified base. |
| A sound survivor may be unable to close, because its epoch's base has an entry that only the two lost disks had. | By thought, and confirmed by a search. | `recover-falls-back`: the firms may name a base although a member survives. |

The first should also apply to an entry's time and charter version. The model has neither, so that is an argument and not a result.

Evicting the old members does not fence them, either. If none that is honest has stopped, a client that is cut off with all three reads
stale values (`recover-stops`). No rule at a server can mend that.

## Keeping it quick

A sync as a step of its own multiplies the states. Shortest attacks, found breadth first, in states visited:

| Rule switched off | The first model | With followers' nonces and skipping |
|---|--:|--:|
| `two-results` | 245,751 | 897,353 |
| `answer-epoch` | 5,893,691 | 7,188,997 |
| `stop-answering` | 5,482,404 | 10,551,220 |

That is too slow for every test run. Random walks with a fixed seed would be quick, but any change to the steps could lose the attack.
So a scenario may name the servers of each epoch. Those three then take under 100,000 states each. All but one of the general searches
leave the council free.

## Wrong guesses

- We expected a shard to need no second `recover`. But a survivor's base is on one disk until another member has fetched it, and that disk can be lost too.
- The first switch for `gap-keeps` also made stand-ins with no copy drop their entries, so it "found" an attack that had no gap in it. Read each new trace.

## Later rules

Seven rules that the code gained afterwards now have switches: `again-longer`, `glean-all`, `salvage-seconded`, `salvage-of-last`, `kept-two-words`, `kept-of-era` and `kept-leads`. Reserves need none.

- The scenarios of a stranded member had been all but empty. A member could stop only by signing, which fetched the base first. It now has a step in which it stops without that, and old epochs keep their vouches.
- The first rule for advice compared ledgers by length alone, and had an attack in 17 steps: a tail that a later epoch had abandoned was as long as the true ledger. The product had the same gap, which is [L1524](bugs/bug-l1524-l1525-two-gaps-in-the-checks-of-a-recover.md).
