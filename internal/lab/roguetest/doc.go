// Package roguetest turns one server of a real union under load into each of the lab's rogues, and judges only by outcomes:
// what callers were told, what the verifier says of the evidence, whom the members trust, and whether every shard serves.
package roguetest
