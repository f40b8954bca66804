package main

import "quayside.example/ledgerwatch/chain"

// Without accountability this does not compile, as the keys are then the same: no
// verifier can be built that skips a signature.
var _ = map[bool]struct{}{false: {}, chain.Accountable: {}}
