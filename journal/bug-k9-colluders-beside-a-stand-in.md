# K9: colluders beside a stand in

> **Current.** Fixed for a false state root that a returning server meets. Open for a false result that only a client sees.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** Two colluders' lie beside a stand-in was proven only by an audit or spot check. Even a home server that came back, replayed the ledger and found another root only froze its copy.

**Cause.** No honest member runs those entries at the time. The one that does so later has fetched too few receipts to build a proof.

**Fix.** A witness whose copy has diverged asks each member in turn for the receipts that it keeps, and the stand-in has one for each checkpoint. It replays from the last root that is its own to the first that is not.
The proof is the old `WrongResult`, so nothing new can convict. A walk is at most two segments long, and walks grow rarer, down to one in twenty minutes.

**Open.** A false result that leaves the state true is seen only by its client, which cannot tell. A server that fills, and does not replay, meets no false root, and one that first appears with a new epoch convicts nobody.
To prove those within 60 s, an honest server must run every entry at once. Either each stand-in fills at once, which for one firm's outage is an eighth of all copies, 1.5 TB, or it is sent each segment's nodes, which is far over the budget for audits.
A late proof would need the stand-in's vouch to repeat the results, and whoever catches up to compare each entry with it. That changes the receipt, and was not built. It would also miss direct reads, of which a stand-in sees no result.
For those the client would have to keep every answer until the third full member is back. With one firm away for ten minutes at the peak, that is three eighths of 90 million reads, or about 20 GB. Any smaller store is a sample, which spot checks already are.

**Tests.** `TestAServerThatCatchesUpProvesTheFalseRootOfTwoColluders`, on one witness; the lab has no pair of rogues that keep a false state. `TestTwoColludersFalseAnswerBesideAStandInIsProven` is marked as expected to fail.
