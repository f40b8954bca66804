# Late challenges multiplied

> **Current.**

An independent, model-run test found this (`challenges-feed-on-delay`). A third of 80 servers on three cores were killed for 45 s. After their return, frames with challenges rose from 460 to 10,000 a second, and ran at 8,000 after the load had ended. From 30 to 40 s after the return, 95 to 100% of the calls failed.

An open demand was sent again twice a second, and from 1.25 s on each copy went to two more witnesses, who did the same. A witness that had its answer opened the demand afresh at the next copy. So once a round trip took over 1.25 s, each summons went round the 24 witnesses for ever.

Now:

- A demand goes to its server again only every 2 s.
- Witnesses are asked after a quarter of the `patience`, and then at twice the wait each time, up to every two `patience`. One that delivers for another begins at half.
- A witness gives an acknowledgement that it has from memory, and opens nothing.
- A relayed summons whose turn has not come lapses once nobody has asked for it for a `patience`.

These are the frames among 40 dockets that each keep summoning six others, by `TestLateAnswersMakeLittleWorkAndThatEndsWithThem`:

| Each frame takes | Sent by each in a second: before | After | Sent from 10 to 20 s after the last summons: before | After |
|---|--:|--:|--:|--:|
| 1 s | 78 | 16 | 29,555 | 0 |
| 2 s | 95 | 27 | 30,233 | 7,507 |

An earlier trial let only the origin ask witnesses, and only once. A witness that was itself cut off then suspected an honest server. Relaying only when pings are missing would not do either: most witnesses of a server are not its peers, and a link can fail in one direction.

It costs a member with a cut link fewer tries before it suspects: two rounds of witnesses, where it had eight.

This alone does not make the script pass. In one run with 80 servers on four cores of a busy host, 55% of the calls still failed from 30 s on, while the shards that served fell from 630 to 360 of 800.
[checks-under-load.md](../checks-under-load.md#what-is-left-in-a-large-union) has the later runs, which pass, and what else kept it going.
