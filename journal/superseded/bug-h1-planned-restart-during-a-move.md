# H1: a planned restart during a move stopped the shard for good

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A replica with no leader makes itself heard by both peers.

**How it showed.** Found by the review of fc58454. The server that was to leave came back from a planned stop, and joined on one grant while the other peer was cut off. The peer that had granted it then crashed. With all three up, the shard never served again.

**Cause.** The leaver had joined, so it asked no more. It could not stand, and was sent nothing. So one peer never heard its new stream, and the two grants to the restarted peer named different streams and never paired.

**Fix.** `announce`: while it has no leader, a replica that has joined asks again of any peer whose replay shows it hearing an earlier stream.

**Tests.** `TestBugShardHangsAfterAPlannedRestartDuringAMove`.

**Cost.** A request and a grant every two seconds or so, while that lasts.
