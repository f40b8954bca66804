# H3403: status had no remedy for feigned deafness

> **Current.** Fixed.

**Found by** the check from outside: `renege-and-wipe` broke row 55 in three runs of four. Four runs of 965a946a held, though it has the same advice.

**How it showed.** One member had lost its disk, and a rogue signed no successor. `status` said only that the other two do not hear each other, and to mend the network, which was sound.

**Cause.** That diagnosis rests on either server's word. The rogue ignores one neighbour after another, so it showed only if the status was read in the honest member's turn.

**Fix.** Nobody can tell a cut from such a lie. So if the third member has lost its disk, the remedy for a cut goes on to the one for a member that refuses, in case the network is sound.

**Test.** `TestStatusNamesAWayPastAMemberThatFeignsDeafness` follows that advice, and reads the data back.
