# L71: an arbiter that had handed over went back into office

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** By attacking "a former approves nothing once it knows that it is one", in [the argument](doubts.md). A rogue forks. On one side a waiver replaces B, the arbiter hands over, and writes are confirmed.
The arbiter's disk then goes back to before the waiver, while its machine stays up. On B's side it approved a move, and writes were confirmed there too.

**Cause.** An amendment changed only the stamps of those whose rosters it changed. So the arbiter's still vouched for the old image.

**Fix.** Each amendment changes every server's stamp. On the old image the arbiter then needs the leaver's word, and that one knows of the waiver.

**Cost.** A small file for each amendment. A process that crashes in the very batch that learns one has a doubt.

**Test.** `TestFormerArbiterThatGoesBackApprovesNothing`.

**Attacked since,** in vain, by [random histories](doubts.md#what-was-tried-against-it-in-vain).
