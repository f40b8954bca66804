# A jump of the union's time ends every open consent

> **Current.**

An independent, model-run test found it, by the script `jump-ends-a-consent`.

**How it showed.** A firm gave a consent for an hour, and the firms amended `set-term start` to two hours ahead. The payment got 403, and nothing was paid.

**Cause.** A consent has only its expiry, in the union's time, and the decider holds that against its clock.

**Still open.** No mend was built. To count by age, a consent would have to carry its life and the decider's age when it was given, and the memo that it is spent would have to last as long. That changes what firms sign and verifiers read. A mistake there would let a consent pay twice, where today the firms only have to sign again.

**Test.** `TestAConsentOutlastsAJumpOfTheUnionsTime`, which is expected to fail.
