# A3501: two colluders' false listing goes unproven

> **Current.** Mended for a reader of up to 20 pages a second that keeps running: see [the end](#the-mend). Otherwise open.

**Found by** a model-run review of the threat model. That listed this rest of [K9](bug-k9-colluders-beside-a-stand-in.md) as a limit, with no reason why it has no fix. It has been shown in the simulator, and not on real processes.

**How it shows.** Two members of a shard leave a key out of their claims, and the reader believes them. That takes two rogues, so it is beyond P2. But both have signed the lie, the third member could prove it, and nobody shows it the claims.

**Cause.** A reader asks the third member only if the first two differ.

**Tried.** The client kept a random sample of the pages on which two had agreed. Each second it asked the third member for the same, and disputed any difference. One false listing was among a hundred true ones.

| Pages kept | Seeds of 20 with a proof |
|--:|--:|
| 1 | 1 |
| 8 | 5 |
| All | 20 |

**Why it was not kept.** A page's claim can take 1 MiB, and a watch of every key has one from each shard several times a second. So a busy gateway can keep only a small sample, which catches a habit and seldom one lie.
To check all adds half to the servers' work for readers, and was not measured. Two colluders can also seat a stand-in first, which makes no claims.

**Left to try.** That sample, bounded in bytes, and asked of whichever third server later has the records. An export keeps its claims, so `audit` could check all of one.

**Test.** `TestTwoColludersFalseListingIsProven` was marked. It also showed that the simulator's oracle panicked where it should have reported an honest server's false claim, which is mended.

## Looked at again under rules 5

Nothing was built, so these have reasons and no numbers.

| Design | Why not |
|---|---|
| Check every page with the third member while a budget lasts, and sample beyond it | It would pass the marked test, whose reader is light. One listing of 2,000 shards has 2,000 pages, so at the intended size it is a sample again. |
| Send the third member only the two signed roots | The frame is small, but the member must still read the whole page to compare. A proof also needs the disputed line, so the reader must still keep the page. |
| Need all three claims, as a transaction that only reads now does | A stand-in has no records. That transaction can fall back on a vote, but a listing cannot, so every listing and watch would stop while any server was away. |

All three also fail against colluders who take care. Two members can replace the third in about a second, before they lie or just after, and the stand-in that they choose can judge nothing.
So a sound mend must keep each claim until some third server has that ledger, and have it judged then. Only an export keeps its claims. Having `audit` check those is still the next thing to try.

## The mend

The objections above are to a mend that is not whole. But with none, colluders could lie in every listing for ever. So the client's queue of checks now keeps both claims of each page that only two members have signed (`checking/pages.go`).
It asks whichever third server has a seat for the same page, and again while that is a stand-in, for as long as `retention`. So it does not help the colluders to replace the third. Any difference is disputed like any other.

**Cost.** At most 20 asks and 4,000 lines a second for each client, with no rows, and 4 MiB of its memory. That was not measured on real processes. Gets and writes pay nothing.

**What is left.** A reader that is faster keeps an even sample of 1,024 pages, which catches a habit, and one lie only by chance. The pages are not on disk, so a restart loses those that wait.

**Tests.** `TestTwoColludersFalseListingIsProven` and `TestTwoColludersFalseListingBesideAStandInIsProvenOnceTheThirdIsBack` pass at 20 seeds of 20. `TestTwoColludersFalseListingIsProvenThoughItsReaderRestarts` is marked.

**Keeping the pages on disk** was weighed for the rest, and not built. It needs a new kind of entry in the client's directory: a dispute names a line, and until a third member answers, nobody knows which is false.
That directory is also saved in the background, so a reader that is killed just after its listing, as in the marked test, would still lose the page. To save first would add a sync to every page and to each batch of a watch.
