# The council took two things that could stop service for good

> **Current.** Fixed under rules 6.

**Who found it.** An independent, model-run reading of ead48d02. We showed in unit tests that the council takes both.

- A survivor signs a new era alone. It could name a watermark far ahead, which later epochs inherit, so that the shard took no write even after its eviction.
- Only a councillor's pool refused an amendment that leaves too few councillors to hand over the time. A rogue proposer could put one that the firms had signed into a block.

**Fix.** An era begins with no watermark, and a block's amendment passes both of the pool's checks.

**Why only under rules 6.** All councillors must judge a block alike, and those of ead48d02 take both. Until the switch, each still needs the firms' signatures: on a `recover` that names the rogue, or on an amendment that `publish` refuses.

**Cost.** None.

**Test.** `TestASurvivorBeginsNoEraWithAWatermark` and `TestARogueProposerForcesNoAmendmentThatStopsTheTime`.
