# H2111: one impatient call has hundreds of patient ones refused

> **Current.** Open.

**Found by** an independent, model-run review of the code.

**How it shows.** A shard's queue is draining, and a call comes whose time-out is too short for it. Hundreds with time to spare are then refused.

**Cause.** Any refusal counts as proof of overload for five seconds, in which every call may wait only a tenth as long.

**Mend to try.** Judge overload by the queue, and let a refusal change no state.

**Test.** `TestOneImpatientCallHasNoOtherRefused`.
