package server

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// In these tests one firm tries to make an honest member work or hold far more than it spends
// itself. Work is counted in bytes, jobs and entries, never by the clock.

// A meteredDisk counts the bytes that are scanned.
type meteredDisk struct {
	storage.Disk
	scanned int
}

func (d *meteredDisk) Scan(lo, hi []byte, each func(key, value []byte) bool) error {
	return d.Disk.Scan(lo, hi, func(key, value []byte) bool {
		d.scanned += len(value)
		return each(key, value)
	})
}

// longHistory has seat 0 log several segments, which its witnesses then have only on their disks. It
// returns a point of each of two segments.
func (u *union) longHistory(segments int) [2]chain.Point {
	log := u.shard(0).log
	u.lengthen(func() bool { return len(log.Checkpoints) > segments+2 })
	u.run(15 * time.Second)
	return [...]chain.Point{log.Checkpoints[len(log.Checkpoints)-3].Point, log.Checkpoints[len(log.Checkpoints)-2].Point}
}

// marks returns a parcel of n authenticators that a seat has signed in its present incarnation.
func (u *union) marks(seat replica.Seat, n int, point func(i int) chain.Point) *frame.Parcel {
	seal := &chain.Parcel{Points: make([]chain.Point, n)}
	for i := range seal.Points {
		seal.Points[i] = point(i)
	}
	u.rogue(seat).signer.Seal(u.node(seat).incarnation, []*chain.Parcel{seal})
	return &frame.Parcel{Seal: seal, Items: make([]frame.Item, n)}
}

// To compare an old position, a witness reads a row of a thousand digests or more and hashes through
// it. The rogue names true positions, so that it cannot be convicted, in two rows by turns.
func TestOldPositionsCostAWitnessBoundedReading(t *testing.T) {
	const asked, most = 4096, 48 << 20
	for name, attack := range map[string]func(*union, [2]chain.Point){
		"one parcel of marks": func(u *union, old [2]chain.Point) {
			u.deliver(u.seats[0], u.seats[1], u.marks(0, asked, func(i int) chain.Point { return old[i%2] }))
		},
		"one frame of receipts": func(u *union, old [2]chain.Point) {
			signed, f := [...]chain.Authenticator{u.shard(0).authenticate(old[0]), u.shard(0).authenticate(old[1])}, new(frame.Receipts)
			for i := range asked {
				f.Receipts = append(f.Receipts, evidence.Receipt{Authenticator: signed[i%2]})
			}
			u.deliver(u.client, u.seats[1], f)
		},
		"many tips": func(u *union, old [2]chain.Point) {
			signed := [...]chain.Authenticator{u.shard(0).authenticate(old[0]), u.shard(0).authenticate(old[1])}
			for i := range asked {
				u.deliver(u.seats[0], u.seats[1], &frame.Tip{Authenticator: signed[i%2]})
			}
		},
		"many reports": func(u *union, old [2]chain.Point) {
			sighting := frame.Sighting{Stream: u.shard(0).stream(), Positions: []uint64{old[0].Position, old[1].Position}}
			for range asked / 2 {
				u.deliver(u.seats[0], u.seats[1], &frame.Report{Streams: []frame.Sighting{sighting}})
			}
		},
	} {
		u := newUnion(t, longRetention)
		old, w := u.longHistory(2), u.node(1).witness
		disk := &meteredDisk{Disk: w.Disk}
		w.Disk = disk
		if attack(u, old); disk.scanned > most {
			t.Errorf("%s had a witness read and hash %d MiB in one moment", name, disk.scanned>>20)
		}
	}
}

// Every position that is signed twice is a proof, and checking a proof is a job. One is enough.
func TestParcelOfForksCostsOneProof(t *testing.T) {
	u := newUnion(t, longRetention)
	u.rogue(0)
	last := u.shard(0).log.Last
	for _, position := range []uint64{last.Position, last.Position + 100} { // in the record, and in the inbox
		u.deliver(u.seats[0], u.seats[1], u.marks(0, 4096, func(i int) chain.Point {
			return chain.Point{Number: last.Number, Position: position, Digest: wire.Sum(wire.AppendCount(nil, i))}
		}))
	}
	if len(u.jobs) > 2 {
		t.Errorf("two parcels started %d jobs", len(u.jobs))
	}
	u.expectProof()
}

// A witness may ask for the next segment's feed as soon as it has had one. This one asks for all of
// them at once, with 30 bytes each, and would do so a dozen times a second.
func TestFeedIsReadFromDiskOneSegmentAtATime(t *testing.T) {
	u := newUnion(t, longRetention)
	u.longHistory(20)
	for _, c := range u.shard(0).log.Checkpoints {
		u.deliver(u.seats[1], u.seats[0], &frame.FeedAsk{Stream: u.shard(0).stream(), From: c.Position + 1})
	}
	_, err := u.node(0).Seal()
	if u.must(err); len(u.jobs) > 1 {
		t.Errorf("one witness has %d segments read at once", len(u.jobs))
	}
}

func liveBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// An authenticator that waits in an inbox keeps its whole parcel in memory. Each of these parcels has
// one that is new, and is otherwise padding, so that the firm's share of 96 MiB would count only that one.
func TestWaitingAuthenticatorsStayWithinTheFirmsShare(t *testing.T) {
	u := newUnion(t, longRetention)
	last, before := u.shard(0).log.Last, liveBytes()
	for n := range uint64(24 * chain.MaxPoints / frame.MaxItems) {
		u.deliver(u.seats[0], u.seats[1], u.marks(0, frame.MaxItems, func(int) chain.Point {
			return chain.Point{Number: last.Number, Position: last.Position + 100 + n}
		}))
	}
	if held := liveBytes() - before; held > 128<<20 {
		t.Errorf("a witness holds %d MiB for one firm", held>>20)
	}
	runtime.KeepAlive(u)
}

// A client keeps what it is shown until the witnesses have compared it. This server shows it positions
// that it never asked about. Once the client holds too many it gives up honest servers' receipts early, too.
func TestClientHoldsBoundedlyManyUnaskedAuthenticators(t *testing.T) {
	u := newUnion(t, longRetention)
	last := u.shard(2).log.Last
	for n := range 8 << 15 / frame.MaxItems {
		u.deliver(u.seats[2], u.client, u.marks(2, frame.MaxItems, func(i int) chain.Point {
			return chain.Point{Number: last.Number, Position: last.Position + uint64(100+n*frame.MaxItems+i)}
		}))
	}
	if held, _ := u.session.Unconfirmed(); held > 1<<16 {
		t.Errorf("the client holds %d authenticators that answer no call", held)
	}
	u.expectTruth()
}

// A restarted witness needs a segment before its shard can go on. Building one is slow, and a firm
// must not get more turns at it by having more members.
func TestFirmGetsOneTurnAtSegmentsHoweverManyOfItsMembersAsk(t *testing.T) {
	u := newUnion(t, longRetention)
	firm := u.charter.FirmName(u.charter.Member(u.seats[2]).Firm)
	var enrolled []charter.Change
	for i := range 30 {
		enrolled = append(enrolled, chartertest.AddClient(fmt.Sprint("crowd", i), firm))
	}
	u.amend(enrolled...)
	u.run(patience)
	n, started, honestAt := u.node(0), 0, 0
	var building []func()
	for _, change := range enrolled {
		n.queueDemand(demand{from: transport.Peer{Member: n.charter().Named(change.Name).ID}, meet: func(done func()) { started, building = started+1, append(building, done) }})
	}
	n.queueDemand(demand{from: transport.Peer{Member: u.seats[1]}, meet: func(done func()) { honestAt = started; done() }})
	for ; len(building) > 0; building = building[1:] {
		building[0]()
	}
	if honestAt > maxBuilding+1 {
		t.Errorf("the witness waited for %d segments of one firm's", honestAt)
	}
}

// Two bytes of a feed are parsed into some hundreds. Each of these runs fills the stream's queue, and
// crowds out the one before, so that the witness would parse them all.
func TestFeedsThatCrowdEachOtherOutAreNotAllParsed(t *testing.T) {
	u := newUnion(t, longRetention)
	run := append(wire.AppendUint(nil, uint64(1<<30)), bytes.Repeat([]byte{0x11, 1}, 1<<16)...) // pointers to seat 1's messages
	p := &frame.Parcel{Seal: &chain.Parcel{Incarnation: u.node(0).incarnation}}
	for range 32 {
		p.Feeds = append(p.Feeds, frame.Feed{Number: u.stream(0).Number, Run: run})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	u.deliver(u.seats[0], u.seats[1], p)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 512<<20 {
		t.Errorf("a parcel of 4 MiB had a witness allocate %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

// The rogue hides from seat 1 until that witness must skip, and never shows what was skipped. The
// witness releases nothing before it has replayed all, but it must not keep its record for ever.
func TestRecordStopsGrowingAlthoughSkippedHistoryIsNeverShown(t *testing.T) {
	t.Parallel()
	u := newUnion(t, shortRetention)
	grow := func(events int) {
		for range events {
			u.shard(2).logEvent(replica.Install, 0)
		}
		u.run(time.Second)
	}
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		return from == u.seats[2] && to == u.seats[1] && !is[*frame.Ping](f)
	})
	for range 9 {
		grow(5000)
	}
	u.intercept = nil
	u.lose(func(_, to charter.ID, f frame.Frame) bool { return to == u.seats[2] && is[*frame.Evidence](f) })
	kept := shortRetention + u.charter.Limits().Grace
	bytesAfterAnotherGrace := func() (bytes int) {
		for range 8 {
			grow(5000)
			u.run(kept / 8)
		}
		for _, kind := range []byte{storage.RowDigests, storage.RowNewDigests} {
			_ = storage.Each(u.node(1).Disk, kind, func(_, row []byte) error { bytes += len(row); return nil })
		}
		return bytes
	}
	first, _, third := bytesAfterAnotherGrace(), bytesAfterAnotherGrace(), bytesAfterAnotherGrace()
	if third > first*3/2 {
		t.Errorf("the record grew from %d bytes to %d", first, third)
	}
}
