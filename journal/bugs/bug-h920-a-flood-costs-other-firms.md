# H920: a flood cost other firms their calls

> **Current.** Fixed.

**How it showed.** In `blackbox -only 'shares|overload'`, two flooders had 34,240 and 21,114 calls answered, and other firms' gateways refused 2 to 3% of theirs.

**Cause.** All firms waited in one queue behind the leader. A light client took its slow answers for its own overload, shrank its window to four, and shed what then waited.

**Fix.** [One window for clients and leaders](../one-window.md), and a queue for each firm before the leader's.

**Test.** `TestAFloodDelaysOnlyItsOwnFirmAndChangesNoSeat` and `TestALightClientIsRefusedNothingForTheQueueOfOthers`.
