# The last whole checks

> **Current.**

Somebody who wrote none of the store ran `blackbox` on new seeds, on 30 cores of a shared machine. No limit was changed, and no run was replaced.

| Seed | Commit | Scenarios | Calls | Failures |
|--:|---|--:|--:|---|
| 48271 | 7c472667 | 178 | 2,890,293 | Row 63 in `gateway-cheats`, `-mixes`, `-abandons`, `-replays` and `-equivocates`. |
| 60913 | e0351e06 | 178 | 2,939,800 | Row 63 in the first three of those. `surge` did not reach an overload. |
| 77359 | b62d9186 | 178 | 2,932,163 | None. |

Every other row held, but for 18 and 50, which need separate machines.

**Row 63** is [H1502](bugs/bug-h1502-a-wide-transaction-starves.md). The transaction on all accounts was still refused 17 to 19 s after the rogue gateway's death. With the first seed, each of the 47 accounts took part in a new payment within 8 s of it.
Under the same check, 05762c7a's programs broke the row in two runs of four. With the banks' STM payments taken out, one run of e0351e06 passed in about 6 s.
The judge is lenient here: it accepts a success that comes after its 10 s, and one of those passes of 05762c7a took about 17.

**`surge`** had 57% of its calls answered, and counts only if at most half are. Three further unions had been started beside it, to look into row 63.

## Mends that were read meanwhile

- **L1800** left L1820. If the new era wrote such a key, its previous version expired by the abandoned ledger's clock: 256 of 600 did on one store. e0351e06 mends that, and reading it showed no fault.
- **H1760** left H1821. A pause excuses only the shards that got a call in the half second before it. With 0.6 s of quiet first, the script of its test loses 701 calls of 5,500.
- **A1740** showed no fault. But the halving now ends only if a key's revisions rise above `fetchedClock`. A copy that ran on from a false state under 05762c7a did not check that. This was not tried.

## A stricter check (K40, K41)

A success now counts only if it comes within its limit. `compacted` is accepted only of a revision that can be older than the window or a recovery. Six scenarios add payments and watches to rows 10, 32, 33, 38, 47 and 52.

With that check, seed 3101 played 175 scenarios on 61efb061's programs, eight at a time on a crowded machine, in 1,962,893 calls. Every row that it judged held.
It left out the nine scenarios of heavy load, which need cores of their own. On two crowded cores `surge` broke row 52, as the check's own calls expired before it could send them. It held once the check had other cores.
