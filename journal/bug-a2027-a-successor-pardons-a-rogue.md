# A2027: a successor union trusts a proven rogue again, unless the firms evict it

> **Current.** Open. No mend has been tried yet.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it shows.** It gets its seats back, and no command mentions the proof.

**Cause.** `adopt` erases evidence, and a docket judges only its own union's files.

**Test.** No marked test has been written yet.
