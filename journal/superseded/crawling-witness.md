# A witness that crawled

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: It asks for the feed from before a checkpoint whose signature it lacks.

A replay passes no checkpoint that its server has not signed. If the feed had come and that signature had not, the witness asked for the feed *after* the checkpoint, which never brings it.
It then waited 1.5 s and fetched a segment, again and again. With many small segments and no certificate to skip to, that kept two honest replicas from serving.

It now asks from just before the checkpoint, and the answer ends with that signature. This costs nothing. `TestWitnessThatLacksACheckpointsSignatureDoesNotCrawl` shows it.
