# P10: auditing adds over a tenth to the traffic of a lightly loaded union

> **Current.** Open. No fix has been tried.

**How it showed.** At 3,000 calls a second, the outside check measured 11.8% on 16 idle cores, and 8.0% on six. At fc58454 it measured 11.8% and 8.6%, so no repair caused it. At 300 calls a second it is 15%.

**The likely cause.** A server with processors to spare sends smaller batches, so the audit's fixed costs are shared by fewer calls. No answer is wrong for it.

**Test.** `TestLongAuditTrafficIsUnderATenthAtALightLoad`, which is expected to fail.
