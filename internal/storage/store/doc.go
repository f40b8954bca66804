// Package store keeps a server's copies of shards on its disk: for each a ledger, the records
// that the ledger leads to, and their values and versions.
//
// One goroutine owns a [Store] and every [Copy]. They write to the disk's pending batch and never commit.
// Every call leaves the rows consistent once [Store.EndBatch] has run, so a crash may follow any commit.
//
// # What is written when
//
// An entry and its values are written when the entry is appended, and a value is never written again. Each
// write in an entry takes a slot: a number that this copy gives out once, and under which it files the value and
// later the version. What running an entry changes stays in memory until a checkpoint after it is final. Only
// then is the checkpoint stored, with its nodes and versions. So nothing on the disk ever has to be undone:
// both undoing and restarting go back to a checkpoint, from which the owner runs the entries again.
//
// The trie's rows also say where their children and their records are, so that most reads need no index (hints.go).
//
// Whatever makes a row unnecessary also lists it as garbage, with the condition on which it may go (garbage.go).
//
// # Rows
//
// Every key but the first two has the shard after its first byte. Numbers that order keys are big-endian.
//
//	'x'                           the [Format]
//	'a' number                    a row of the server's own log
//	's'                           the copy's state (state.go)
//	'c' index                     hash[32] heard said (first slot) (a salt for each write) entry, and perhaps a hint for each write
//	'o' index hash[32]            the same, for an entry that was set aside
//	'h' index                     a [Final]: point checkpoint proof
//	't' index                     a stored checkpoint: point ref clock
//	'b' place                     a node of the trie, the places of its children, and then their hints or its records' addresses (hints.go)
//	'v' slot                      a value
//	'w' slot                      salt[16] version
//	'r' revision index position   the slot of a version, in order of revision; the key may end in a hash, and the row in a mark (index.go)
//	'k' key 0 0 revision          the same, in order of key; a byte 0 in the key is followed by 255
//	'p' proposal                  an unfinished transaction, and then its values (prepared.go)
//	'f'                           the fill that is under way: final ref (first place)
//	'g' queue at serial           a list of garbage
//	'u'                           how far hints have been renewed (renewal.go)
//
// where ref = hash[32] count place. A place, like a slot, is given out once.
package store
