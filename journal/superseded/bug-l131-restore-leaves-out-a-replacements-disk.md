# L131: a restore left out the only sound disk, if its server had replaced another of its firm

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it, on real processes. A firm replaced a server after the backups were taken, and then every disk but the new server's was lost.
After a restore by the guide, confirmed reads gave the old values, although that disk had the new ones.

**Cause.** The restore seated the two newest copies of the old roster, of which one was the replaced server's. The third seat is for a later copy, but a firm has only one seat.

**Fix** (`besideNewest` (`internal/backup/restore.go`)). The pair is chosen from copies that can sit beside the newest.

**Test.** `TestRestoreKeepsTheSoundDiskOfAServerThatReplacedItsFirmsOwn`.

**Cost.** The time that the amendment names can be earlier, as it is that of another copy.

**Attacked since.** On real processes, with the only sound disk on a server that had a new key, on one of two replacements, and on the last of three, beside copies of three rosters. Every confirmed write in its shards came back.
