# H603: a member never learnt of a receipt that only its peer had

> **Current.** Fixed.

**How it showed.** The leader dies when only the full follower has its last receipt, and the stand-in is away for longer than the retention. The stand-in then asked for ever for a state root that had been dropped. That takes no rogue.
A rogue leader could also pad a base, and withhold its receipt from one follower. That one then refused the other's ledger for ever, as too long a tail.

**Cause.** A member took receipts only from its leader.

**Fix.** A member that has seen no receipt for a while asks its peers in turn.

**Test.** `TestAStandInFillsThoughItHasMissedTheLastReceipt` and `TestLongARogueCannotLeaveAFollowerTooLongATail`.
