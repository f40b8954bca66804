# A councillor that missed its own retirement never handed over the time

> **Current.** Fixed.

**Who found it.** The simulator, at seed 66 of the random rogue, once the test of planted bugs stopped passing over seeds that also break without a plant. The rogue had no part in it. It was not run on real processes.

**How it showed.** One councillor of four was cut off while its key was rotated. The cut healed, and another councillor went down. Writes were refused from then on, though three of the old councillors and three of the new ones ran.

**Cause.** The new councillors keep the time only once three of the old ones have stopped, and each stops when it learns of the amendment. But once that was in force, neither councillors nor servers told the retired one anything.

**Fix.** A councillor answers the tip of a retired one with the amendments after that tip's version.

**Cost.** One small frame a second from each councillor, for as long as a retired one is left running.

**Test.** `TestACouncillorThatWasCutOffAsItWasRetiredIsTold`.
