# L61: a replaced key signed a manifest for its heir

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Only the key that held a seat signs for it.

**How it showed.** In an attack on [L8](bug-l8-one-firms-manifest.md). A server's key was stolen, and replaced. The thief signed a manifest that listed the seats of the new key, and it was taken.
With its own manifest, one firm could so be both of a shard's two copies. The test stops at the signature, and runs no such restore.

**Cause.** Any key that had ever had the server's name would do, even one that was evicted.

**Fix** (`internal/backup/restore.go`). The signer must be in the seats of every shard that the manifest lists.

**Test.** `TestReplacedKeySignsForNoSeatOfItsHeir`.

**Cost.** None. A key that is only replaced still speaks for the seats that it held itself, so evict one that was stolen.

**Attacked since.** No choice among four true copies, across a change of key, is refused if two firms made them, or taken if one did: `TestNoChoiceOfCopiesRestsOnOneFirmsWordOrIsRefusedInVain`.
