# A2077: a lie behind a cut

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** Both followers were cut off for 20 s, and the leader signed a false answer for a gateway. No caller was misled, but 60 s after the cut the leader was still trusted.

**Cause.** A client sent such a vouch to the other members once, and forgot it.

**Fix.** A client keeps it until a server of another firm than the signer's says that it has judged it (`Judged`, protocol 7), or `retention` has passed. It sends it again after a second, and then at least every 16 s.
What has needed that is also kept in the client's directory. An older server says nothing, so the client stops once it has heard from one and has sent it the vouch again.

That alone would not do. A leader that is cut off goes on making entries, so its answer may name a ledger that nobody else ever gets. The challenge for that left the read out, and the entry alone cleared the liar.
It now has the read, unless the witness's own records bear the answer out. A ledger that is shown, and gives another result, becomes the proof.

**What remains.** A liar that does not show such a ledger is suspected, or admits a loss (A400). A client keeps 1,024 vouches from each firm's servers, and sends any more only once (A702).

**Costs.** A frame of 34 bytes for each vouch that is judged. A challenge with a read shows its key to those who relay it, and takes a segment to answer.

**On real processes.** The first script did not check that the rogue had lied, and often it had not: a gateway that has noticed the cut asks for no direct read. With that check, the liar was exposed 12 to 13 s after the cut in three runs of three, and stayed trusted at 13fd760d.

**Tests.** `TestALieThatIsToldBehindACutIsProvenAfterIt`, `TestAStrayIsHandedInUntilAnotherFirmHasJudgedIt`, `TestTrueAnswersAreHandedInOnlyUntilTheyAreJudged`.
