# H3363: honest credits meet the bound that hides a balance

> **Current.** It ended when [service under earlier rules did](../deleting-old-service.md).

**Found by** an independent, model-run test of that fix.

**How it shows.** Two firms pay each other 10¹⁵ to and fro. After about 430 payments, more end as "unknown" until a member restarts. Amounts of up to 2²⁴ go on.

**Cause.** Each member lets a firm add 2⁵⁷ in all to the keys of a shard that it may not read.

**Why some bound must stay.** A payer may learn nothing of the payee's balance, so it must get the same answers whether the payee spends each credit or keeps it.
If the payee keeps them, they must stop before the sum overflows, or that point tells the balance. So they must also stop if it spends them. Rules 4 have such a bound too, of 2⁶⁰ for each key.

| Weighed | Why not |
|---|---|
| Give back what the payee has spent | The payer could measure that |
| Count only credits to large balances | The payer finds where counting begins, and so the balance |
| Let the sum fade | Patience alone would then read a balance, where now it takes 64 restarts of other firms' servers |
| Allow 2⁶⁰ | Each member counts apart and in memory, so restarting all three twice would be enough |
| Undo the fix | Any payer would again read any payee's balance in nine seconds |

The switch to rules 4 ends it, as does giving the payer the right to read.

**Test.** `TestLargeHonestCreditsGoOnUnderEarlierRules` is marked.
