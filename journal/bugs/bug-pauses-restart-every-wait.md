# A peer that kept holding a server up was never complained of

> **Current.** Fixed.

**Who found it.** An independent, model-run reading of ead48d02. We showed it in the simulator, with pauses in place of costly frames, and not on real processes.

**How it showed.** A member does no work, and both of the others are held up for 300 ms twice a second. After a minute the shard was still in its first epoch.

**Cause.** A pause of over 250 ms restarts all of a server's waits, since the answers may lie unread. A peer could cause those, as with 65,536 copies of a known amendment in one frame, or thousands of bad receipts in an entry that waits for its time.

**Fix.** Pauses restart one wait at most 20 times. That holds whatever causes them. Besides, the amendments in a frame must be in order, which spares councillors and clients too, and every receipt in an entry is judged once, as it is decoded.

**Rejected.** To count only the time between pauses would let a rogue stretch a wait without bound, by leaving little.

**Cost.** Such a rogue still stops a shard for five seconds or more. A server that is so starved that it pauses 20 times within one wait may now complain of a sound peer.

**Test.** `TestAMemberIsReplacedThoughItKeepsHoldingTheOthersUp`, `TestAFrameHasNoAmendmentTwice` and `TestTheBadReceiptsInAnEntryAreCheckedOnlyAsItIsDecoded`.
