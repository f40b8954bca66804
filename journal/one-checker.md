# One checker from outside, for the third design

> **Current.** A [review](superseded/replaced-tests.md#the-third-designs-checker) has since made it stricter.

**The problem.** There were two checkers: the repository's, and the reviewers'. Both excused what the third design promises never to do, and both had scenarios
that a stand-in would quietly defeat.

## Options

- **Port the repository's.** It searches for an order of each key's calls, so it must retire a key after six writes in doubt or 1,500 calls. Its verdicts have no numbers.
- **Port the reviewers'.** It orders a key's writes by their revisions, so it needs no search, judges histories and listings as reads, and gives a verdict for each numbered promise.

I took the second, and added the first's scenarios: replacing every server, firms that join and leave, access rules, absences, rot, imports, and plots of two rogues.
**Not carried over:** the timetable for eight machines (`prepare`, `host`, `watch`), which was the only check with real power cuts, full disks and wrong clocks;
two liars at once; equal shares between two flooders; imports with `--since`; the comparison of an export under load with the values that were put; and `audit` and `trace`, which the new core lacked.

## What changed

- **Excuses.** A fork excuses nothing. A `recover` excuses only the shards that it names, and none whose survivor's disk was untouched.
- **Salted digests.** A history no longer shows which put made a version. So no two puts on a key have the same size, and the history's digest must be in the call's receipt.
- **Stand-ins.** Cutting off a member no longer leaves writes on two disks. `amnesia` now waits for writes beside the stand-in, and then pauses every server but the two that are behind.
  Servers that are to fail together are paused first, since a killed one was replaced in under 0.3 s. A scenario waits for the state that it tests, and counts as not played without it.
- **Going back.** Three old disks no longer reach the gateway's guard, as the councillors tell the servers that they are old. `gone-back` rolls back the council too, and shows that a new gateway is served.

## What it found

All with seed 1, on six cores of a busy machine, and in parts, on several builds. It had not yet run whole. No run lost a write or gave a wrong answer.

| Row | Scenario | What happened |
|--:|---|---|
| 12, 35 | Eight unions at once | On starved cores, epochs went on changing for minutes with no fault in force. With four or five unions they passed. Time-outs now follow stalls; eight were not tried again. |
| 12 | Every liar that was tried | An exposed server's stand-ins waited ten minutes before they filled. That is mended. |
| 5 | `invented-snapshot` | After 60 s the rogue has only admitted a loss, and is trusted. Open. |
| 56 | `twin-with-lazy-witness` | No proof in 60 s. The second seal went only to the accomplice, so the fault is probably the script's. Left as it is. |
| 35 | `firm-returns` | On two cores at 4,000 calls a second, six servers of 16 each lacked a leadership after 60 s. Open, and not looked into. |
| 21 | `false-full` | A shard stopped for 60 s. **My scenario was wrong:** it also wiped a member, so the rogue was one of the only two that could close the epoch. The lone rogue is now held to row 21, and `false-full-and-wipe` to all else. |

Each of 21 lone liars was proven at every gateway within 2.0 s.

**`surge` is weaker than it looks.** It measured 1,071 writes a second with 1,024 callers, and then had 91% of three times that answered. So that measure is probably below the true capacity.

## Whole runs

Each played 140 scenarios on one crowded 32-core machine. Neither lost a write, gave a wrong answer or framed a server.

| Seed | Commit | Calls | Broken |
|---|---|--:|---|
| 2 | cea59bc2 | 2,188,080 | Rows 12, 13 and 36 in `two-planned-alone` (H760); 52 in `surge` (H720); 38 in `shares` and `overload`. `endless-ledger` had no chance to strike. |
| 3 | ae4ebbbb | 2,418,021 | Row 38 in `shares`: two flooders had 34,240 and 21,114 calls answered. Row 32 in `graceful`: one put met the end of its connection to the gateway. |

That put came 10 s after the load began, which is when a gateway closes a connection that has sent nothing. We infer that it was a spare one of the caller's pool, and have not shown it.
