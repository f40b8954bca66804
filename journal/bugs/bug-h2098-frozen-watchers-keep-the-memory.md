# H2098: frozen callers with a watch kept a gateway's memory

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** Twelve froze with 1 GiB of replies unread, and every listing of another caller was refused.

**Cause.** A stream counts as a call in hand, and only a connection with none counted as stalled.

**Fix.** So does one that has taken none of its waiting replies for 2 s.

**Test.** `TestAStreamKeepsNoFrozenCallersMemory`.
