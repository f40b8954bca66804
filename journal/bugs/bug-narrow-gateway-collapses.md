# A gateway whose link was full served almost nothing, and did not recover

> **Current.** Mended.

**Found by** an independent, model-run test, with the script `narrow-gateway-collapses`.

**How it showed.** A gateway reached 12 servers, in 332 trios, by one link that carried 1,040 calls a second. At three times that load it served 2 to 5% of it, and failures took up to 4.7 s of 5. Ten seconds after the load had fallen to 0.7 times, 11 to 18% of the calls still failed.

**Cause.** Each trio's window keeps a few places however late the answers are. So 2,200 to 3,600 calls were in flight, where 260 fill the link. Every get then took over a second, and was made again by the ordered path. That kept the link full after the overload.

**Mend.** [One bound](../one-bound.md) limits all of a client's calls in flight to what is answered in half a second. The rest wait at the entrance, and are refused at its door.
A direct read waits up to 3 s, and not 1 s, while two members of three are late.

**Cost.** While two members are late too, a rogue that withholds its answer holds a get up for those 3 s. Calm loads and the peak are [as before](../one-bound.md#results).

**What failed.** The bound alone served 64 to 77%, and did not recover: the gets that still took a second began the same spiral. The first mend still collapsed with time-outs of about a second, as no answer came in time to narrow it.

**Tests.** `TestManyLineupsQueueNoMoreThanIsAnswered`, `TestGetsStayDirectWhileAllMembersAreLate`, `TestAnswersToExpiredCallsNarrowTheBound`, `TestAFullLinkStaysUsefulAndRecovers` and `TestAFullLinkStaysUsefulWithShortTimeOuts`. Each fails without its part of the mend.
