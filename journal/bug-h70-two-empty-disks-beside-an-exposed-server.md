# H70: two empty disks beside an exposed server show as a failed election

> **Current.** Open. The shard is right to wait, but `status` gives the wrong reason.

**How it shows.** One of a shard's servers is exposed, and the other two start on empty disks. The shard serves nothing. `status` gives the reason `election`, advises restarts, which cannot help, and has no `needed_amendment`.

**Cause.** Nobody hears the exposed server, so neither empty replica is shown a signature of its own, and neither knows that it has lost data. Each says only that it is empty, and has no majority ([stalls.go](../internal/server/stalls.go)).
The gateway calls a shard `empty` only if all three holders say so ([shards.go](../internal/gateway/shards.go)).

**How it might be mended.** An empty replica that may not found the shard could give the reason `lost` if each peer is empty too, or is exposed or evicted. Or the gateway could count such a server among the empty ones.
Neither has been tried. The advice needs care, as the only copy that is left is a rogue's.

**What to do.** Keep the exposed server's disk, and go on as if [three logs were empty](../docs/operations.md#three-logs-are-empty).

**Test.** `TestStatusNamesALossBesideAnExposedServer`, which is expected to fail. It demands the first of those two ways.
