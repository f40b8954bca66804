# K9: colluders beside a stand in

> **Current.** Fixed, once a third server catches up. Beyond 16,384 results for each client that is a sample.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** Two colluders' lie beside a stand-in was proven only by an audit or spot check. Even a home server that came back, replayed the ledger and found another root only froze its copy.

**Cause.** No honest member runs those entries at the time. The one that does so later has fetched too few receipts to build a proof.

**Fix.** A witness whose copy has diverged asks each member in turn for the receipts that it keeps, and the stand-in has one for each checkpoint. It replays from the last root that is its own to the first that is not.
The proof is the old `WrongResult`, so nothing new can convict. A walk is at most two segments long, and walks grow rarer, down to one in twenty minutes.

**A false result** that leaves the state true is seen only by its client, which cannot tell. So the client [keeps what the two have signed](../../internal/session/checking/unconfirmed.go), and asks the shard's other servers about it in `Doubts`.
One that has caught up looks a read up among the key's versions, and remembers the results of the last 50,000 entries that it ran to catch up. The client hands in only what is refuted, and the proof is again `WrongResult`.

| Other option | Why not |
|---|---|
| Hand every kept result in | Each is a replay. At a server that has filled, each would be a challenge to an honest signer, with an answer of up to 2.5 MiB. Hence the finding "cannot tell" |
| Each stand-in fills at once | For one firm's outage that is an eighth of all copies, 1.5 TB |
| The stand-in's vouch repeats the results | It changes the receipt, and misses direct reads |
| Keep every result | With one firm away for ten minutes at the peak, about 20 GB |

**Cost.** Up to about 20 MB in a client and 8 MB in a server. One or two questions of about 50 bytes for each kept result, and one every 4 s for each shard that waits.

**Limits.** A client that restarts forgets them. A get that wants no receipt checks only a sample of seals, so its lie may be unsigned. An answer that names a ledger up to 1,024 entries ahead is judged only once the true one is as long, and holds up those behind it.
If the third server has lost its disk, no honest server has the state before the lie. One that fills can refute a read, but only challenge it, and two honest servers that have lost their disks answer as the colluders would ([A400](../../docs/threat-model.md#misconduct-with-no-proof)).

**Tests.** `TestAServerThatCatchesUpProvesTheFalseRootOfTwoColluders`, `TestTwoColludersFalseAnswerBesideAStandInIsProven`, `TestTrueResultsBesideAStandInAreAskedAboutAndForgotten`, and on real processes `TestLongAServerThatReturnsExposesTwoColludersBesideAStandIn`, with `collude` and `collude-directly`.
