# H441: a member could end every epoch, and draw no complaint

> **Current.**

**Attack.** A member reports in each epoch that it has stopped, without the flag `Alone`. That flag was the only ground, and is the rogue's own word. The same three were seated 140 times in about 30 s, and served nothing.

**Mend.** A member that sees the first stop asks the policy whether it would have changed anything without it. If not, the stop counts as alone. Such a report is also passed on to the third member, from which it may have been hidden.
The longest call then took 0.3 s. An honest stop whose cause the third member has not yet seen costs one mark.

The rogues `feign-stop` and `whisper-stop` repeat it. The second never stopped a shard, but 90 of its 1,359 calls took over 250 ms, and now none of 1,282 does.
