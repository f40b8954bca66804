# L117: a displaced process that was in doubt can speak for a move

> **Current.** Open. A fix is left to try. It remains of [L94](bug-l94-displaced-process-speaks-for-a-move.md). A tester of that fix found it by reading, and has not run the whole attack.

**How it would show.** B reboots and joins, but does not reach its arbiter. Its firm starts it on another machine. The second process asks the arbiter, and helps to confirm writes.
The first then reaches the arbiter, and its doubt ends too. A rogue has it certify a move on a fork, and the arbiter approves. Those writes are lost, as in [L116](bug-l116-displaced-process-asks-again.md).

**Cause.** The arbiter notes the last process that has asked in doubt, and takes that for the newest.

**What does not work.** It cannot demand that a disk has lived through every asker, since no new disk has. Nor can it order them by the streams that they ask in: an empty disk asks before it has been shown the old numbers.

**What is left to try.** An answer could end a doubt only if the question names a stream that has joined. The arbiter would keep the highest. That was not built.

**Meanwhile.** Switch a machine off before you start its server on another.

**Test.** `TestArbiterNamesTheSecondProcessIfTheFirstAsksLater` is expected to fail. It shows the cause, and not the loss.
