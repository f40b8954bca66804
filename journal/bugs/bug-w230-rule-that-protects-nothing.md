# W230: a rule that protects nothing

> **Current.**

**How it showed.** A rule for `f1/*` was taken literally, so another firm read and overwrote `f1/trade`. A server could be enrolled at `0.0.0.0`.
A rules file of `null` removed every rule, and a rule without a `prefix` was for every key. A file with a byte order mark was refused with no cause, and no error named a line.

**The fix.** Package `slips` lists the ways in which people write a prefix that they do not mean (patterns, variables, quotes, spaces, lists, URLs and decomposed accents), and addresses that nobody else can dial.
It is asked when terms are drafted, proposed or signed. Signers are told in sentences which keys stay open, since no list catches a mistyped letter.
Package `strictjson` compares a file with its type before it is decoded, and so can give the line and column of an unknown, repeated, missing or mistyped field.

**What we rejected.**

- *Refusing slips when a charter is read.* A union that had signed one could not start, and its evidence would not verify. The list could then never grow.
- *Reading `f1/*` as `f1/`.* That changes what signed terms mean, so an honest server's old results would be deviations.
- *A flag to insist.* It would be pasted into scripts. The price is that no new prefix can hold a `*`. One that is in force may stay, since dropping its rule would open its keys.

**Tests.** `TestARuleThatProtectsNothingIsRefused`, `TestASlipThatWasSignedStillOpensAndMayStay`, `TestNoRulesFileOpensKeysByAccident`, `TestErrorsGiveCauseAndPlace`.
