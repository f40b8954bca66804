# K2: evictions, one at a time, lost versions

> **Current.** Fixed. Shown by an independent, model-run test of amendments, upgrades and imports.

Four firms in turn evicted a server, each once the shards were at home again. 144 to 226 of 640 versions were left.
A newcomer must be seated at once, before it has the old versions, and nobody listens to the evicted servers that have them. Nothing made the next eviction wait.

The commands that propose, sign and publish through the union now refuse to evict a server that may hold a shard's versions, until two members that stay say that they are whole.
The council cannot judge that, since it sees no reports. A rogue can deny being whole, and a stolen key may not wait, so `--gone` overrides it.
The cost: evicting a server while another member of one of its shards is down or filling takes that flag.

Test: `TestAnEvictionWaitsUntilTwoOthersHaveTheVersions`.
