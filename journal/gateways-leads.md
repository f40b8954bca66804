# Leads and small faults of gateways and commands

> **Current.**

Independent, model-run tests of ead48d02 left these. A verdict that names no test or bug is from reading the code.

## What a gateway cannot see

The scripts of these still show. In each, a gateway gets the very bytes that a sound program sends.

| Script | Why no gateway can mend it |
|---|---|
| `unset-variable-empties-a-record` | An empty put over gRPC is how a lock is taken. An empty file, a put whose empty `If-Match` curl has dropped, and a pipe that ends early are each a whole request |
| `repeat-without-a-key-applies-twice` | A proxy's repeat equals a second write. The supplied nginx.conf names each request. A setting that refuses unnamed writes would be a new feature |
| `python-watch-gets-anothers-events` | The answer has left the gateway before the library gives up, and it sends no cancellation. Its next request is that of a program with two watches |
| `node-watch-skips-its-first-change` | A rounded revision is a multiple of 4 or 8, as is every fourth or eighth exact one, and those with which the library resumes. Refusing them would end sound watches, and starting earlier would repeat changes. Revisions below 2⁵³ would change every stored record |
| `large-txn-wedges-a-watch` | gRPC does not tell a server its caller's limit. Splitting a revision unasked would show half a transaction, and the library would resume after the rest. etcd does the same |
| `unavailable-but-applied` | The caller's library makes up `Unavailable` when a gateway dies. A true refusal has a trailer |
| `no-lock-service` | It would be a new feature. The manual says that it is missing |

## Known limits

| Limit | Verdict |
|---|---|
| An overload ends leases that are renewed | [Mended](bugs/bug-overload-ends-renewed-leases.md) |
| A crash loses lines of the access log | [Mended](bugs/bug-crash-loses-access-log-lines.md) |
| Under rules 5, renewals use a quota | No fix. Other gateways must see a renewal, so it is a write, and the results of rules 5 may not change. [No lease ends for it](bugs/bug-renewals-use-up-the-quota.md) |
| A Python watch that is denied hears "compacted" | No fix. The library hears no other ending without losing its other watches. No change is skipped |
| After a restore, a lost lease's key stays until the store has been read | [Mended](bugs/bug-lock-outlives-its-lost-lease.md) for a full lease. The read remains, since only a value's salt names its lease |
| A frozen gateway holds nginx's writes for 15 s, and the calls of a Go client without package `failover` | Open. A frozen gateway can do nothing, and nginx cannot tell it from one that waits for a shard |
| A gateway that has lost only the councillors keeps calls for seconds | Open. It keeps reads for 3 s on purpose, as every other gateway may lack the time too |
| Without TLS, busy connections leave no room for a large call | No fix: [its argument](bugs/bug-h300-one-program-takes-a-gateway.md) stands |
| Payments need a changed council's quorum (H2062) | Open. No new attempt was made. Only retired keys speak for an epoch then |
| `list` and `snapshot` try for a minute while a union awaits rules 5 | Not a fault: the refusal may pass, and `--timeout` bounds the tries |

## Leads

| Lead | Verdict |
|---|---|
| Behind nginx, a batch calls a paid payment refused | Mended: it is called unknown, or the next gateway is asked |
| Behind nginx, a late copy applies after a denial | Open, with the bugs of payments: [the README](../README.md#known-issues) has it |
| Each renewal leaves a version and a kept receipt | [Mended](renewals-without-versions.md) |
| A lease of 120 large values may never end on a narrow link | Open, and not tried. Its values must be read within 10 s |
| A hanging disk of receipts stops renewals | Mended: `TestRenewalsNeedNoDiskOfTheGateways` |
| Listings that wait for a stopped shard wedge the gateway | [Mended](bugs/bug-refused-listings-wedge-the-gateway.md). They still fill their own caller's share meanwhile |
| A lock with no tag fails and stays held while a shard is stopped | [Mended](bugs/bug-lock-fails-but-stays-held.md) |
| A watch that resumes while its caller has no memory is cancelled | Open. It is told why. Ending its stream instead would end the caller's other watches again and again |
| `AutoSyncInterval` leaves a client one gateway | Open. A gateway knows of no other, so the manual says to leave it unset |
| Two firms that choose one lease ID both hold a lock | True, and mended: the second is refused, for one more read when a holder locks again. `TestTwoFirmsThatChooseOneLeaseIDDoNotBothHoldALock` |
| Package `failover` calls a write with a lease unknown | [Mended](bugs/bug-batches-under-way-stay-on-a-cut-gateway.md) |
| A closed lease has a TTL of -1 while a stopped shard keeps its keys | No fix: the keys cannot be deleted, and the lease cannot be renewed |
| A put with `ignore_value` misses its key before its lease | Mended: `TestAPutLooksForItsLeaseBeforeTheValueThatItKeeps` |
| Old revisions stay readable until `retention` has passed too | Not a fault: the answers are right |
| A short stall of the councillors ends leases | Mended with the overload: no lease ends while a gateway has its renewal in hand |
| A Txn that names no revision gets `ErrCompacted` | True, and mended: it begins again. `TestATxnThatNamesNoRevisionIsNeverCompacted` |
| A revoke's header lies above the lease's end | Not a fault: a header is any revision at which the answer holds |
| A gateway takes 10 s to stop while servers are down | Not a fault: calls under way get their time |
| A put with a lease keeps its renewals waiting | Mended: `TestALeaseIsRenewedWhileAPutWithItWaitsForAStoppedShard` |

## A member firm's list

| Fault | Verdict |
|---|---|
| The netting settles a failed listing, nets earlier days, and replaces its receipt | [Mended](bugs/bug-netting-of-a-failed-listing.md) |
| A server whose directory is deleted goes on signing | [Mended](bugs/bug-damage-goes-unseen.md) |
| `--sum` of an export with hidden keys succeeds; `--out` replaces a private key | Mended |
| The manual leaves out who needs `status`, the key `health`, the flags for TLS, and the leader in "at home" | Mended |
| An expired certificate replaces a good one, and a command without TLS says "no gateway" | [Mended](bugs/bug-expired-certificate-outcome-unknown.md) |
| A denial and a 410 begin with "refused" | Mended |
| `pay` calls short payments "not known to be paid"; `clear` ends without a newline | Mended |
| `revert` takes a revision that lacks a digit, and deletes every key | Mended: it refuses one that is older than `history` and has no key. `TestARevertRefusesARevisionThatLacksADigit` |
| `revert` refuses the lines of `ledgerwatch-verify --records` | Not a fault: they do not say which keys were hidden or leased. Give it the export |
| `propose` does not say that it has handed in, or name `approve`; it lists open prefixes that have not changed | Mended |
| A server with an old charter does not suggest `charter fetch`, logs nothing when it stops, and calls a councillor a server | Mended |
| The console's banner stays green beside a warning, and its legend counts no suspected server as unreachable | Mended. Its table still has no column for archives |
| A denial's line in the access log has `"call":"any"` and no keys | Open. Its reason names the right that was lacking |
| `archive verify` exits with 1 for ever after one gap | Open. A way to accept a gap would be a new feature |
