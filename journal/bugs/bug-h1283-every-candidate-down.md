# H1283: two members waited for a candidate, with 700 other servers running

> **Current.**

**How it showed.** With 300 of 1,000 servers killed, 20 shards that had two live members stayed stopped for the whole outage. Their third member and all five spare candidates were among the 300.
The promise asks only for a server of a third firm.

**The mend.** While no candidate of a third firm runs, each member gives a place to one *reserve*: the first live server of such a firm after the home leader, in the charter's list.
The council never demanded that a seat go to a candidate, so nothing else changes.

**Rejected.** More candidates. Every server would ping more others all the time, and firms on different releases would disagree on who may see a ledger.

At first [only sixteen were tried](bug-h1283-rests-of-late-advice.md).

**Test.** `TestTwoMembersFindAThirdWhenAllCandidatesAreDown`.
