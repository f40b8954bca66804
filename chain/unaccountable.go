//go:build unaccountable

package chain

// Accountable is false in this build, which keeps Raft, syncs and TLS, and signs,
// chains, feeds, replays and reports nothing. It is for measuring only.
// It carried 150,000 operations a second where the real build carried 60,000. The tag is off by default, as no rogue could be proven
// guilty. Only `ledgerwatch-lab bench --accountability=off` should set it (journal/comparisons.md).
const Accountable = false
