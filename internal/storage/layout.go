package storage

import (
	"encoding/binary"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Every key of a server's Disk. Numbers in keys are big-endian, so they sort.

// The first bytes of the [Log]'s keys, and of those that other packages keep here.
const (
	rowSeals      = 'a' // batch → the seals that the batch's messages came under
	rowPiece      = 'c' // shard, position → one shard's entries of one batch, packed
	rowCheckpoint = 'd' // shard, position → a Checkpoint
	rowOpening    = 'e' // shard, position → an Opening
	rowBatch      = 'f' // no batch from this number on is used

	RowAudit        = 'i' // shard, server → what a witness has verified of that server's log
	RowWentBack     = 'G' // shard, server → a waiver has let that server go back behind what was verified
	RowInherited    = 'I' // shard, server → what it has taken over from the other witness, to compare with a former one
	RowOverflow     = 'X' // shard, server → the runs that were crowded out of what it has verified, and are kept for clients
	RowDigests      = 'h' // run, position → the digests of verified entries, up to an authenticator there
	RowNewDigests   = 'H' // run, position → the digests that one batch added, which RowDigests then leaves out
	RowVerified     = 'P' // batch → the signatures that those lead to, until RowDigests has later ones
	RowStray        = 'S' // shard, server, stream, position → a signature that a witness has yet to compare
	RowEvidence     = 'j' // evidence files
	RowCertificates = 'k' // shard, witness → its newest certificates of this server's checkpoints
	RowOwner        = 'l' // whose disk this is
	RowFounder      = 'F' // shard → `init` lets it start with an empty log, from this waiver on
	RowBackup       = 'B' // shard → its log is from a backup
	RowRestore      = 'R' // the hash of the charter as of the last restore that the server has gone by
	RowElections    = 'E' // shard → its elections on a long tail with each peer
	RowAttestations = 'T' // shard → its peers' newest attestations of the log, and the incarnations that its own name
	RowForgot       = 'M' // the server may have forgotten a move; with a shard → that replica is in doubt; with 'h' and a former arbiter → the version at which that itself handed over; with 'p' → the same by both peers' word; with 'm' → its mark may be old; with 'a' → who has asked; with 'q' and an arbiter → the roster under which this disk has asked it in doubt; with 't' → who has been told of this process; with 'j' and a holder → the stream that it has announced
	RowAnswered     = 'A' // shard, server → it has said since then that it knows of none
	RowHandover     = 'O' // shard, server → the amendment up to which that former arbiter has handed over
	RowMissed       = 'W' // shard → the last waiver that needs no successor's word, and the roster whose move this disk has certified; with 'c' too → the copies that a waiver has left out; with 'g' → the first roster after its doubts lapsed
	RowVouchedFor   = 'V' // shard → the processes whose doubts this server has ended, as the arbiter
	RowPassedOn     = 'Q' // shard → the last move that this server has passed on, as a former arbiter
	RowStamp        = 'Z' // the name of the last batch that signed a move, and the number of the last batch of all
	RowDoubts       = 'D' // server → its incarnation, and the shards in which that last said that it may have forgotten a move
	RowSettled      = 'm' // the newest version of the charter that the server has known for `grace`
)

// The keys of the [Store]:
//
//	'n' place                   a node, then the places of its children
//	'v' shard revision          a value; this key is the revision's slot
//	'w' shard revision          a version; a second slot
//	'y' shard age revision      a version of a branch that was given up at that age
//	't' shard index             the stride of the Raft log that ends there
//	'p' shard index             the prints of that stride, which are kept for good; at 0, how far none is missing (prints.go)
//	'r' shard ordinal           the root kept with that ordinal
//	'g' shard kind index part   garbage: places or revisions, to delete after that ordinal or index
//	'g' shard 'h' age part      garbage: versions that were replaced at that age, in seconds
//	'g' shard 'w' ordinal place garbage: a whole subtree, left by a Reset
//	'x'                         the first place not yet given out
//	'x' 'a'                     the Store's age
//	'x' shard 'l'               the latest kept root, and its newest version
//	'x' shard 'g'               the gaps in the shard's versions
//	'x' shard 't'               its present volume, and its spares (volumes.go)
//	'x' shard 'f'               its fallback
//	'x' shard 'u'               its records are only kept, and follow no branch (discarded.go)
//	'x' shard 'h' hash          the latest kept root with that hash
//	's' shard                   a snapshot is being staged
//	's' shard 'a' row revision  a staged value or version that waits for its slot
//	's' shard kind part         garbage that installing the snapshot will make
//
// In the keys of values, versions, their garbage and gaps, strides and prints, the shard is its present volume.
//
// A place is given out once, so a node's key never holds another node, and
// deleting it twice does no harm.
const (
	rowNode      = 'n'
	rowValue     = 'v'
	rowVersion   = 'w'
	rowDiscarded = 'y'
	rowStride    = 't'
	rowPrints    = 'p'
	rowRoot      = 'r'
	rowGarbage   = 'g'
	rowNewest    = 'x'
	rowStaging   = 's'
)

var placesKey, ageKey = []byte{rowNewest}, []byte{rowNewest, 'a'}

// slotRows are the two kinds of row that a revision has.
var slotRows = [...]byte{rowValue, rowVersion}

// Row returns the key that is a first byte, a shard and then any further bytes.
func Row(kind byte, shard charter.Shard, rest ...byte) []byte {
	key := append(make([]byte, 0, 48), kind)
	return append(binary.BigEndian.AppendUint32(key, uint32(shard)), rest...)
}

func numbered(key []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(key, n) }

// lastNumber returns the number that a key ends in.
func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// beyond returns a key above all that extend prefix by a letter or by numbers.
func beyond(prefix []byte) []byte { return append(numbered(owned(prefix), 1<<64-1), 0xff) }

func nodeKey(place uint64) []byte { return numbered(append(make([]byte, 0, 9), rowNode), place) }

func slotRow(kind byte, shard charter.Shard, revision uint64) []byte {
	return numbered(Row(kind, shard), revision)
}

func slotKey(shard charter.Shard, revision uint64) []byte { return slotRow(rowValue, shard, revision) }

func rootKey(shard charter.Shard, ordinal uint64) []byte {
	return numbered(Row(rowRoot, shard), ordinal)
}

func latestKey(shard charter.Shard) []byte { return Row(rowNewest, shard, 'l') }

func gapsKey(shard charter.Shard) []byte { return Row(rowNewest, shard, 'g') }

func volumesKey(shard charter.Shard) []byte { return Row(rowNewest, shard, 't') }

func fallbackKey(shard charter.Shard) []byte { return Row(rowNewest, shard, 'f') }

func leftKey(shard charter.Shard) []byte { return Row(rowNewest, shard, 'u') }

func hashKey(shard charter.Shard, root wire.Hash) []byte {
	return append(Row(rowNewest, shard, 'h'), root[:]...)
}

func stagingKey(shard charter.Shard) []byte { return Row(rowStaging, shard) }

func asidePrefix(kind byte, shard charter.Shard) []byte { return append(stagingKey(shard), 'a', kind) }

func damaged(key []byte, err error) error {
	return damage("key %x holds nonsense (%v)", key, err)
}

// decode reads the value of a key, and reports whether there is one.
func decode(d Reader, key []byte, read func(*wire.Reader)) (found bool, err error) {
	b, err := d.Get(key)
	if b == nil {
		return false, err
	}
	r := wire.NewReader(b)
	if read(r); r.Done() != nil {
		return false, damaged(key, r.Err())
	}
	return true, nil
}

// A keptRoot is a root that the shard's own replica reached.
type keptRoot struct {
	index, ordinal uint64
	trie.Ref
}

func (k *keptRoot) append(b []byte) []byte {
	return wire.AppendUint(append(wire.AppendUint(wire.AppendUint(b, k.index), k.ordinal), k.Hash[:]...), k.Place)
}

func (k *keptRoot) read(r *wire.Reader) {
	k.index, k.ordinal, k.Hash, k.Place = r.Uint(), r.Uint(), r.Hash(), r.Uint()
}

// findRoot returns the kept root with a hash.
func findRoot(d Reader, shard charter.Shard, root wire.Hash) (k keptRoot, err error) {
	found, err := decode(d, hashKey(shard, root), k.read)
	if !found && err == nil {
		err = fmt.Errorf("%w: shard %d keeps no root %s", trie.ErrMissing, shard, root.Short())
	}
	return k, err
}

func appendNode(b []byte, n *trie.Node) []byte {
	b = n.Append(b)
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if !n.Children[i].IsEmpty() {
			b = wire.AppendUint(b, n.Children[i].Place)
		}
	}
	return b
}

func readNode(d Reader, ref trie.Ref) (*trie.Node, error) {
	row, err := d.Get(nodeKey(ref.Place))
	if err != nil {
		return nil, err
	}
	return decodeNode(row, ref)
}

// decodeNode checks the node against its hash: a server that answered from a
// damaged node would sign what the reference would not.
func decodeNode(row []byte, ref trie.Ref) (*trie.Node, error) {
	if row == nil {
		return nil, fmt.Errorf("%w: node %s is not stored", trie.ErrMissing, ref.Hash.Short())
	}
	n, r := new(trie.Node), wire.NewReader(row)
	if n.Read(r); wire.Sum(row[:len(row)-len(r.Rest())]) != ref.Hash {
		r.Fail("a node with the wrong hash")
	}
	for i := 0; n.Children != nil && i < trie.Fanout; i++ {
		if !n.Children[i].IsEmpty() {
			n.Children[i].Place = r.Uint()
		}
	}
	if r.Done() != nil {
		return nil, damaged(nodeKey(ref.Place), r.Err())
	}
	return n, nil
}

func positionRow(kind byte, shard charter.Shard, position uint64) []byte {
	return numbered(Row(kind, shard), position)
}

func sealsRow(batch uint64) []byte { return numbered([]byte{rowSeals}, batch) }
