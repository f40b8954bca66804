// Package archive keeps all that a server's shards have ever done, in files that never change, and reads those with no network.
//
// A server's [Feed] encodes each entry as it is run, and hands what has a receipt to a [Writer] once a second. It never waits:
// what the writer cannot take is dropped. The writer knows how far the archive is whole, and has its mender replay the rest from the
// server's disk. If that no longer has it, the archive has a gap, and goes on from the image of a checkpoint.
//
// [Archives] are those of any servers, read together. Entries, versions and images are believed only as far as hashes tie them to a receipt.
// A server's signature on a file shows who made it, and that none is missing in between.
//
// # Files
//
// An archive is a directory of days, each of volumes, which are named by when they were begun:
//
//	2027-01-10/025551.120/000.archive … 511.archive
//	2027-01-10/025551.120/index            once the volume is over (index.go)
//
// In the shapes of package wire, with those of packages reference and trie:
//
//	file     = "ledgerwatch archive 1\n" (length of keys)[4] (length of head)[4] keys head signature[64], and the body of each block
//	keys     = 6 bytes of the hash of each version's key, block by block; an image's begin with "image\n"
//	head     = union[32] server number (hash of the head before)[32] time isLast (hash of keys)[32]
//	           list of amendments, list of blocks, list of marks, list of positions
//	block    = kind shard era epoch from(point) to(point) part isLastPart (length of its keys) size (hash of its body)[32]
//	mark     = shard era index settled
//	position = shard era point gaps image(point era time depth)
//
//	section  = receipt as a string, clock running[32] path, and then for each entry: entry with values, list of (version value)
//	image    = receipt as a string, and then for each piece: (0 | 1 item) version value
//
// A section has a shard's entries after one point through another, and the receipt of the last. Its path leads from that entry's summary,
// so the receipt proves its versions too. A version has its value only if a transaction left it. Any other is in the entry.
//
// An image has the state at the point "to", in numbered parts. Unless "from" is zero, it leaves out the versions and values that the image there has. Only ead48d02 wrote such images.
//
// A mark is the server's word that no version at or below a revision comes after an entry. A position is the writer's note of how far it has come.
// A volume's first file has all amendments and positions, and later files have the positions that have changed.
package archive
