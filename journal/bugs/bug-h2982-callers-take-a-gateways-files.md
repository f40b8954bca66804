# H2982: idle connections took a gateway's last files

> **Current.** Fixed.

**Found by** an independent, model-run test of clients.

**How it showed.** With a limit of 48 to 64 files and a flow of idle connections, a gateway made about three writes a second, and could not save its marks.

**Cause.** Callers got half of the limit, whatever the gateway needed. That grows with the union, so a large one meets the same at a higher limit. The archive of receipts could open 1,000 files under any limit.

**Fix.** The gateway keeps 32 files, two for each server and councillor, and those of the archive, which now has a quarter of the limit, from 74 to 1,000. Callers get no more than the rest. If that is under eight, it does not start.

**Cost.** A gateway that would have run under such a limit now asks for a higher one. It counts the members of the charter that it is started with.

**Test.** `TestIdleConnectionsLeaveAGatewayTheFilesThatItNeeds`.
