package session

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// In these tests a rogue sends a client marks, which no witness can ever compare.

// mark returns a parcel of seat 1's with marks at some positions.
func (o *outage) mark(positions ...uint64) *frame.Parcel {
	seal := new(chain.Parcel)
	for _, position := range positions {
		seal.Points = append(seal.Points, chain.Point{Position: position})
	}
	signer := chain.Signer{Member: o.seats[1], Union: o.charter().Union(), Key: chartertest.KeyOf(o.charter(), o.seats[1])}
	signer.Seal(chain.Incarnation{}, []*chain.Parcel{seal})
	return &frame.Parcel{Seal: seal, Items: make([]frame.Item, len(positions))}
}

// tick lets time go by in which no witness answers.
func (o *outage) tick(d time.Duration) {
	for end := o.now + d; o.now < end; o.now += TickEvery {
		o.Tick()
		o.Flush()
	}
}

// A real spool drops only whole files, so its oldest record keeps all that was written with it.
func TestBugOneRogueKeepsAllOfAClientsReceiptsOnItsDisk(t *testing.T) {
	const marks = 60
	o := newOutage(t)
	var newest []uint64 // ticket, at each second
	for i := range uint64(marks) {
		o.hear(o.mark(1 + i))
		o.accept() // too few to be shelved
		o.tick(time.Second)
		newest = append(newest, o.disk.tickets)
	}
	if oldest := slices.Min(slices.Collect(maps.Keys(o.disk.records))); oldest <= newest[marks-15] {
		t.Errorf("record %d is still needed, and %d was written 15 s ago", oldest, newest[marks-15])
	}
	o.restart()
	if held, _ := o.Unconfirmed(); held != 2*marks || *o.unacceptedOf(o.seats[1]) != marks {
		t.Errorf("the next start holds %d receipts of %d, and counts %d against the rogue", held, 2*marks, *o.unacceptedOf(o.seats[1]))
	}
}

// Whatever is spooled while the disk fails waits in memory, and at a bound the client stops altogether.
func TestOnlyNewResultsPileUpForAFailingDisk(t *testing.T) {
	o := newOutage(t)
	o.accept()
	o.disk.failing = true
	before := o.disk.tickets
	for i := range uint64(60) {
		o.hear(o.mark(1 + i))
		o.tick(time.Second)
	}
	if o.accept(); o.disk.tickets != before+1 {
		t.Errorf("%d records wait for the disk, and one is of a new result", o.disk.tickets-before)
	}
	o.disk.failing = false
	o.tick(respoolAfter)
	if o.disk.records[before] != nil {
		t.Error("the disk works again, but an old record still keeps its file")
	}
	if o.restart(); o.ledger.count != 2 {
		t.Errorf("the next start holds %d receipts of two results", o.ledger.count)
	}
}

func TestMarkHoldsUpNoConfirmation(t *testing.T) {
	o := newOutage(t)
	if o.hear(o.mark(1)); !o.Awaits(o.now) || o.AwaitsResult(o.now) {
		t.Error("the mark is not kept, or counts as a result")
	}
	if o.accept(); !o.AwaitsResult(o.now) {
		t.Error("a result is not waited for")
	}
}

// A rogue signs a success that answers no call. It is kept to be compared, but no run relies on it.
func TestUnaskedSuccessIsNoResultAfterARestart(t *testing.T) {
	o := newOutage(t)
	o.hear(o.success(1))
	if o.restart(); !o.Awaits(o.now) || o.AwaitsResult(o.now) {
		t.Error("the reply is not kept, or holds up Confirm")
	}
	o.mute = 0
	if o.answerAll(3*reportEvery, frame.Gone); o.MissedEarlier() != 0 {
		t.Error("the reply counts as a result that was given up, for which Confirm fails")
	}
	o.Hold(o.success(2).Receipt(0))
	if o.restart(); !o.AwaitsResult(o.now) {
		t.Error("a result that was accepted is no longer waited for")
	}
}

// success returns a parcel of seat 1's with a successful reply at a position.
func (o *outage) success(position uint64) *frame.Parcel {
	reply := &replica.Reply{Request: replica.Request{Op: replica.Get, Client: o.signer.Member, Key: []byte("k")}, Status: replica.OK}
	entry := reply.Append(nil)
	signer := chain.Signer{Member: o.seats[1], Union: o.charter().Union(), Key: chartertest.KeyOf(o.charter(), o.seats[1])}
	signed := signer.Authenticate(chain.Stream{Server: o.seats[1]}, position, wire.Hash{}, wire.Sum(entry))
	return &frame.Parcel{Seal: signed.Parcel(), Items: []frame.Item{{Entry: entry, Reply: reply}}}
}

func TestMarksAreKeptInOrderHoweverTheyCome(t *testing.T) {
	o, random := newOutage(t), rand.New(rand.NewPCG(1, 1))
	var all []uint64
	for range 200 {
		positions := make([]uint64, 1+random.IntN(20))
		for i := range positions {
			positions[i] = 1 + random.Uint64N(uint64(10+len(all)))
		}
		o.hear(o.mark(positions...))
		all = append(all, positions...)
	}
	slices.Sort(all)
	for _, q := range o.sighted(chain.Stream{Server: o.seats[1]}).queues {
		if !slices.EqualFunc(q.held, all, func(h *heldReceipt, position uint64) bool { return h.position == position }) {
			t.Fatal("a queue does not hold all the marks in order")
		}
	}
}
