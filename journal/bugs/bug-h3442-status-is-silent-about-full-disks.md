# H3442: `status` said nothing of disks that could take no seat

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

**How it showed.** All four disks were 97% full, and `status` had no warning, which by the manual means that nothing is urgent. One crash then stopped three shards of four.

**Cause.** A server with a nearly full disk takes no seat. Only its own log and the metrics said so.

**Fix.** `status` warns of each such server, by the rule that the server itself applies.

**Test.** `TestTheStatusWarnsOfEachDiskThatCanTakeNoSeat`.
