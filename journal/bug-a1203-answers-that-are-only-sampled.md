# A1203: answers that are only sampled

> **Current.** Fixed, for a false record. A true one from a false ledger, or given while a transaction is pending, is still only sampled.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it showed.** A follower lagged by one write in 300 reads, and then gave a false record, which a write had overtaken too. It stayed trusted.

**Cause.** Such answers are nearly always true, and at the peak there are 14 for 100 gets, so clients handed in only two a second.

**Fix.** The client asks another member whether its own copy bears each out (`Doubts`, protocol 7). That takes the key and 40 bytes, no signature and no replay. What neither of the other two bears out is handed in, as before.
One that a second member has given too needs no question. The same serves for the answers to a failed read beyond the pace, so true answers cannot crowd out a false one.
Nothing new convicts. A rogue that denies true answers only has the third member asked.

**Options not taken.** To hand in one signed answer for each ledger costs about 600 bytes and a signature at each of two witnesses, and a rogue can make every read such a one.

**Cost.** About 75 bytes and one look-up for each such answer: by that count, 1% of the data at the peak mix. With four servers, 16 shards and 6,000 calls a second, `audit_ratio` was 1.7%, and 1.9% with a firm killed; at 13fd760d it was 1.8% and 2.2% (one run each).
Older members cannot be asked, and get the sample.

**Open.** The ledger of an answer that was accepted is only sampled (`TestATrueRecordFromAFalseLedgerIsProven`). The caller's result is right. To doubt each would hand in a leader's true answers whenever its followers lag, and so stop direct reads just when a union is overloaded.

**Test.** `TestAFalseAnswerAmongManyThatWereOvertakenIsProven`, with the rogue `lie-in-lag`.
