# Where the time goes at the full shape

> **Current.**

## The questions that one machine has left

These were written before the machines were borrowed. One machine has one clock, no network, and a tenth of the servers.

1. **What do 240 servers on separate machines give callers under rules 5, beside 63a61d31 and beside a bare probe** that makes the same hops and syncs?
2. **How much of a call's wait is ours?** [Rounds](rounds.md) were tuned where all processes share a clock, and no frame is late. Here neither holds.
3. **Which machines make the slowest calls, and why?**
4. **What does a firm's death and return cost there?**

The smallest cluster that answers them is the shape itself: 120 machines of two cores for the servers, and 32 of three for the gateways and their load.

The first runs left two more, for the same machines and eight of two cores for the councillors.

5. **Which of these shortens the tail:** longer rounds at servers, no rest between the council's blocks, or a slow server staying out for longer?
6. **What does the last build give for five minutes,** and through a firm's death and return?
