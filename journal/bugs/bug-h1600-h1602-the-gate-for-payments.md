# H1600 to H1602: the gate refused payments that fitted, and let in too many that did not

> **Current.**

**H1600.** [The gate](../../internal/session/txngate.go) refused a payment that would wait too long at the rate so far. While it is still opening, that rate is its own.
Of a sudden 2,500 a second, which scripted shards could all carry, 450 of 2,000 were refused. Now none is while all that are under way are young. The test is `TestASuddenLoadThatTheUnionCanCarryIsNotRefused`.

**H1601.** At three times capacity, [the run of H1341](bug-h1341-overload-among-many-accounts.md) sometimes collapsed on crowded cores, and left thousands in doubt.
Halving the capacity of that bug's test shows such a collapse: it is `TestPaymentsGoOnAmongSlowShards`, where about 600 fit. A payment is now refused before any clock is read for it. With that alone, and then with each other change:

| | Made | In doubt | Clocks read |
|---|--:|--:|--:|
| None | 181 | 456 | 3,388 |
| The gate always has room for 16, and not 64, while steps are slow | 435 | 0 | 27 |
| An attempt keeps its place for eight times the latency, if that is over 1.5 s | 259 | 47 | 173 |
| A shard is quiet only after twice the latency | 181 | 468 | 54 |
| **All three** | 469 | 0 | 0 |

We guessed that late attempts were the cause, since they count as ended and their retries go round the gate. Changing that made fewer payments after a sudden slowdown: 800, and not 1,104.

These are payments a second in that run, on three cores of a crowded machine, whose speed varied. They are too few to show that a collapse has become rarer.

| | 10,000 accounts | 8 accounts |
|---|--:|--:|
| 05762c7a | 693, 738, 650 | 857, 889, 866 |
| 2795a9e2, before these changes | **115**, 938, 760 | 851, 841, 777, **271** |
| [Opening faster](../payments-rounds.md) | 617, 936, **56**, **100** | 1,037, **220**, 680, 825 |
| Refusing before clocks are read | 722, 917, 890, **131**, 799, 934 | 823, 787, 729 |
| And all three | 918, 720, 860, 1,407, 1,410, 1,226 | 871, 1,260, 1,049 |

**H1602.** At a third of the test's capacity, 25 payments were made and 749 left in doubt, with or without these changes. Each of them goes by the latency,
which a session learns only from calls that it sent once. We believe that there nearly all are sent again. The test is `TestPaymentsGoOnAmongVerySlowShards`.
Learning it also from the time since a call's last copy made the same 25, and left 1,308 in doubt, so that was not kept.

A trace showed three causes. Each step was probed after 300 ms, which tripled it while it was still queued. The latency left out probed calls, and so fell to 2 ms while answers took many seconds.
And an attempt that had missed its deadline earned room at the gate, which its successor then went round.

| Made, and left in doubt | That test | Half of its capacity |
|---|--:|--:|
| The latency counts every answer | 34, 27 | 12, 310 |
| Instead, no probe while older calls are being answered, for up to 3 s | 274, 0 | 12, 137 |
| Both | 274, 0 | 12, 89 |
| **And late attempts earn nothing, narrow the gate from 64 down to 8, and queue again** | 415, 0 | 199, 17 |

The last column is a union that makes 16 payments a second, and is offered 300. With the final rule of admission it makes 184 of 3,600, and leaves 48 in doubt.
To judge progress by each leader alone changed nothing in this test, whose answers all come from one server.

**Cost.** While other answers are slow, a leader that ignores a call is bypassed up to 3 s later.
