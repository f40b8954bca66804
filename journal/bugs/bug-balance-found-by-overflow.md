# A caller that may only add found a balance by overflow

> **Current.** Mended under rules 6.

**Found by** reasoning, while [a like bug](bug-receipt-shows-a-hidden-balance.md) was mended. It has no script.

**How it shows.** The caller adds 2⁵⁰ until an add is refused, and then halves the amount. Against a union in one process, it found a balance of 1,234,567 exactly, in 5 s. The account is then full, which its history shows. Balanced books stop it, since the money must come from somewhere.

**Cause.** A shard bounds the sum of a firm's adds to a key that the firm may not read. It knows nothing of a gateway's callers.

**Mend.** The gateway marks a transaction as *blind* if it credits over 2²⁴ to a key that its caller may not read. The shard then counts its credits in the firm's sum, by the same rule.

|Option|Why not|
|---|---|
|A sum in the gateway's memory|It would work under rules 5 too. But each restart and each further gateway gives a new allowance, and it is the design whose cost to honest payers was [H3363](bug-h3363-the-bound-on-blind-credits.md)|
|A lower largest add|Honest credits would be refused, and the attack only takes longer|
|A special floor on the add, which needs no new bit|It changes the request, so neither a consent nor an idempotency key would match|

**Cost.** One item in the state for each firm and key with such a credit. All of a firm's blind callers share its 2⁶⁰ for a key, so one can use that up, or measure the others' large credits.

**What no bound can mend.** Amounts have 64 bits, and a credit that does not fit must fail. So a balance that is within the allowed credits of the limit can be found, whatever the bound is, and a bound for all firms together would show each the others' credits.
That leaves a balance of over 2⁶¹, several firms together, and 2³⁸ small adds. Balanced books prevent all three, as a credit then needs a debit.

**Tests.** `TestACallerThatMayOnlyAddCannotMakeAnAccountOverflow`. It fails without the mend, as its marked twin for rules 5 shows.

That twin is `TestUnderRules5ACallerThatMayOnlyAddCannotMakeAnAccountOverflow`.
