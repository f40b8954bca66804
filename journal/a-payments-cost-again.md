# Why payments failed more than at 63a61d31

> **Current.** It follows [what-a-payment-costs.md](what-a-payment-costs.md) and [a-starved-relay.md](a-starved-relay.md). A single payment is only a little cheaper.

## The problem

On a crowded host, 28 to 36% of 10,000 payments a second failed, against 15 to 17% at 63a61d31, and a quarter of those in batches. A quarter of that union shows the same on five shared cores:

    ledgerwatch-lab bench --servers 8 --shards 666 --rtt 2ms --value-size 200 --timeout 5s --duration 8s --payments 50000 --rate 2200

| Two turns | Made a second | Failed | Servers' µs | Of those, the council's | Clients' and the relay's µs | kB sent |
|---|---|---|---|---|---|---|
| 63a61d31 | 1,911; 1,701 | 4%; 14% | 1,900; 2,171 | 65; 71 | 473; 546 | 36 |
| de848ec4 | 1,330; 1,462 | 34%; 26% | 2,666; 2,451 | 231; 206 | 727; 645 | 43 |

No balance was wrong in any run of this page.

## The cause

We guessed at wasted work: attempts that lapse, repeats, or reads of quiet shards' clocks. **There is none.** Counted at 1.6 and 2.2 times the capacity, each of 11,800 payments took one attempt, six steps and five receipts.
Seven steps were sent twice, and followers ran 4% more steps than clients sent. The cores were full. So the share that fails is simply the share beyond the capacity, and a fifth more cost doubles or triples it.

That fifth is the price of [ordering by the union's time](the-deciding-shard.md):

- A payment carries five receipts of 2,125 bytes, to three members each. The decider needs its own vote's too, for the stamp. A busy client of 63a61d31 [carried four](faster-payments.md#the-roofline), and one more is just the 7 kB by which they differ.
- Every machine polls the councillors, which take 0.3 cores here whatever the load. The fewer payments are made, the more of that falls on each.

## Where the time goes

These are percentages of all processes' time, from one `perf record` of each in that overload. Go's own profile is skewed here, since the kernel's tick keeps step with the rounds: it gave the leaders a seventh of the followers' decoding, and not half.

| | 63a61d31 | Today |
|---|--:|--:|
| Servers | 77.6 | 70.7 |
| The reference | 10.5 | 11.0 |
| Decoding | 11.9 | 11.8 |
| Of that, carried receipts | 5.5 | 5.3 |
| Verifying signatures | 4.1 | 3.6 |
| System calls | 16.5 | 13.2 |
| Storing entries, changes and checkpoints | 8.5 | 6.0 |
| Clients and the lab's relay, which is about 5 | 20.0 | 22.8 |
| Councillors | 2.4 | 6.5 |

By arithmetic the least is [about 1 ms](faster-payments.md#the-roofline). Nothing in the profile is large, so it takes fewer steps or receipts, and thus new rules, to get there.

## The changes

| Change | By itself |
|---|---|
| A server [remembers the certified epoch](../internal/frame/notary.go) with which a shard's receipts begin | Carried receipts fell from 6.4% to 5.3%, in one profile each. That is below what a run can show |
| A copy keeps a prepared transaction in memory when its segment is stored | See below |

**Batches had a real feedback.** A transaction that outlasted its segment was read from the disk and hashed again, once for each of its values. The slower the union, the more did so. That took 11% of the servers' time.

| `--payments 8 --batch 32 --rate 6000`, three turns | Made a second | Failed | Median, ms | Servers' µs |
|---|---|---|---|---|
| Without | 3,525; 4,652; 3,657 | 28%; 10%; 30% | 2,062; 939; 1,776 | 1,006; 781; 978 |
| With | 5,213; 4,987; 4,366 | 0.1%; 1.7%; 21% | 382; 1,002; 1,003 | 669; 706; 799 |

On 32 cores, with 24 servers and 30,000 a second, **about 45% still failed.** 76af99e0 made 15,859, 15,067 and 16,338 a second with 18, 9 and 9% withheld. de848ec4 made 11,427, 12,259 and 15,246 with 23, 16 and 7%.
Only 19 cores were in use, so the eight accounts' shards seem to be the limit. [They are](what-limits-batches.md).
On five cores, ead48d02 made 2,669, 5,383 and 5,373 in turns with 5,183, 5,301 and 5,267. One run with `--rules 5` made all 6,000, for 535 µs against about 690. So rules 6 seem to have cost what this change gains.

It keeps such a transaction's frame in memory for 2 s beyond its deadline, and then until the shard's next checkpoint.

**The speed is not back.** This is the first command again, in three turns. The last build also has the day's other changes, and 18% of its third run was withheld.

| | Made a second | Failed | Servers' µs | Of those, the council's |
|---|---|---|---|---|
| 63a61d31 | 1,730; 1,602; 1,679 | 15%; 16%; 13% | 2,140; 2,306; 2,223 | 72; 81; 80 |
| de848ec4 | 1,303; 1,505; 1,036 | 37%; 26%; 49% | 2,699; 2,383; 3,403 | 238; 201; 335 |
| bef5ca6d | 1,598; 1,469; 1,201 | 13%; 29%; 40% | 2,188; 2,348; 2,813 | 207; 227; 302 |

**Not built.** Each server decodes and hashes a body at least twice, which is 5% of its time for single payments, and 11% for batches. Remembering it would save half or more.
But that needs a hook in what an auditor trusts, and would share a body between goroutines.

## The overload on four cores

The script `payments-overload-collapses`, unchanged, passed three runs of three at de848ec4 and two of two with these changes. Its capacity was 36 to 56 a second, and the host withheld up to 4%.
So it depends on the host's speed, and these passes show no mend.

To make it fail, we moved the running union to fewer cores, and offered a fixed load. Each row is one run.

| Cores | Build | Made a second at 120 to 180 | Failed, back at 28 to 42 |
|---|---|--:|--:|
| 2 | As it was | 0, and also at 16 before any overload | 100% |
| 3 | As it was | 35 | 23 to 35%, nearly all refused at once |
| 3 | [Slower polls](bugs/bug-late-replies-bring-more-polls.md), with twice as much withheld | 21 | 28 to 57%, likewise |
| 3 | And any frame begins rounds | 29 | 6 to 42% |
| 3 | And rounds last a second, on one thread | 20 | 0 to 6% |

**In these runs the lower load was itself too much.** Those 40 processes take 1.2 cores when idle, and 2.2 at 20 payments a second, since nothing is then batched.
And a payment wakes three shards, which [tick for 11 s](idle-shards-sleep.md) and take steps of age. Counted at ten a second on 400 shards, each payment brought 27 entries, of which 20 were empty and three were such further steps.
On three cores a third of the servers' time went to Go's scheduler and its monitor, and 8% to the steps of shards. On two, the relay got its even share of 2.4%, and every round trip took seconds.

We left the relay as it is. More threads or a priority for it would make fault tests easier, and mend nothing.
The last row is a lead: a starved server uses so little that it counts as quiet, and so works without rounds. One run does not show a gain.
