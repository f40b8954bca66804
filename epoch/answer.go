package epoch

import (
	"errors"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// An Answer is a member's word on a direct read: that after the ledger which it names, the client may read the key, no transaction
// is pending on it, and it has this record. The member has vouched for that ledger, and has synced it through the record's entry.
//
// It is signed as a kind of [Vouch], so a process is held to the ledger of an answer as to that of any vouch. But it counts in no entry's receipt.
//
//	answer = 'A' shard epoch request[32] view, and then record[32] if the view is a full member's
//	view   = point (0 | 1 checkpoint clock (0 | 1 entry[32]))
type Answer struct {
	Request wire.Hash // its digest
	Record  wire.Hash // see [RecordHash]. A stand-in, which says only that the epoch is open, leaves this and the rest zero
	// Clock is the shard's at the newest entry for which the member knows of a receipt.
	Clock reference.Time
	// Entry is the ledger's hash at the entry that wrote the record, or zero if the member knows of a receipt for that.
	Entry wire.Hash
}

// RecordHash returns the hash by which an [Answer] names a record.
func RecordHash(r *reference.Record) wire.Hash {
	var buf [160]byte
	return wire.Sum(r.Append(buf[:0]))
}

// HasRecord reports whether there is an answer, and it is a full member's.
func (a *Answer) HasRecord() bool { return a != nil && a.Record != wire.Hash{} }

// HasRun reports whether the member says what the ledger gives, in results or in an answer.
func (v *Vouch) HasRun() bool { return v.HasResults() || v.Answer.HasRecord() }

func (v *Vouch) appendAnswer(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(append(b, AnswerTag), v.Shard), v.Epoch)
	if b = v.AppendView(append(b, v.Answer.Request[:]...)); v.Answer.HasRecord() {
		b = append(b, v.Answer.Record[:]...)
	}
	return b
}

// ReadAnswer decodes a vouch that is an answer, and keeps that part in a.
func (v *Vouch) ReadAnswer(r *wire.Reader, a *Answer) {
	ReadTag(r, AnswerTag)
	*v = Vouch{Shard: ReadShard(r), Epoch: r.Uint(), Answer: a}
	if *a = (Answer{Request: r.Hash()}); !v.ReadView(r) {
		return
	}
	if a.Record = r.Hash(); !a.HasRecord() {
		r.Fail("a record with no hash")
	}
}

// AppendView appends the parts in which the three answers of a receipt may differ.
func (v *Vouch) AppendView(b []byte) []byte {
	a := v.Answer
	if b = wire.AppendBool(v.Point.Append(b), a.HasRecord()); !a.HasRecord() {
		return b
	}
	if b = wire.AppendUint(v.Checkpoint.Append(b), a.Clock); a.Entry == (wire.Hash{}) {
		return wire.AppendBool(b, false)
	}
	return append(wire.AppendBool(b, true), a.Entry[:]...)
}

// ReadView decodes what AppendView wrote, and reports whether it is a full member's.
func (v *Vouch) ReadView(r *wire.Reader) (isFull bool) {
	if v.Point.Read(r); !r.Bool() {
		return false
	}
	v.Checkpoint.Read(r)
	if v.Answer.Clock = reference.Time(r.UintBelow(reference.EndOfTime)); !r.Bool() {
		return true
	}
	if v.Answer.Entry = r.Hash(); v.Answer.Entry == (wire.Hash{}) {
		r.Fail("an entry with no hash")
	}
	return true
}

// Why three answers are no receipt.
var (
	errDiffer   = errors.New("the answers are not all for that request and record")
	errNotFinal = errors.New("the answers do not show that the record is final")
)

// Answered is the rule for direct reads. If the three are answers to a request which show that a record is final and was the newest,
// it returns a revision at which the key had that record. They mean something only if they are genuine, and [Vouches.Of] a certified epoch.
//
// Attack: a leader forks, and puts one write at the same place in both ledgers. The records are equal, and yet a base may end before it.
// Defence: members that know of no receipt for the record's entry must all have the same ledger through it.
//
// Attack: the leader hides a write from a stand-in, with which it then closes the epoch. Defence: beside one, both others must know of the receipt.
func (v *Vouches) Answered(request wire.Hash, record *reference.Record) (reference.Time, error) {
	hash, clock := RecordHash(record), reference.Time(reference.EndOfTime)
	var entry wire.Hash
	full, receipts := 0, 0
	for i := range v {
		a := v[i].Answer
		switch {
		case a == nil || a.Request != request || a.HasRecord() && a.Record != hash:
			return 0, errDiffer
		case !a.HasRecord():
			continue
		case a.Entry == wire.Hash{}:
			receipts++
		case entry != wire.Hash{} && entry != a.Entry:
			return 0, errNotFinal
		default:
			entry = a.Entry
		}
		full, clock = full+1, min(clock, a.Clock)
	}
	if full < len(v) && receipts < 2 {
		return 0, errNotFinal
	}
	return max(clock, reference.Time(record.Revision)), nil
}
