# A key with a lease was taken for the same as one without

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its scripts are `revert-leaves-a-lease` and `salvage-calls-a-leased-key-served`.

**How it showed.** A job put a record again with a lease and the same value. `revert` called it right, exited with 0, and the lease then deleted it. Likewise `salvage apply` called a lost put `served` that had only taken a lease off.

**Cause.** Both compared only the value's bytes. The lease is in its salt.

**Fix.** Both now also ask about the lease. A key that has lost its lease is left alone by `revert`, and named.

**A mistake in the mend.** Earlier and hand-written JSON lines say nothing of leases, so `revert` took the lease off a lock that was still held. A second tester found that. A key at the line's own revision is now right, and any other that has a lease is left alone and named. A third tester found that this at first covered only keys with the same value.

**Undone.** `import` got the same comparison at first. A second tester found that a union's own export then conflicted with its unchanged leased keys. An import writes no such key in either case, so it goes by the value alone again.

**Limit.** A listing says only whether a key has a lease, so `revert` takes one lease for another.

**Tests.** `TestAKeyThatHasGainedOrLostALeaseIsNotTheSame`, `TestSalvageRepeatsAPutThatOnlyTookALeaseOff`.
