# L2084: behind nginx, a failed pipe emptied a record

> **Current.** Fixed.

**Found by** an independent, model-run test of clients and connectors.

**How it showed.** `cat no-such-file | curl -T -` through the supplied set-up got 200, and the record was empty.

**Cause.** nginx gathers a body, and passes it on with a length. The gateway knew a stream by its having none.

**Fix.** The set-up adds `Ledgerwatch-Streamed` to a request that came with no length.
Demanding `application/octet-stream` of every empty value would cover other proxies too, but break programs that send `Content-Length: 0`, as the manual says.
Turning off nginx's buffering would end its repeats.

**Cost.** Firms must install the new `nginx.conf`. Another proxy that gathers bodies needs that header too.

**Test.** `TestToolsNginxKeepsTheGuards`.
