# Failures and overload on one machine, beside ead48d02

> **Current.**

f92d7f21 and ead48d02 took turns on one fresh 32-core AMD EPYC virtual machine, three times each. [The manual](../docs/performance.md#failures) has the commands. Runs are in their order, none is left out, and no answer was wrong.

| | ead48d02 | f92d7f21 |
|---|---|---|
| Core-seconds withheld, of about 5,700 | 138; 2; 1 | 13; 1; 2 |
| A firm dies: the slowest call, ms | 557; 507; 409 | 524; 475; 458 |
| The highest p99 of the next five seconds, ms | 110; 43; 43 | 59; 49; 47 |
| A second dies: the slowest call, ms | 2,621; 1,703; 1,835 | 1,900; 1,703; 1,769 |
| A third dies, and all return: failed | 1,450,469; 388,125; 395,991 | 260,187; 135,492; 214,868 |
| Of those, in the worst second after the return | 110,066; 83,481; 103,349 | 16,445; 1,858; 8,061 |
| The last failure, s after the return | Not in 25; 6; 6 | **14; 8;** 6 |
| The p99 stays under 100 ms from, s | Not in 25; not in 25; 24 | 16; 16; 14 |
| Frozen: the slowest call, ms | 1,310; 1,179; 983 | 1,048; 983; 983 |
| Restarted | 589; 425; 393 | 491; 458; 507 |
| A slow server | 720; 622; 688 | 589; 655; 475 |
| A dead firm returns: all shards are home after, s | 17.9; 17.6; 17.9 | 8.2; 8.3; 8.0 |
| The writes' p99 in that run, ms | 74; 53; 54 | 77; 73; 84 |
| 190,000 for 8 s: the writes' p99, ms | 56; 47; 44 | 65; 66; 65 |
| Then 570,000: served a second | 278,178; 312,371; 323,569 | 285,948; 300,312; 284,054 |
| Not sent by the load | 121,430; 62,202; 72,601 | 0; 11,315; 10,941 |
| Refusals' p99, ms | 169; 154; 142 | 118; 132; 153 |
| Then 127,000: the writes' p99, ms | 52; 42; 39 | 60; 55; 52 |

No other call failed.

After three firms return, far fewer calls fail than at ead48d02, and the waits are normal sooner. But the last failure can come later than in its calm runs. The aim of no failure from 3 s on is missed by 3 to 11 s.
With no fault the p99 is about a third higher, since [gets are dated](dated-gets.md). The aim was a tenth.
