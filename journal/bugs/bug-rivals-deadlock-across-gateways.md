# Firms that traded with each other locked in opposite orders

> **Current.** Mended.

**Found by** an independent, model-run test, with the script `rivals-deadlock-across-gateways`.

**How it showed.** Each firm's transactions put its own position and another's. With a fourth action they made 58 to 66% of what they made with three.

**Cause.** [An earlier mend](bug-rivals-begin-at-different-shards.md) sent each to its own gateway's busiest key first, which was its own firm's.

**Mend.** A transaction on up to four shards that knows of two contended ones [keeps to the common order](../../internal/session/txnturns.go). Its wait in its own client no longer counts towards being stuck.

**Test.** `TestFirmsThatTradeWithEachOtherLockInOneOrder`. The fourth action cost 6 to 16% there, and now at most 3%.
