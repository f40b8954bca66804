# H301: a gateway served its old certificate until it expired

> **Current.** Fixed.

**How it shows.** Fifteen seconds after the files were renewed, both ports still showed the old serial number. etcd serves the new one at once. Its `/version` and `/health`, which probes and client libraries ask for, got no answer either.

**Fix.** The certificate, its key and the CA are read for each handshake, and parsed if their bytes differ. That needs no timer, and no trust in a file's time, which a swapped link or a copy may keep. While the files do not fit together the last good ones serve, with one warning.
Sessions are not resumed, so the new files judge every new connection. The etcd port answers those pages over HTTP/1 and HTTP/2. Steering curl to HTTP/1 in the handshake would have been less code, but would break a gRPC proxy that offers both.

**Tests.** `TestRenewedCertificatesNeedNoRestart` and `TestEtcdsPagesAreServedInEveryProtocol`.
