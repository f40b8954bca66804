# A1227: an answer as of an earlier entry could convict an honest follower

> **Current.**

Since a client may ask a member again as of an entry, an answer can name a ledger as short as the member's newest receipt. A follower takes up to a whole window of entries beyond that receipt,
and a vouch or answer that lies a whole window behind an earlier one is a proof. So one firm could frame it: its leader withheld receipts for just 1,024 entries, and its client asked about the key of the first.

A member now declines such a read. No released build had the bug. The test is `TestNoAnswerAsOfAnEarlierEntryIsARetreat`.
