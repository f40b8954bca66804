# L3444, H3443: `adopt` said to leave out the newest disk, if it knew one more amendment

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools, at 965a946a.

**How it showed.** A successor was proposed from backups, with a charter that lacked the last amendment. A member's own disk turned up, and `adopt` said to start that server empty.
That lost 33 acknowledged writes, and a revoked client wrote again. Every firm had signed that amendment, and then the succession under the same number, with no word.

**Cause.** The refusal gave only the remedy for a successor that serves. And the record of signatures kept successions apart from their predecessor's amendments.

**Fix.** The refusal says to propose again with that disk. `charter sign` takes such an amendment for a rival.

**Cost.** If the firms had signed one that the lost council never certified, they now need `--instead-of`.

The same test found H3443: `adopt`, `discard` and `backup --keep-disk` opened a directory of later rules. They now check its labels as `serve` does.

**Tests.** `TestADiskWithALaterAmendmentHasTheSuccessorProposedAgain`, `TestAFirmSignsNoSuccessionThatDropsItsAmendmentUnknowingly` and `TestNoCommandOpensADiskOfLaterRules`.
