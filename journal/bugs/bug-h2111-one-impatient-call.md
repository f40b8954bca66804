# H2111: one impatient call has hundreds of patient ones refused

> **Current.** Fixed. [Since then](../overload-is-demand.md) no refusal shows an overload.

**Found by** an independent, model-run review of the code.

**How it shows.** A shard's queue is draining, and a call comes whose time-out is too short for it. Hundreds with time to spare are then refused.

**Cause.** Any refusal counts as proof of overload for five seconds, in which every call may wait only a tenth as long.

**Fix.** A refusal shows an overload only if the call had at least half the time of the most patient caller of the last second, counting two seconds at most. Shards, the gate for transactions and the entrance share that rule.
On real processes 576 of 15,500 puts failed beside one impatient call before, and none after, in three runs each.

**Cost.** Beside a patient caller, an overload of callers with under a second is refused by their own time-outs alone, so their queue is longer.

**Test.** `TestOneImpatientCallHasNoOtherRefused`.
