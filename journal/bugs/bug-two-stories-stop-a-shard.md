# two-stories-stop-a-shard: a rogue kept two honest members from choosing the same line-up

> **Current.** Fixed.

**Who found it.** We did, while listing [the waits for a peer](../waits-for-a-peer.md). It was shown in the simulator only.

**How it showed.** The pair of the two honest members has a mark, from a cut of a second or from a restart. The rogue then sends each of them another report, fifty times a second.
If it complains to each of that one itself, each wishes that the other leads, and their wishes never meet. If it tells each that their pair has an enormous mark, each leaves the change to the other, and nobody waits for anything.
The shard had not served after 15 s.

**Cause.** The policy needs all members to have the same reports. Those that a third member passes on are older than the rogue's next.

**Fix.** Once a change has had no proposal for eight time-outs, a member also pursues with each peer the line-up that follows from those two's reports alone.

**Cost.** Such a rogue stops the shard for about four seconds. A change that is so slow for honest reasons may seat a server that the policy would have left out, and then takes one more epoch.

**Test.** `TestTwoMembersCloseThoughTheThirdTellsEachAnotherStory` and `TestTwoMembersCloseThoughEachIsToldToLeaveItToTheOther`.
