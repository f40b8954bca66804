# Attacks on founding by agreement

> **Superseded** by [verify-then-act.md](verify-then-act.md): a witness now starts only at a certified checkpoint, so no stream is founded by agreement. The code that this describes is at f721e62.

## The problem

A stream whose past cannot be audited is founded once its replica agrees with the witness's own. fe61dd6 mended one hole in that, found
late: a restart or a snapshot from before the agreement. So someone who had written none of it attacked the rest. Every row below worked
at e8a0f41, for one rogue firm, and has a test in `agreeing_test.go` or `inventions_test.go` in `internal/server`.

| The attack | What it achieved | Now |
|---|---|---|
| Lead as a last resort on invented records, log a false reply, discard the records, agree, and only then send the reply | Accepted as fresh, confirmed by both witnesses, and nobody suspected | No position up to the agreement is fresh |
| The same, to a client that hears from no witness in time | Confirmed | `Confirm` fails |
| Sign that reply again as the next incarnation's, whose first segment reaches back to it | Accepted and confirmed | Nothing before an opening is fresh, confirmed or borne out |
| The same lie on a handover that is admitted lost, shown after the witness has restarted | Borne out, as the loss of that handover was known only in memory | It is worked out again from the disk |
| Keep a read waiting while the invented record is overwritten and a root is taken | Agreement looked at no pending reply. (Shown for `Replica.Within`, not played to the end.) | A replica that owes a read from an earlier root does not agree |
| Keep an invented stream from one resident until two others have released it | That resident began its audit after the opening, and took it as founded | Skipping released history puts a stream in doubt |
| Answer with the true stream's releases, and go on from an invented checkpoint | The same | The same |
| Be the first that a witness hears after a plain restart, with a released handover | Founded on trust | Trust takes an empty replica, or the witness's own release that it has forgotten |
| Be the first that an empty one hears, and explain much later | The same | Trust ends when its replica has caught up |

The second half is the graver. A founded stream's snapshot is installed, and with five firms two outside witnesses can give the releases,
so that neither resident has seen the stream (reasoned; the tests have four firms).

## Replies from before an agreement

Honest servers give them: one witness has founded the stream and acknowledges, while the other is away.

- **Never confirm them.** That loses honest receipts, which is the fault that 89fc321 mended.
- **Confirm them unless the replica has discarded its records since.** A rogue can overwrite the invented record with a true write instead.
- **Compare them, and say so** (chosen; the only one built). A verdict now says up to where the witness cannot vouch for the records. The
  follower that let an honest reply go had founded the stream before, so it can. A client gives up a receipt for which neither does, and logs that.

A true reply can end that way too. At 8548666 clients logged it 8 times in 2,100 runs of the simulator. In two earlier runs that we read, the reply was a former holder's,
one witness had skipped to it, and the other was exposed or had released it.

The receipts of a stream that ended in doubt no longer wait for a later one to agree.

## Released history

- **Have a release name a hash, and say whether the stream was founded.** That is the real cure, and would end the trust that is left. It changes
  the evidence format and both verifiers, and is not built.
- **Doubt whatever follows a skip** (chosen). A witness that has lost its disk is excepted, since it may need a snapshot with the third away
  (`TestWitnessThatLostItsDiskTakesReleasedHistoryOnTrust`). The price is a new wait: a replica that was away for `grace` needs the third to back its snapshot.

## What is left

The threat model states two limits that came of this. One is that trust, which [second-opinion.md](second-opinion.md) has since narrowed. The other is that agreement compares the log only
from the last root, and that a follower acts on the appends of a leader of last resort; neither gains a rogue more than an admission of loss would. Both are reasoned only.

The simulator has no rogue that invents a disk. Its oracle would count all that such a stream says as lies and demand a proof, where the promise is
only that nobody believes it. So these attacks rest on their tests. Two guards have none: an offer at the very position of the agreement, and a
witness's own testimony from before a skip.
