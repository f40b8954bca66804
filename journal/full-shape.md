# The intended shape, on separate machines

> **Current.**

## The questions that one machine has left

These were written before any other machine was used. On 32 cores, 24 servers carry 190,000 calls a second and fill the machine ([thin-shards.md](thin-shards.md)).
They can because each batch holds dozens of calls. With 240 servers a batch holds a tenth of that, and costs nearly as much, so that shape does not fit on one machine at its load.

1. **Do 240 servers on 120 cores, 2 ms apart, carry that load through eight gateways with a p99 under 50 ms?** If not, where does the time go?
2. **How long do calls wait when a firm dies at that shape and load,** and how soon are its shards home after its return?
3. **Does a power cut lose an acknowledged write?** A killed process loses nothing that the kernel holds, so one machine cannot say.
4. **Does a wrong clock give a wrong answer, or stop a shard?** One machine has one clock.
5. **Do 1,000 servers and 10,000 shards start, and recover from losing 300?** Idle, they would take 28 of the 32 cores.

The smallest set of machines that answers the first is the one that it names: 24 of five cores for the servers, and eight more, each for a gateway and its load. The others need no more than that.

The first two runs left two more.

6. **Is the miss at that shape ours, or that of these machines' network?** It takes over a core of each machine, and a bare TCP handshake took 11 ms under the load. Twice the machines would tell.
7. **The fifth is still open,** as 1,000 idle servers filled the 120 cores. It needs those 48 machines too.
