# An evicted server's disk was never salvaged

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `evicted-disk-is-never-salvaged`.

**How it showed.** A shard was restored, and its lost server evicted. The machine turned up with 30 acknowledged writes that the union lacked. Its server logged "serving", and nothing else.

**Cause.** A copy is salvaged when peers show it the new era, and peers ignore an evicted server.

**Fix.** A server that its charter shows as evicted [goes by the charter alone](../../internal/server/evicted.go). It saves what lies beyond each restore's base, changes no copy, and exits with the folder's name, until the files are signed off. The manual now has the eviction come after the salvage.

**Cost.** It must be given a charter that has the eviction. A survivor's `recover` alone gives no file, as it loses nothing.

**Test.** `TestAnEvictedServerSalvagesItsDiskByTheCharterAlone`.
