# Balanced books and consents

> **Current.**

## The problem

A clearing day was tried from the manual alone at 63a61d31, in independent, model-run tests. With the manual's own access rules, f2 credited f3 with 1,000,000 and no debit, and put 999,999,999,999 into its own account. Both got 200.
And f1 −100, f2 −50, f3 +150 got 403 through every gateway, unless one firm could write all accounts. A firm could also take the name of another's payment, which then heard "already paid".

## Books

The rule is checked on the signed body, by the reference. It needs no state but whether an account exists, so it costs a comparison of prefixes for each action, and a lie about it is an ordinary deviation.

**Opening an account.** A shard sees only a value's salted digest, so it cannot tell a put of 0 from any other. We considered a new operation, and having the leader bring the value as it does for adds.
The first would not work through etcd's API, and the second changes the entry of every put. So an opening has a fixed salt. That reveals only what the rule already says, and the first add salts the account afresh.

**Recording issues.** An auditor needs the sum of all issues, and no shard knows it.

| Option | Why not |
|---|---|
| Let issuers break the sum, and find their transactions in the archive | The check would need all history, and not one export |
| An account inside the prefix that goes negative, as in TigerBeetle | A listing of the accounts would then sum to 0. Hiding it would undo [the rule that no amount is hidden from a listing](bugs/bug-w1543-account-that-no-listing-shows.md) |
| **A key outside the prefix, which each issue must also add to** | Chosen. It is an ordinary account, so history, exports and proofs work unchanged |

The gateway adds that action itself. It could become the transaction's lowest key, to which an idempotency key belongs, and so a repeat across the amendment would have applied twice. A bit in the body leaves it out.

The opening total is the firms' word, since no shard can add up the others. The auditor's check tests it.

## Consents

A consent signs the hash of the deciding key, the comparisons and the actions. It is part of the body, so the receipt shows it.

**Where it is spent.** The first design locked the nonce when the decider prepared, like an idempotency key. But two attempts with only adds share their keys, so nothing would have woken the one that waited.
A decider may abort until it commits, so it now checks and spends in the step that commits. That needs no lock, and knows the branch: a repeat that takes a reading `else` is answered, and a 409 wastes no consent.

**How long it is remembered.** It joins the queue of idempotency records, dated by its expiry. So it goes only once the shard's clock has passed that, whatever the timers do. Records behind it may then last up to a day longer.

**Salts.** All signers must name the same digests. A salt chosen by the first signer would have to travel with the transaction, and the API takes just the transaction. So salts are derived from its whole text, and the manual says what that reveals.

A consent lends no get. Otherwise its holder could read a balance again and again by a branch that spends nothing.
