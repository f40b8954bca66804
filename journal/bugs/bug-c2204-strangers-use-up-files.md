# C2204: idle strangers crashed a councillor that had 1,024 files

> **Current.** Fixed.

**Found by** an independent, model-run test of the core and the record.

**How it showed.** With 1,100 silent connections, the councillor could not open its log, and panicked.

**Cause.** Up to 1,024 handshakes could be under way, whatever the limit on files.

**Fix.** They get at most a quarter of it.

**Limit.** Members' connections and the index's files do not follow that limit, so a large union still needs the supplied units' 65,536.

**Test.** `TestStrangersLeaveMostFilesFree`.
