# decoy-vouch-stops-shards: a follower showed another vouch than the one that it had acted on

> **Current.** Fixed.

**Who found it.** An independent, model-run test on real processes, with the script `decoy-vouch-stops-shards`.

**How it showed.** A leader forks. Under the same seal it first gives each follower a second vouch for that entry, which names the epoch before. Two to four shards of 32 stopped for good, though the leader was exposed and all others restarted.

**Cause.** A follower leaves its side of a fork only if the other shows the leader's vouch for the other side. That one looked in its log by shard, entry and process, and took the first, which was the decoy.
The same look-up served a restarted closer, the waiver of a watermark, and the tail that a disk shows for a restore. There a decoy made the disk show no tail.

**Fix.** The look-up takes an epoch and a seat, so it matches every field that a taker checks, and no caller can leave one out. The witness's own look-ups already checked the epoch.

**Rejected.** To store the vouch's place in its parcel with the entry would change the format, and would not help shards that are stuck already. Their logs still have the true vouch, so with this fix they close once the two followers run it.

**Cost.** None.

**Test.** `TestFollowersCloseThoughAForkCameBehindVouchesOfAnotherEpoch`, also with both followers restarted.
