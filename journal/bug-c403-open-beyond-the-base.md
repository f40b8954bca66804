# C403 and H404: records with no receipt, and a seat for an absent server

> **Current.** Fixed.

Three of 4,500 seeds broke a promise. None lost a write or gave a wrong answer.

**C403.** A copy had fetched the records at a checkpoint, and not the entries up to their receipt. A new era made it forget that receipt. Its base lacked the records, which cannot be undone, so the server stopped on an invariant.
There were two notions of what is final in a copy, and the member used the narrower. It now freezes by the one that the store enforces. Test: `TestRecordsThatABaseLacksAreFrozenThoughTheirReceiptIsNotReached`.

**H404** was the simulator's fault. Its firms signed a `recover` that seats a server which it had switched off for good. `status` names only servers that answer.

**H800,** found beside them by the scenarios' twenty seeds: a leader that ignored an amendment was given a busy server's patience, 8 s in all, though its receipts showed that it was not held up. It now gets 5.
