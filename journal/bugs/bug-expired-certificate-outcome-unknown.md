# An expired certificate gave "outcome unknown"

> **Current.**

Found by an independent, model-run test: `expired-certificate-outcome-unknown`.

**How it showed.** Each `ledgerwatch put` with an expired certificate exited with 6, though the gateway had refused the handshake.

**Cause.** In TLS 1.3 a caller has its connection before the gateway judges its certificate, and the commands did not look at the alert.

**Mend.** A certificate that either end refuses is a denial that says so, in all commands. A door with TLS answers plain HTTP with 400 and the names of the flags, where it closed the connection.
A gateway also keeps a valid certificate of its own if the file is replaced by an expired one, and warns.

**What remains.** If the connection breaks under a large request before the alert is read, the outcome is still called unknown.

**Tests.** `TestACommandNamesWhyAGatewayHasTurnedItAway`, `TestRenewedCertificatesNeedNoRestart`.
