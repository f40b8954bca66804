# H805: two followers did not close their rogue leader's epoch

> **Current.** Open, and not diagnosed.

Of the simulator's seeds 1 to 20,000 at 470b0e01, only 18417 broke a promise. No write was lost, and no answer was wrong.

After a rogue leader, a change of key, a wrong clock and a power cut, both followers had stopped, with ledgers that end at 36 and 39. Each complained that the other did not sign the successor, until the run ended.

**Test.** `TestTwoFollowersCloseAfterARogueLeader` is expected to fail.
