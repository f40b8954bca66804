# A held copy of a batch paid what its repeat had called a conflict

> **Current.** Mended.

An independent, model-run test found it twice, by the scripts `lone-first-copy-pays-a-conflict` and `switch-lets-a-conflict-be-paid`.

**How it showed.** A batch's first gateway froze, and the repeat through another said `conflict`. The records were deleted, and the first woke and paid: 60 payments in one script, and 6 to 8 in the other.

**Cause.** Under rules 6 a conflict needed no closing of the call, since every copy was taken to ask that its records had been absent since the call began.
Two kinds do not: one that pays alone because it may not read some record, and one that has drafted its transaction under rules 5.

**Mend.** A conflict stands without a closing only if no such copy can exist: the union began under rules 6, and no copy pays alone. A copy that leaves the payments to another never closes the call.

**Cost.** A union that has been upgraded keeps [the cost of rules 5](bug-rules-5-batch-pays-after-a-conflict.md): a call with a conflict takes one more claim, and says `unknown` for it if it is raced or has a payment in doubt.
To go by the rules at the first claim would have spared that, but would miss a later copy whose gateway has yet to hear of the switch.

**Test.** `TestNoCopyCallsAPaymentAConflictWhileOneThatSeesNoDeleteIsUnderWay`. Both scripts pass on real processes.
