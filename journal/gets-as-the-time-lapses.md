# Gets as the time lapses

> **Current.**

## The problem

When the whole council died under load, `blackbox -only councillors` had gets that waited for ten seconds, all on one shard.

Machines poll at different moments, so their time lapsed between 0.9 and 2 s after the councillors' end. A leader that still had the time
dated an entry which a follower without it could not take. That did two things:

- All that was ordered waited behind the entry. Each gateway that sent such a call took the shard for down, and ordered its gets too.
- A get of the entry's own key could not end, since the members differed.

Sleeping shards were suspected at first. The records did not point to them.

## Options

Whoever begins a write must stop before anybody's time lapses. The question is how to do that without stopping sooner than the unluckiest machine did anyway, which was after 0.9 s.

| Option | Verdict |
|---|---|
| Without the time, a gateway goes on reading directly though a shard's ordered calls get no answer | Kept. Alone it did not mend the scenario |
| A gateway starts no write after 0.6 s of silence | It held on three seeds. But it gives up sooner than before, and a write that is delayed on its way is still caught |
| A follower takes entries for a while after its time has lapsed | It changes rule 6, and no gateway could show such a write |
| A leader stops some way before its reserve | Slow polls would then stop writes at about 1.3 s of round trip, and not at 2 |
| A reserve of 3 s | Each restart, jump and handover would take a second longer |
| **Narrow the spread, and have writers give up first, by silence** | Chosen |

## The rule

Councillors renew their promises each 0.2 s and not each 0.5, and servers poll each 0.25 s and not each 0.5. From the councillors' end, by arithmetic:

| | Before | Now |
|---|---|---|
| A gateway begins no write or transaction | 1.3 to 2 s | 0.9 to 1 s |
| A leader dates no entry | 0.9 to 2 s | 1.15 to 1.4 s |
| A follower takes no dated entry | 0.9 to 2 s | 1.55 to 2 s |

So a silence of up to 0.9 s delays no write, as before. A longer one now always does, where it used to depend on when four machines had last polled.
Silence counts from when replies came, so polls that are only slow still work for up to 2 s.

It costs each councillor five syncs a second in place of two, and twice the polls from servers.

## What is left

The margins are 0.15 s each. A councillor's sync that takes longer can bring the old race back, and a transaction across shards that takes longer keeps its locks until the councillors return.

## What the change of timing showed

- A client asked again each nanosecond for a revision that lay just above the reserve at which its earliest had stopped. The simulator called that a spin. It now waits for a reply.
- `succeed` could propose a base that no copy could supply. A copy that had just heard of a restore's era still had the ledger that was given up, and that was taken for the new era's by its length alone.
- `TestHalfOfTheProcessorsAnswerHalfOfTheCalls` has less margin than noise. It wants 7,560 answers, and had 7,585, 7,588, 7,514 and 7,666 with polls due each 500, 300, 250 and 240 ms. So it shows no cost of the polls, and that it passes at 240 is partly luck.
