# L8: one firm's manifest made a restore empty any shard

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: No manifest is believed alone.

**How it showed.** Found by the review of fc58454. A firm edited the seats and the time in its `backup.json`. The restore seated the servers that it named, none of which had the shard.

**Cause.** The seats were taken from the one newest manifest, and checked against nothing.

**Fix.** A manifest is refused unless the charter has that very roster, with the manifest's server in it. Rosters are signed by three firms, and `charter amend` learns those that it lacks
from the charters that come with the copies. A shard goes to copies of two firms. Each server signs its manifest, or one firm could send a second in another's name.

A liar can still claim a later time than is true, and so be one of the two. The other has every write that was confirmed before the time which the restore names.
It can also claim the third seat of a shard that it has held, and keep a better disk out. That costs only writes from after that time.

**Tests.** `TestBugOneFirmsManifestMakesARestoreEmptyTheShard`, `TestManifestMustBeSignedByItsServer`.

**Cost.** A manifest has a signature, for a purpose of its own.

**Attacked since.** Two attacks worked: [L61](bug-l61-manifest-by-a-replaced-key.md) and [W47](bug-w47-zero-time-in-a-manifest.md).
