// Package client is the Go client of a Ledgerwatch union.
//
// A [Client] routes each operation to its shard's leader, batches and pipelines
// whatever is under way, signs writes, retries safely, and accepts a result only
// if the servers of two firms have signed it. It needs the union's charter and a client key that
// the charter names: see [ReadConfig] and [Open]. Open one, and share it between
// goroutines. It follows amendments and moves by itself. At most eight processes may write with one key at a time.
//
// # Records
//
// A key has up to 1 KiB and a value up to 1 MiB. Each operation concerns one key,
// and is linearizable: [Client.Get], [Client.Put], [Client.Delete], [Client.Create]
// and [Client.CompareAndSwap]. [Client.Start] does any of them without waiting.
// A key's revision rises with every write to it. Revisions are per shard, so those
// of two keys cannot be compared.
//
// # Outcomes
//
// An absent key and a condition that does not hold are not errors: look at the
// [Result]'s Found and Conflict. An error wraps one of these:
//
//   - [ErrInvalid]: no server would take the operation. The message says why.
//   - [ErrRefused]: it had no effect, and may be tried again, unless the error is
//     also [ErrDenied]. A write is refused only if it never left the client.
//   - [ErrUnknown]: the write may have taken effect, or may yet. The client's own
//     retries never apply a write twice, but a new call is a new write, so repeat
//     it only with a condition.
//
// # Accountability
//
// In the background the client has each reply compared with the server's log by two
// witnesses of other firms, so that a wrong answer becomes a proof within seconds.
// [Client.Evidence] lists what it holds. Give it a Dir, so that replies which are not
// compared yet survive a restart or a crash. Each result then waits for a sync of that disk.
//
// One rogue firm cannot make the client accept an invented result. But by forking its
// log it can cause a stale read, or undo a write, before it is proven guilty. A program
// that must not act on such an answer can call [Client.Confirm] first.
//
// If a shard loses so many disks that it goes back behind what the client was told, its operations
// fail until the firms sign a waiver. [Client.Status] lists it. With a Dir that outlasts a restart.
//
// A program that may have to show what it was told keeps the Result's Receipt, which
// ledgerwatch-verify checks offline.
package client
