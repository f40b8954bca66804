# L1240: a longer history lost old versions

> **Partly superseded** by [what-has-expired.md](../what-has-expired.md): the option that was chosen here lost versions too. It was found by reading, and shown in the simulator.

A server that has filled follows the shard's chain of versions backwards. It judges by the charter which values and versions have expired, so that no supplier can make it pass over one.
Then the firms make `history-window` or `history` longer. The next server that fills wants what every other had rightly dropped, and asks for it until the new term has passed too.
Meanwhile it never gets the older versions, `status` shows it as filling, and no server that has left deletes its copy. After the three members had lost their disks one by one, a minute apart, 3 of a key's 7 versions were gone.

| Option | |
|---|---|
| Go by the shortest term that the charter has ever had | One rogue supplier could then withhold what the longer term promises. Rejected |
| Go by when the term was amended | Amendments have no time, and the state does not record it. That needs new rules. Rejected |
| Pass over what the shortest term has let expire, once every member and home server has denied having it | Chosen. It needs no new message |

It costs such a fill about 15 s of asking in a union of seven servers, and a second more for each further server. A silent home server holds that up, which delays only the deleting of copies.

Tests: `TestHistoryOutlivesItsServersAfterATermIsMadeLonger` and `TestNoVersionIsPassedOverOnOneServersWord`.
The simulator had missed it because its firms only ever set a term to 2 s, and it did not ask whether a fill had ended. `sim --upkeep` does both.
