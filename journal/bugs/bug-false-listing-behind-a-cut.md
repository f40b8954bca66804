# A false listing that was seen behind a cut was never proven

> **Current.** Mended.

**Found by** an independent, model-run test, with the script `false-listing-behind-a-cut`.

**How it showed.** A gateway had lost its links to two members. The third passed their claims on, and lied in its own. The caller got the true listing. But 65 s after the links had returned, the liar was still trusted.

**Cause.** A dispute was sent once, and forgotten. A second one within half a second was not even sent.

**Mend.** A dispute is a hand-in like any other in [the client's one queue](../checks-under-load.md). It is kept, on disk too, until its signer or its rival is exposed, or a member of another firm has found the claim true.

**Cost.** A client keeps up to 16 claims of each firm, and sends one of them again each second. Beyond those 16, the ones that witnesses have been offered twice make room.

**Tests.** `TestAFalseListingThatIsSeenBehindACutIsProvenAfterIt`, `TestAContradictionIsKeptUntilAnotherFirmHasJudgedIt` and `TestADisputeIsCalledJudgedOnlyIfItsClaimIsTrue`.
