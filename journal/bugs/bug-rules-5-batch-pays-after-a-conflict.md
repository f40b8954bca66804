# Under rules 5, a batch paid what it had called a conflict

> **Current.**

An independent, model-run test found it, by the script `rules-5-batch-pays-after-a-conflict`.

**How it showed.** The first copy of a named batch was frozen after its claim. The second answered `conflict`. The record was deleted, and the first woke and paid.

**Cause.** Rules 5 have no comparison that sees a delete, and a conflict did not close the call.

**Mend.** Under rules 5 every conflict needs the call closed, as `short` does. A copy that has joined says `unknown`.

**Cost.** Under rules 5, a named call with a conflict takes one more claim. It says `unknown` for the conflict while another of that payer's payments is refused or in doubt.

**Test.** `TestUnderRules5NoCopyCallsAPaymentAConflictThatTheFirstMayYetMake`.

**Under load.** The tester's load raced copies of about 340 calls for 15 s, while it froze and cut gateways and deleted each record at the first answer. Under rules 6 one run found no wrong result.
Under rules 5, one run before the mend made 2 payments that it had called unpaid, and made 5 twice. One run after it had none of the first kind, and made 13 twice. So double payments are not rare under such a load.
They were [traced and mended later](bug-raced-copies-of-a-batch-pay-twice.md).
