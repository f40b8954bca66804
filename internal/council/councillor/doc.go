// Package councillor is what a councillor decides and says. It has no clock, goroutine or consensus
// library of its own, so a simulator can run it.
//
// The council keeps the charter's amendments, and a table with each shard's present epoch (table.go).
// Councillors agree on blocks through a [Log]. Each applies a block (block.go), and endorses the root of
// what that has decided. The endorsements of a quorum are the block's certificate (certify.go). Only then
// does the table change, and does anyone else learn of it (members.go).
//
// A block counts only if it carries the certificate of the one before. So at most one block ever lacks a
// certificate, and every row of the table has one. Each block also decides a summary of the whole table,
// which makes the table a certified snapshot at every height. A councillor that is behind fetches the
// rows that it lacks, and needs no old block (catchup.go).
//
// A [Term] ends with a block that changes the councillors, or that comes late enough in its log. Once that
// block is certified, the log is forgotten and a new one begins.
//
// In the shapes of package wire:
//
//	block   = (0 | 1 certificate) amendment, list of proposals        an empty amendment is none
//	summary = height version term index seated table[32]
//	table   = SHA-256 of each shard's digest in turn: zeros in epoch 0, and later the hash of its row
//	row     = epoch, the three servers of the epoch before, height
//
// The leaves under a certificate's root are 'T' and the summary, the leaf of each epoch, and that of the amendment.
package councillor
