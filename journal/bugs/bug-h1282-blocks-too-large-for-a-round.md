# H1282: the council's blocks were too large for a round

> **Current.**

**How it showed.** When 300 of 1,000 servers returned, on 48 machines, the council certified nothing for 16 s, and then again for 16 s. Up to 6,575 of the 10,000 shards waited for it, most of them only to go home.
On loopback it had never shown.

**One cause.** A block took every waiting proposal, up to 4 MB, and its proposer had to send that to seven others within 250 ms. Each round that failed gave the next 150 ms more, and a larger block.

**The mend.** A block has about 512 KiB of proposals, which is a firm's death at the intended shape. From the third round that halves, down to 64 KiB, for links that are slower still. The council does not rest while a whole block waits.
Only the proposer decides this, so councillors of the last release agree with it.

**Test.** `TestABlockKeepsToTheRoomThatItsLogHas`. By itself this did not speed the return, whose [main cause](bug-h1285-the-log-behind-a-thousand-servers.md) was another.
