# L1244: one councillor could choose a block's time

> **Current.** Fixed. It was found by reading the library.

A `recover` lapses after an hour, by the time of the council's block. That should be the median of the votes for the block before, so that it lies between two honest clocks.
For the sake of older chains, CometBFT v0.40.1 also accepts the time just below the median. Of three votes that is the lowest, and a proposer can sign its own anew.
So one councillor of four could give its block any time after that of the block before. Each term's first block is dated 1970.

A rogue firm that proposes a term's second block could thus use a `recover` that names its own server as the survivor, long after that had lapsed, for as long as the epoch lasted. It would then choose the base alone.
We showed the backdated block, and infer the rest.

A councillor now votes only for a block whose time is the median. That depends on the block alone, so honest councillors never differ, and those of older builds propose the same time.
Test: `TestOneCouncillorCannotChooseTheTimeOfABlock`.

**What held.** Four real councillors went through about 100 rounds of these, and stopped in none: all killed while a key was being changed, an old disk, a lost log, and a return from a term behind.
