# L128: a displaced process can speak for a move from a later roster

> **Current.** Open. A fix is left to try. It is what remains of [L94](bug-l94-displaced-process-speaks-for-a-move.md). The developer of that fix found it by reading, and has not run the whole attack.

**How it would show.** B runs twice. The second process helps to move a seat, while the rogue A keeps the first level with that log, out of the other holders' reach. A then forks, and has the first certify another move.
The arbiter of the new roster has no note of the second process, and approves. Writes that the second has confirmed meanwhile are lost.

**Cause.** A holder that has heard the arbiter and both its peers has [no doubt of later rosters](doubts.md), and so asks no later arbiter.

**What does not work.** It could ask each new arbiter for `grace` after a start without a stamp. But with four firms the new arbiter is the server that has just left, which is mostly dead. Each such move would hold up confirmations for a day.

**What is left to try.** A move could name each stayer's stream, under its signature. The next arbiter would then take those as its first notes. That changes the format of moves, and both verifiers.

**Meanwhile.** Switch a machine off before you start its server on another.

**Test.** `TestArbiterOfALaterRosterNamesTheSecondProcess` is expected to fail. It shows the cause, and not the loss.
