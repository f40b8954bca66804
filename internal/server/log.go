package server

import (
	"bytes"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/server/outbox"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A log is the server's record of what it has heard and said. It has a row for each seal, which is a run of parcels:
// those in which leaders have sent it entries since the seal before, and then its own.
type log struct {
	store   *store.Store
	row     []byte
	ages    []age          // one for each second or so, oldest first
	decoded [16]decodedRow // each in the slot of its number
}

type decodedRow struct {
	number  uint64
	parcels []*sealing.Parcel
}

// An age says that the seals below a number were made before some time.
type age struct {
	number uint64
	at     time.Duration
}

func (l *log) hear(p *sealing.Parcel) { l.row = p.Append(l.row) }

func (l *log) append(b *outbox.Batch, now time.Duration) {
	for p := range b.Logged {
		l.row = p.Append(l.row)
	}
	number := b.Parcels[0].Seal.Number
	l.store.AppendLog(number, l.row)
	if l.row = l.row[:0]; len(l.ages) == 0 || now-l.ages[len(l.ages)-1].at >= time.Second {
		l.ages = append(l.ages, age{number, now})
	}
}

func (l *log) truncate(now, retention time.Duration, needed func(before uint64) []uint64) {
	var before uint64
	for len(l.ages) > 0 && now-l.ages[0].at > max(retention, leastLog) {
		before, l.ages = l.ages[0].number, l.ages[1:]
	}
	if before > 0 {
		l.store.TruncateLog(before, needed(before)...)
	}
}

// find returns, from one seal's row, the vouch for an entry by the process in a seat of an epoch, or nil.
//
// Attack: a parcel is logged whole, so a leader puts a vouch of another epoch before the one that is acted on. Whoever is shown that one refuses it.
// Defence: a vouch is found by every field that an excuse, a tail or a closer checks.
func (l *log) find(number uint64, e *epoch.Epoch, seat int, entry reference.Point) *epoch.SignedVouch {
	for _, v := range l.vouches(number, e.Shard, entry) {
		if v.Epoch == e.Number && v.By.Seal.Process == e.Seats[seat] {
			return v
		}
	}
	return nil
}

// parcels returns one seal's row. The last few stay decoded: all shards tick in one batch, so their vouches are sought in the same rows.
func (l *log) parcels(number uint64) []*sealing.Parcel {
	kept := &l.decoded[number%uint64(len(l.decoded))]
	if kept.number != number || kept.parcels == nil {
		*kept = decodedRow{number: number}
		for r := wire.NewReader(l.store.ReadLog(number)); len(r.Rest()) > 0; {
			p := new(sealing.Parcel)
			if p.Read(r); r.Err() != nil {
				break
			}
			kept.parcels = append(kept.parcels, p)
		}
	}
	return kept.parcels
}

// vouches returns all those for an entry in one seal's row.
func (l *log) vouches(number uint64, s charter.Shard, entry reference.Point) (found []*epoch.SignedVouch) {
	for _, p := range l.parcels(number) {
		for i, b := range p.Statements {
			if !bytes.Contains(b, entry.Hash[:]) {
				continue
			}
			said, _ := closing.ParseStatement(b) // the first seal's is none
			if v, ok := said.(*epoch.Vouch); ok && v.Shard == s && v.Point == entry {
				found = append(found, &epoch.SignedVouch{Vouch: *v, By: p.Authenticator(i)})
			}
		}
	}
	return found
}
