//go:build unaccountable

package chain

// Accountable is false in this build, which keeps Raft, syncs and TLS, and signs,
// chains, feeds, replays and reports nothing. It is for measuring only.
const Accountable = false
