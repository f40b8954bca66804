# H2048: a draining server was never a stand-in

> **Current.** Fixed. Found by an independent, model-run test of amendments, upgrades and imports.

One firm of four replaced its only server, and another firm's died before the new one had started. Two of eight shards stayed stopped, though the draining server ran.
Candidates and reserves were drawn only from active servers. Draining ones now come last among the reserves, the newest first, since most of the older ones are switched off.

Test: `TestADrainingServerStandsInIfNoOtherCan`.
