# W1220: a step that was sent again made a get stale

> **Current.**

A transaction whose add waits for its turn stays unfinished, and any step of it saves all its keys again. For a key that it had only compared, it has no account. If others were adding to that key by then,
the reference took the missing account to mean that all their adds had been refused, and marked the key as settled through the clock. A get then gave the payer's old balance while the payee had the money,
and named a revision at which that was false. Any client that may read or credit an account could bring this about, and so could a leader's own inquiries.

Now only a stake with the account moves that mark. This changes results, so it is in version 3 of the rules, and **an older union has the bug until it amends `set-term rules 3`,** as `status` advises once all its servers are ready.
So that no new union begins with it, a founding charter can now name its rules, and `charter draft` names the newest. A charter without that field keeps its hash.

We looked for a mend that needs no amendment. A client cannot tell a false mark from a true one. It could wait until the whole shard is settled, but then one stalled transaction would stop the gets of every busy key there.

A later independent, model-run test of the documented limits showed that it needs no rogue, and that there is such a mend after all: [a get that locks](bug-k6-get-amid-adds.md). Upgraded clients have it under all rules.

It was found by reading. The simulator replays steps, but none of its transactions compares one account and adds to another. `TestAStepThatIsSentAgainSettlesNoKeyThatOthersHold` holds each version of the rules to its own result.
