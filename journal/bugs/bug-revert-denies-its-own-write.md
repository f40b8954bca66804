# `revert` called a key left alone that it had set back

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `revert-denies-its-own-write`.

**How it showed.** During a revert of 1,500 keys, a program read one restored value and updated it. `revert` exited with 4 and named that key, so an operator would have corrected it twice.

**Cause.** [An earlier mend](bug-revert-says-set-back.md) looked at every key again at the end, since a repeated write is told its first outcome.

**Fix.** It looks again only at the writes whose answers say that they are repeats. A first run so saves a listing.

**What remains.** A write that one run had to send twice counts as a repeat too.

**Test.** `TestAKeyThatIsWrittenAfterItWasSetBackIsNotCalledLeftAlone`.
