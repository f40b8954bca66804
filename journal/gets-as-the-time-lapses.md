# Gets as the time lapses

> **Current.**

When the whole council died under load, `blackbox -only councillors` had gets that waited for ten seconds, all on one shard.

**The mends below are only [a patch](gets-as-the-time-lapses.patch), and the bug is open.** With it the scenario held on three seeds. But writes would pause after 0.6 s
without the councillors, where promise 102 allows two seconds.

Machines poll at different moments, so their time lapses between 0.9 and 2 s after the councillors' end. A leader that still had the time
dated an entry which a follower without it could not take. That did two things:

- All that was ordered waited behind the entry. Each gateway that sent such a call took the shard for down, and ordered its gets too.
  In the patch, silence counts against direct reads only while the gateway has the time. With that mend alone, the scenario still broke.
- A get of the entry's own key could not end, since the members differ. In the patch a gateway starts no write after 0.6 s without a quorum's replies,
  when every server still has the time. The price is that a silence of 0.6 to 1.4 s delays writes.
  At first transactions were left out, and one run of three still broke, by etcd's conditional writes.

Not built: a leader that stops dating entries some 0.7 s before its reserve. That would also cover delayed writes,
which the patch still lets be caught. But it would leave only about 0.3 s for a round trip and a councillor's sync.

Sleeping shards were suspected. The records did not point to them.
