# longer-base-blocks-a-founding: closers signed and proposed what the council refuses

> **Current.** Fixed.

**Who found it.** An independent, model-run test on real processes, with the script `longer-base-blocks-a-founding`.

**How it showed.** As a union is founded, a rogue reports a ledger with one empty entry. Its peers sign that base, and propose it for ever. All six shards in which it was at home had not served after 70 s.

**Cause.** The council takes no other base after epoch 0 than that epoch's own, and closers did not know this rule. A member that has a proposal waits for nobody, so nobody complained.

**Fix.** Closers use the council's own code. `closing.MayFollow` says which ends they may close with. `Proposal.CheckClosing` is asked before a successor is proposed, and again at each step.
So a proposal that an eviction has spoilt no longer hides an earlier one that is good, and the waits for signatures go on.

**Rejected.** A proposal that the council does not certify in time could be a ground. But a slow council would then have every pair marked at once, and no other refusal is left in the same era.

**Cost.** None. The script now ends as void, since it demands that some peer signs the false base. Without that demand it finds that all 16 shards serve after 3 s.

**Test.** `TestAShardIsFoundedThoughARogueSignsALongerFirstBase`.
