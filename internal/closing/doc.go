// Package closing has the rules by which one epoch gives way to the next, and what servers say to bring that about. It does no I/O.
//
// Servers learn from each other's [Report] who is to be replaced. Two members sign a base, if [MaySign] allows it, and a third
// server gives its [Consent]. The council certifies the first such [Proposal]. Package epoch says why that is safe.
// No verdict rests on these rules: the verifier takes an epoch by its certificate.
//
// In the shapes of package epoch:
//
//	consent = 'C' shard number
//	report  = 'R' and the fields of a [Report], in order
package closing
