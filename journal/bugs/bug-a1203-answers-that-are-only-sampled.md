# A1203: answers that are only sampled

> **Current.** Fixed.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it showed.** A follower lagged by one write in 300 reads, and then gave a false record, which a write had overtaken too. It stayed trusted.

**Cause.** Such answers are nearly always true, and at the peak there are 14 for 100 gets, so clients handed in only two a second.

**Fix.** The client asks another member whether its own copy bears each out (`Doubts`, protocol 7). That takes the key and 40 bytes, no signature and no replay. What neither of the other two bears out is handed in, as before.
One that a second member has given too needs no question. The same serves for the answers to a failed read beyond the pace, so true answers cannot crowd out a false one.
Nothing new convicts. A rogue that denies true answers only has the third member asked.

**Options not taken.** To hand in one signed answer for each ledger costs about 600 bytes and a signature at each of two witnesses, and a rogue can make every read such a one.

**Cost.** About 75 bytes and one look-up for each such answer: by that count, 1% of the data at the peak mix. With four servers, 16 shards and 6,000 calls a second, `audit_ratio` was 1.7%, and 1.9% with a firm killed; at 13fd760d it was 1.8% and 2.2% (one run each).
Older members cannot be asked, and get the sample.

**The rest: a true record in a false answer.** An answer could still name a false ledger, or be given while a transaction held the key, if its record was the one that the caller got.
Now every answer is doubted unless a second member has named the same ledger and record. Two things had stood against that.

| Obstacle | Mend |
|---|---|
| A leader's true answers would be handed in whenever its followers lag, which stops direct reads under load | A doubt waits a second first. They leave four times a second, so frames are fewer too |
| Only a replay showed that a key had been locked, so witnesses did one in 5 s | A copy remembers in memory, for 10 s, between which entries each key was locked (`store/holds.go`). Where it says "perhaps", the answer is replayed, with no sampling |

The proofs are the old ones, and the memory of locks only decides whether to replay. So nothing new can convict.
This took `audit_ratio` from 1.8% to 2.2%, under the same load (one run each). A gateway holds up to 131,072 doubts, and a copy up to 65,536 locks of 32 bytes.
The state root in an answer is still not judged. No proof covers it, and nothing relies on it.

**Tests.** `TestAFalseAnswerAmongManyThatWereOvertakenIsProven`, `TestATrueRecordFromAFalseLedgerIsProven` and `TestAnAnswerDespiteAPendingTransactionIsProven`, with the rogues `lie-in-lag`, `answer-far-ledger` and `answer-despite-lock`.
