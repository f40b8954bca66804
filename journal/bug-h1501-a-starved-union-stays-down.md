# H1501: a starved union stays down after its cause has gone

> **Current.** Open. It has no test, as it needs real processors to be nearly full.

    taskset -c 0,1 ledgerwatch-lab up --dir DIR --servers 4 --firms 4 --shards 2000
    ledgerwatch-lab bench --dir DIR --rate 400 --keys 2000 --mix 0,100,0,0 --duration 70s --timeout 3s

A busy loop shares those two cores, so each server has 1,500 seats and about a third of a core. All calls are answered. Then, for 15 s, each server is stopped for up to 3 s at a time, and runs for under 1 s in between.
In four runs of four, no call was answered in the next 45 s. [The build before](attacks-on-the-servers-speed-work.md) did the same. The intended shape has 25 seats for a server.

Frames wait for longer than the longest time-out. So leaders send entries again, members complain and ask for consent, and witnesses examine what has no receipt. All of that makes more frames.
The profile is flat: stepping shards 24%, frames 18% and their decoding 10%, ticks 9%, the witness 8%.

**Tried.** Every shard that is not calm is ticked each 50 ms. A rest of five times each tick's length let one union of three recover, after 30 s. It was taken out, as it also delays the timers of a failover.

**Left to try.** A server whose own frames wait for long could count as paused, and so complain of nobody and send nothing again. One rogue's flood must not be able to cause that.
