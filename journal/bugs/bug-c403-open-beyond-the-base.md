# C403 and H404: records with no receipt, and a seat for an absent server

> **Current.** Fixed.

Three of 4,500 seeds broke a promise. None lost a write or gave a wrong answer.

**C403.** A copy had fetched the records at a checkpoint, and not the entries up to their receipt. A new era made it forget that receipt. Its base lacked the records, which cannot be undone, so the server stopped on an invariant.
There were two notions of what is final in a copy, and the member used the narrower. It now freezes by the one that the store enforces. Test: `TestRecordsThatABaseLacksAreFrozenThoughTheirReceiptIsNotReached`.

**H404** was the simulator's fault. Its firms signed a `recover` that seats a server which it had switched off for good. `status` names only servers that answer.

**H800,** found beside them by the scenarios' twenty seeds: a leader that ignored an amendment was given a busy server's patience, 8 s in all, though its receipts showed that it was not held up. It now gets 5.

**H803.** A status said that a copy was frozen up to a second before its disk did. Killed meanwhile, the server refused `discard`. The simulator's operator did just that, and tried again for ever, with a new deadline each time.
That row is now synced at once, and a `discard` that fails extends no deadline. C403's test covers it.

**H804,** which H803 had hidden. The server that a `recover` named first signed its base, and caught up with a better disk while the council was away. The new era then froze the only copy of its records.
It now fetches nothing while it holds a base that the firms have named, unless it [holds that era up](../one-rule-for-disks.md). Test: `TestABetterDiskOvertakesARestoreThatIsSigned`.
