# What a member firm could not do at 63a61d31

> **Current.** The last table lists needs that are still unmet.

## The problem

We knew what the store promised, but not what a firm would miss in it. So a model-run trial played a clearing day from the manual alone, as a firm's engineer, its operator and an auditor would.
Imports, signed exports at a cut-off, a feed into SQLite through crashes, and Traefik all worked. The rest is below.

## What we built

| Need | What happened | How others do it | Decision |
|---|---|---|---|
| Money is conserved | With the manual's access rules, f2 credited f3 with 1,000,000 and no debit, and put 999,999,999,999 into its own account. Both got 200 | TigerBeetle enforces double entry | [Balanced books](balanced-books-and-consents.md) |
| Several payers settle at once | A netting of three firms got 403 through every gateway, unless one firm could write all accounts | Linked transfers; Canton's joint authority | [Consents](balanced-books-and-consents.md) |
| A payment's name is its payer's | f1 created `pay/18`, and f2's payment then heard "already paid" | | The manual's rules give each payer its own prefix |
| Each program has its own rights | The certificate `CN=reporting` deleted an account, and no log named it | etcd's roles | [A policy and an access log](rights-for-each-caller.md) |
| One active worker | `etcdctl lock` and `elect` were `Unimplemented`. kube-apiserver started, but failed on each Event | etcd's leases | [Leases as records](etcd-leases.md) |
| Clear a prefix | `del --prefix` was `Unimplemented`, and 200,000 single deletes took 42 s | etcd took 0.8 s | [Atomic within a transaction's limits](etcd-leases.md), and otherwise `ledgerwatch clear` |
| Undo a mistake | After 1,000 wrong deletes, importing a good export wrote nothing | Point-in-time restore | [`revert`](the-archive.md#undoing-writes) |

## What we did not build

These designs are untested proposals.

| Need | What happened | How others do it | A design |
|---|---|---|---|
| Rivals cannot read our trades | `grep` on f2's own disk found 738 of f3's 2,000 private values | Fabric's private data; CCF | Gateways encrypt a prefix's values for its readers. Names and adds stay visible |
| A regulator reads | Every client must belong to a firm. With private prefixes, `audit`, `trace` and `torn` are refused to all | | An auditor's role, outside any firm |
| Root keys in hardware | They are plain PEM files | CCF | `--signer COMMAND` |
| Routine work by one firm | Replacing one machine took 17 commands and six firms' root keys. Drafting 240 servers took 529. No status shows a pending proposal | | A firm changes its own addresses and clients alone, which must neither void a pending eviction nor undo a revocation. A draft comes from an inventory file. An alert tells of proposals |
| Find a hot shard | No metric or page shows a shard's load | | |
