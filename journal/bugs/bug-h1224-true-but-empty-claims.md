# H1224: a leader whose claims were true but empty stopped every listing and watch

> **Current.**

Two claims count as far as the shorter goes. The defence against a member that always stops short is to choose the pair at random. A rogue had two ways into every pair:

- A leader is always asked while its shard does not seem settled, and that rested on the lower of two unsigned words. It said 0. Now a revision on which two members have agreed counts as settled.
- While a member is in doubt all three are asked, and the first two to agree won. An empty claim is the quickest. Now, if their ends differ, the client waits for a third that is not itself in doubt, and takes the pair that goes furthest.

The rogue signs nothing false, so nothing proves it guilty. It can still make a listing take about three times as many rounds. It is `short-claims` in the lab, and the test is `TestAMemberWhoseClaimsAreTrueButEmptyStopsNoReader`.
