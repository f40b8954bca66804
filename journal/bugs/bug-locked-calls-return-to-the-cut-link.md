# With one link cut, a third of a few payments were refused as overloaded

> **Current.** Mended.

**Found by** an independent, model-run test of [the bypass](../whose-lateness.md), with the script `locked-calls-return-to-the-cut-link`.

**How it showed.** Two firms each made four payments a second that put one key. The link from one's gateway to the key's leader was cut. Of its payments 23 and 40% were refused, and none before the bypass.

**Cause.** Only a call that had last gone directly could go round, as any other was taken to have failed at the followers. But a step is also sent again when it has met a lock. That one went into the cut link, and kept its place at the key meanwhile.

**Mend.** A route that has brought an answer has not failed. The script then refused none, in one run. Its p99 was 2 s, against 0.9 s before the bypass.

**Test.** `TestAStepThatHasMetALockGoesRoundACutLinkAgain` fails without the mend.
