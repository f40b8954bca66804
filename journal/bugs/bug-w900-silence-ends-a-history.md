# W900: silence ended a history

> **Current.**

The client dropped a server that took over 2 s to give versions, and believed whoever was left. So if both full members were slow, a stand-in's "I have none" became "they have expired",
and an export succeeded with histories cut. CI showed that once, with 18 keys.

Crowding did not repeat it in three runs. Pausing the test's process for 0.6 s about every second did, in two processes of four, and a trace showed both full members silent and the stand-in answering.
The likely reason for that pair: a server charges a firm's clients eight times the time that their frames take, and only the full members work on pages.

A history now ends only if two members lack the next version and say that they have nothing left to run or fetch, or if all three lack it. Otherwise the client asks on until its time is up, and the call is refused.
Demanding all three would have needed no new field, but one rogue could then refuse every history that has expired. The rule also spares the 2 s that each expired history waited for a server that is down.

`TestSilenceDoesNotEndAHistory` fails without the mend.
