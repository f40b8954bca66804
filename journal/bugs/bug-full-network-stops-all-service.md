# An overload of payments on a full network stops all service

> **Current.** Open.

**Found by** [tracing an overload behind a starved relay](../a-starved-relay.md).

**How it shows.** In the simulator, all frames share one queue of 400 kB a second. That carries two payments a second, with under 30 frames waiting. After 3 s of a hundred a second and 10 s of none, no payment is made, and 17,000 to 21,000 frames wait, at each of four seeds.
In a longer run the queue still grew by 700 frames a second, 40 s after the overload. With 3 MB a second and 375 payments, service returned at once.

**Cause.** Once everything is late, the members send more than the network carries, even with no load. Which frames those are was not counted. The simulated queue has no bound, whereas a real connection fills up and holds its sender back.

**Fix.** [Slower polls of the time](bug-late-replies-bring-more-polls.md) were not enough.

**Test.** `TestServiceReturnsAfterPaymentsHaveFilledTheWholeNetwork` is marked.
