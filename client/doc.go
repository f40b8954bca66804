// Package client is the Go client of a Ledgerwatch union.
//
// A [Client] routes each operation to its shard's leader, batches and pipelines whatever is under way, signs writes,
// and retries safely. It accepts a result only if all three members of the shard, which are of three firms, have
// signed for its entry, and at least two for the result. So every result is final.
// Listings, watches and reads at a revision are signed by two members.
// It needs the union's charter and a client key that the charter names: see
// [ReadConfig] and [Open]. Open one, and share it between goroutines. It follows amendments and changes of members by itself.
//
// # Records
//
// A key has up to 1 KiB and a value up to 1 MiB. Each operation concerns one key,
// and is linearizable: [Client.Get], [Client.Put], [Client.Delete], [Client.Create]
// and [Client.CompareAndSwap]. [Client.Start] does any of them without waiting.
// A key's revision rises with every write to it, and no two writes have the same.
//
// # Transactions
//
// [Client.Txn] compares, reads and writes up to 128 keys at one revision, on any shards, and is strictly serializable.
// Its adds change amounts without reading them, so thousands a second can share one account. See its example for a payment.
//
// # Outcomes
//
// An absent key and a condition that does not hold are not errors: look at the
// [Result]'s Found and Conflict. An error wraps one of these:
//
//   - [ErrInvalid]: no server would take the operation. The message says why.
//   - [ErrRefused]: it had no effect, and never will. A write is refused only if it never left the client,
//     or if a shard has signed that it does not apply, as for [ErrDenied], [ErrReused] or an aborted transaction.
//   - [ErrUnknown]: the write may have taken effect, or may yet. The client's own
//     retries never apply a write twice, but a new call is a new write. So repeat
//     it only if it has a condition or an IdempotencyKey.
//
// # Accountability
//
// A program that may have to show what it was told keeps the Result's Receipt, which ledgerwatch-verify checks offline.
//
// If a shard loses so many disks that it goes back behind what the client was told, its operations fail
// with [ErrGoneBack] until the firms sign a `recover`. [Client.Status] lists it. Give the [Config] a Dir, so that
// the client still notices after a restart.
package client
