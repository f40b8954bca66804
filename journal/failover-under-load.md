# Why a firm's death on full processors fed on itself

> **Current.**

**The problem.** With processors to spare, a dead server's shards answered again in a second. Without, that took up to 10 s, and its return was worse.
The smallest case is eight servers and 666 shards on four crowded cores, which gives each server 250 seats, as 24 servers and 2,000 shards do:

    ledgerwatch-lab bench --shifting --shards 666 --rate 3000 --keys 10000 --duration 22s --victim f1 --fault-at 3s --restart-after 5s

At 6,000 calls a second that union collapsed, and was still down 100 s after the load had ended. The figures below are single runs on a busy machine, so they show only large effects.

| Cause | How it was found | Mend | Gain by itself |
|---|---|---|---|
| **H801.** Every status carried a receipt and a tail for each shard that did not serve, and every gateway asks each second. A tail is a search of the log | 38% of the servers' time in the collapse, with no load | A client asks for those only when it sees a lost disk, a frozen copy or two absent members. A tail is found once | Status left the profile |
| **H802.** Each want and each supply was a frame, and a server takes 16 frames of a firm at a time. A returning server's 250 fetches stood before its peers' entries, timed out and were repeated | Its peers complained that it did not vouch, while it used no more time than they did | Small ones share a bundle, whose parts take their turns as before | With the next row: home after 9 s, not 25, and no call failed meanwhile, where 1,244 did |
| Shards went home in a trickle, so the council decided block after block | Eight councillors at 19% of a core each | A shard that works moves only on the second's beat | The council's time for each call fell from 412 to 159 µs |
| All of a home's shards had the same first successor, which thus got twice the load | By reading | Each begins with the next in turn | Not measured apart |
| Two members that started before the third seated a stand-in | 916 epochs to found 666 shards | They wait 2 s for it, and leave no mark | One epoch for each shard |
| The third member took a stop for going home as a rogue's, if the home server's report was late | Complaints of a stop "by itself", with no fault | A stop that leads nearer home needs no other cause | Those complaints ended |

**Wrong guesses.** That the returning server was busy replaying: that was a ninth of its time. That the uneven successors were the cause: with only that mended, and the log's rows kept decoded, the union collapsed as before.

**On 32 cores,** with 24 servers, 2,000 shards and 40,000 calls a second, three runs each in turns, after these mends and those of [four cores](failures-on-four-cores.md):

| | 700a3bcd | 08a2bae0 |
|---|---|---|
| The firm's shards answer again after, s | 10.6 (it collapsed on a crowded host); 1.6; 1.5 | 0.41; 0.26; 0.30 |
| p99 during the return, ms | 11,500; 228; 159 | 41; 37; 33 |
