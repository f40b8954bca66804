package fetch

import (
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// Refuse returns the answer that gives nothing.
func Refuse(w *frame.Want) *frame.Supply {
	return &frame.Supply{Shard: w.Shard, ID: w.ID, Urgent: w.Urgent}
}

// Supply answers a want with what a copy has. Vouches and excuses are not in the copy, and are left for the caller to add.
func Supply(c *store.Copy, w *frame.Want) *frame.Supply {
	s := Refuse(w)
	switch w.Need {
	case frame.NeedNewest:
		s.Bytes = c.Final().Proof
	case frame.NeedNext:
		s.Bytes = receiptsAfter(c, w.After, w.To.Index)
	case frame.NeedRecords:
		s.Bytes = c.Supply(w.Bytes)
	case frame.NeedEntries:
		s.Entries = entriesTo(c, w.To, w.After)
	}
	return s
}

// mostWantBytes is more than any want of the store has.
const mostWantBytes = 32 << 10

// IsBulk reports whether a want takes many reads, may wait its turn, and needs nothing but the copy.
func IsBulk(w *frame.Want) bool {
	return (w.Need == frame.NeedRecords || w.Need == frame.NeedEntries) && !w.Urgent && !w.AsksForStamp() && len(w.Bytes) <= mostWantBytes
}

// SupplyFrom is [Supply] for a bulk want, on any goroutine. It returns nil if the copy itself may have more to give.
func SupplyFrom(shadow *store.Shadow, w *frame.Want) (s *frame.Supply) {
	supply := func(c *store.Copy) {
		if s = Refuse(w); w.Need == frame.NeedRecords {
			s.Bytes = c.SupplyAtLength(w.Bytes)
		} else {
			s = Supply(c, w)
		}
	}
	if !shadow.Use(supply) {
		return nil
	}
	return s
}

// receiptsAfter returns the first receipt above an index, and then the next ones until one reaches another index.
func receiptsAfter(c *store.Copy, after, through uint64) (encoded []byte) {
	for range MostReceipts {
		next, ok := c.FinalAfter(after)
		if !ok {
			break
		}
		if encoded, after = append(encoded, next.Proof...), next.Index; after >= through {
			break
		}
	}
	return encoded
}

func entriesTo(c *store.Copy, to reference.Point, after uint64) (entries []*reference.Entry) {
	for bytes := 0; to.Index > after && bytes < Portion; {
		e := c.Find(to)
		if e == nil {
			break
		}
		entries, to, bytes = append(entries, e), e.Before(), bytes+Weight(e)
	}
	return entries
}
