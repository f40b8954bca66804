package session

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A memoryDisk is a Spool and a Shelf.
type memoryDisk struct {
	records map[uint64][]byte
	bundles map[Label][]byte
	tickets uint64
	err     error // of the shelf
	failing bool  // the spool
}

func (d *memoryDisk) Keep(record []byte) uint64 {
	d.tickets++
	d.records[d.tickets] = slices.Clone(record)
	return d.tickets
}

func (d *memoryDisk) Done(ticket uint64)              { delete(d.records, ticket) }
func (d *memoryDisk) Failing() bool                   { return d.failing }
func (d *memoryDisk) Get(label Label) ([]byte, error) { return d.bundles[label], d.err }
func (d *memoryDisk) Delete(label Label)              { delete(d.bundles, label) }

func (d *memoryDisk) Put(label Label, content []byte) error {
	if d.err == nil {
		d.bundles[label] = content
	}
	return d.err
}

// An outage is a client of shard 0, one of whose witnesses is away at first.
type outage struct {
	*watcher
	t      *testing.T
	disk   *memoryDisk
	seats  [charter.Seats]charter.ID
	jobs   []func() func()
	hashes []wire.Hash // of the leader's stream, from position 1
	// verdict is a witness's, on a sighting whose digest is right.
	verdict   func(frame.Sighting) frame.Verdict
	confirmed map[charter.ID]map[uint64]bool // positions, by witness
	putOff    frame.Span                     // that goes with the verdict Later
	mostHeld  int
}

func newOutage(t *testing.T) *outage {
	o := &outage{watcher: newWatcher(t, 16), t: t, disk: &memoryDisk{records: map[uint64][]byte{}, bundles: map[Label][]byte{}}}
	o.seats, o.confirmed = o.charter().Seats(0), map[charter.ID]map[uint64]bool{}
	o.verdict = func(frame.Sighting) frame.Verdict { return frame.Confirmed }
	o.mute = o.seats[2]
	o.restart()
	return o
}

func (o *outage) Go(_ loop.Payer, job func() func()) { o.jobs = append(o.jobs, job) }

// restart replaces the session by one that has only the disk.
func (o *outage) restart() {
	cfg := o.Config
	cfg.Host, cfg.Watch, cfg.Spool, cfg.Shelf, o.jobs = o, false, o.disk, o.disk, nil
	var err error
	if o.Session, err = New(cfg); err != nil {
		o.t.Fatal(err)
	}
	for _, label := range slices.SortedFunc(maps.Keys(o.disk.bundles), func(a, b Label) int { return cmp.Compare(a.Number, b.Number) }) {
		o.RecoverBundle(label)
	}
	for _, ticket := range slices.Sorted(maps.Keys(o.disk.records)) {
		o.Recover(o.disk.records[ticket], ticket)
	}
}

// accept holds one more result of the leader's.
func (o *outage) accept() *Result {
	entry, position := wire.AppendUint([]byte("a reply"), uint64(len(o.hashes))), uint64(len(o.hashes)+1)
	signer := chain.Signer{Member: o.seats[0], Union: o.charter().Union(), Key: chartertest.KeyOf(o.charter(), o.seats[0])}
	receipt := &evidence.Receipt{Entry: entry, Authenticator: signer.Authenticate(chain.Stream{Server: o.seats[0]}, position, wire.Hash{}, wire.Sum(entry))}
	one := make([]heldReceipt, 1)
	o.holdAccepted(receipt, one)
	o.hashes = append(o.hashes, receipt.Authenticator.Hash())
	return &Result{held: &one[0]}
}

// run lets time go by, with so many results in each tick.
func (o *outage) run(d time.Duration, results int) {
	for end := o.now + d; o.now < end; o.now += TickEvery {
		for range results {
			o.accept()
		}
		jobs := o.jobs
		o.jobs = nil
		for _, job := range jobs {
			o.watcher.Go(loop.Own, job)
		}
		o.Tick()
		for _, out := range o.Flush() {
			if report, ok := out.Frame.(*frame.Report); ok && out.To.Member != o.mute {
				o.Handle(out.To, o.judge(out.To.Member, report))
			}
		}
		o.mostHeld = max(o.mostHeld, o.ledger.count)
	}
}

func (o *outage) judge(witness charter.ID, report *frame.Report) *frame.Verdicts {
	f := &frame.Verdicts{Salt: report.Salt}
	if o.confirmed[witness] == nil {
		o.confirmed[witness] = map[uint64]bool{}
	}
	for _, s := range report.Streams {
		var hashes []wire.Hash
		verdict := o.verdict(s)
		for _, position := range s.Positions {
			hashes = append(hashes, o.hashes[position-1])
			o.confirmed[witness][position] = o.confirmed[witness][position] || verdict == frame.Confirmed
		}
		if !slices.IsSorted(s.Positions) || frame.DigestOf(report.Salt, hashes) != s.Digest {
			o.t.Fatalf("a sighting of positions %v is not what the client was shown", s.Positions)
		}
		if f.Verdicts = append(f.Verdicts, verdict); verdict == frame.Later {
			f.Spans = append(f.Spans, o.putOff)
		}
	}
	return f
}

// demandSettled demands that the witnesses have confirmed every receipt, and that nothing is left of any.
func (o *outage) demandSettled(witnesses ...charter.ID) {
	o.t.Helper()
	for _, witness := range witnesses {
		for i := range o.hashes {
			if !o.confirmed[witness][uint64(i+1)] {
				o.t.Fatalf("server %d has not confirmed receipt %d of %d", witness, i+1, len(o.hashes))
			}
		}
	}
	left, _ := o.Unconfirmed()
	if missed := o.Missed() + o.MissedEarlier(); left > 0 || o.Awaits(o.now) || missed > 0 || len(o.disk.records)+len(o.disk.bundles) > 0 {
		o.t.Fatalf("%d receipts wait, %d were given up, and the disk has %d records and %d bundles", left, missed, len(o.disk.records), len(o.disk.bundles))
	}
}

// Results come at 250 a second, so memory has at most those of 9 s and a few bundles.
const resultsEach, fewHeld = 5, 4000

func TestReceiptsWaitOnTheShelfForAWitnessThatIsAway(t *testing.T) {
	o := newOutage(t)
	began := o.now
	o.run(2*time.Minute, resultsEach)
	if left, _ := o.Unconfirmed(); left != len(o.hashes) || o.mostHeld > fewHeld || len(o.disk.records) > fewHeld || !o.Awaits(began) {
		t.Fatalf("of %d receipts %d wait, up to %d were in memory, and %d are in the spool", len(o.hashes), left, o.mostHeld, len(o.disk.records))
	}
	o.mute = 0
	o.run(5*reportEvery, 0)
	o.demandSettled(o.seats[1:]...)
}

func TestShelvedReceiptsWaitForBothWitnessesIfNeitherHasAnswered(t *testing.T) {
	o := newOutage(t)
	confirm := o.verdict
	o.verdict = func(frame.Sighting) frame.Verdict { return frame.Found }
	if o.run(30*time.Second, resultsEach); len(o.disk.bundles) == 0 {
		t.Fatal("nothing was shelved")
	}
	o.mute, o.verdict = 0, confirm
	o.run(5*reportEvery, 0)
	o.demandSettled(o.seats[1:]...)
}

func TestTheShelfOutlastsItsClientAndIsNotReadAtOnce(t *testing.T) {
	o := newOutage(t)
	o.run(time.Minute, resultsEach)
	o.restart()
	if o.run(time.Minute, 0); o.mostHeld > fewHeld {
		t.Fatalf("%d receipts were in memory", o.mostHeld)
	}
	o.mute = 0
	o.run(5*reportEvery, 0)
	o.demandSettled(o.seats[1:]...)
}

func TestShelvedReceiptsGoToTheWitnessesSuccessor(t *testing.T) {
	o := newOutage(t)
	o.run(30*time.Second, resultsEach)
	successor := o.charter().Outside(0)[0]
	if err := o.Learn(chartertest.Moved(o.charter(), 0, 2, successor)); err != nil {
		t.Fatal(err)
	}
	o.run(10*reportEvery, 0)
	o.demandSettled(o.seats[1], successor)
}

// See TestNoFirmCountsTwiceForAReceipt.
func TestNoFirmCountsTwiceForAShelvedReceipt(t *testing.T) {
	o := newOutage(t)
	o.run(30*time.Second, resultsEach)
	o.run(2*reportEvery, 0)
	c := o.charter()
	second := c.Servers()[slices.IndexFunc(c.Servers(), func(id charter.ID) bool { return id != o.seats[1] && o.sameFirm(id, o.seats[1]) })]
	successor := c.Outside(0)[0]
	if err := o.Learn(chartertest.Moved(chartertest.Moved(c, 0, 1, successor), 0, 2, second)); err != nil {
		t.Fatal(err)
	}
	o.run(10*reportEvery, 0)
	o.demandSettled(o.seats[1], successor)
}

// A rogue leader could otherwise hide a fork behind receipts that are never settled.
func TestReceiptsThatAreNeverSettledHoldUpNoOthers(t *testing.T) {
	const stuck = maxReadBack + 2*maxBundle
	o := newOutage(t)
	for range stuck + 2*maxBundle {
		o.accept()
	}
	o.run(2*shelveAfter, 0)
	o.mute, o.verdict = 0, func(s frame.Sighting) frame.Verdict {
		if s.Positions[0] <= stuck {
			return frame.Found
		}
		return frame.Confirmed
	}
	if o.run(2*turnLasts, 0); !o.confirmed[o.seats[2]][uint64(len(o.hashes))] || o.Missed() > 0 {
		t.Fatal("the last receipt was never compared, or some were given up")
	}
}

func TestAResultCanBeFollowedFromTheShelf(t *testing.T) {
	o := newOutage(t)
	o.run(20*time.Second, resultsEach)
	result := o.accept()
	if o.run(20*time.Second, resultsEach); !result.held.shelved {
		t.Fatal("it was not shelved")
	}
	if o.Follow(result); !o.Awaits(o.now) {
		t.Fatal("nothing waits")
	}
	o.mute = 0
	for range 5 {
		o.Follow(result)
		o.run(reportEvery, 0)
	}
	if waits, confirmed := o.Confirmation(result); waits || !confirmed {
		t.Errorf("it waits: %t; it is confirmed: %t", waits, confirmed)
	}
	o.demandSettled(o.seats[1:]...)
}

func TestAShelfThatFailsLosesNoReceipt(t *testing.T) {
	o := newOutage(t)
	o.run(20*time.Second, resultsEach)
	o.disk.err = errors.New("the disk is full")
	o.run(shelfRest+turnLasts, resultsEach)
	o.mute, o.disk.err = 0, nil
	o.run(shelfRest+5*reportEvery, 0)
	o.demandSettled(o.seats[1:]...)
}

func TestShelvedReceiptsThatAreGivenUpAreCounted(t *testing.T) {
	for name, befall := range map[string]func(*outage){
		"too old": func(o *outage) { o.now += o.charter().Limits().Grace + time.Second },
		"damaged": func(o *outage) {
			for _, content := range o.disk.bundles {
				content[len(content)/2]++
			}
			o.mute = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t)
			o.run(30*time.Second, resultsEach)
			o.run(2*reportEvery+TickEvery, 0)
			befall(o)
			o.run(10*reportEvery, 0)
			if got := o.Missed() + len(o.confirmed[o.seats[2]]); o.Missed() == 0 || got != len(o.hashes) || o.Awaits(o.now) || len(o.disk.bundles) > 0 {
				t.Errorf("of %d receipts %d were given up, and %d either that or confirmed; %d bundles are left", len(o.hashes), o.Missed(), got, len(o.disk.bundles))
			}
		})
	}
}

// The witness waits, and then replays what it missed at five times the pace at which that was logged.
func TestTheLagFallsSteadilyWhileAWitnessReplaysWhatItMissed(t *testing.T) {
	const away, results = 5 * time.Minute, 10
	o := newOutage(t)
	for range away / time.Second {
		o.now += time.Second - 2*TickEvery
		o.run(2*TickEvery, results*int(time.Second/TickEvery)/2)
	}
	o.mute, o.putOff = 0, frame.Span{From: 1, Through: uint64(len(o.hashes))}
	o.verdict = func(s frame.Sighting) frame.Verdict {
		switch {
		case o.putOff.From > o.putOff.Through:
			return frame.Confirmed
		case s.Positions[len(s.Positions)-1] >= o.putOff.From:
			return frame.Later
		}
		return frame.Found
	}
	o.run(turnLasts+10*time.Second, 0)
	_, before := o.Unconfirmed()
	if before < away {
		t.Fatalf("the lag is given as %v", before)
	}
	for step := 10 * time.Second; o.putOff.From <= o.putOff.Through; {
		o.putOff.From += 5 * results * uint64(step/TickEvery)
		o.run(step, 0)
		_, lag := o.Unconfirmed()
		if lag >= before && lag > step {
			t.Fatalf("the lag has gone from %v to %v", before, lag)
		}
		before = lag
	}
	o.run(2*turnLasts, 0)
	o.demandSettled(o.seats[1], o.seats[2])
}

// The witness that countersigned may be the leader's accomplice, or on its branch of a fork. Only the other can show a lie,
// and the leader can make that one late, by withholding its feed.
func TestShelvedReceiptsReachTheWitnessThatDidNotCountersign(t *testing.T) {
	for signer := 1; signer <= 2; signer++ {
		o := newOutage(t)
		confirm := o.verdict
		o.mute, o.verdict = o.seats[signer], func(frame.Sighting) frame.Verdict { return frame.Ahead }
		for range 2 * turnLasts / time.Second { // so that some go to the shelf a second time
			for range minBundle {
				o.accept().held.countersigner = o.mute
			}
			o.run(time.Second, 0)
		}
		if len(o.disk.bundles) == 0 {
			t.Fatal("nothing was shelved")
		}
		o.verdict = confirm
		o.run(time.Minute, 0)
		for i := range o.hashes {
			if !o.confirmed[o.seats[3-signer]][uint64(i+1)] {
				t.Fatalf("while seat %d is silent, the other witness is not shown receipt %d of %d", signer, i+1, len(o.hashes))
			}
		}
	}
}

// The record may name a move that the next run's charter lacks, or be of an earlier build.
func TestReceiptThatCannotBeReadBackIsGivenUp(t *testing.T) {
	o := newOutage(t)
	o.accept()
	for ticket, record := range o.disk.records {
		o.disk.records[ticket] = record[:len(record)-1]
	}
	if o.restart(); o.MissedEarlier() != 1 {
		t.Errorf("%d receipts of the earlier run count as given up", o.MissedEarlier())
	}
}

func TestLargestTimeoutDoesNotEndACallAtOnce(t *testing.T) {
	o := newOutage(t)
	o.run(time.Second, 0)
	o.Start(Op{Kind: replica.Get, Key: []byte("k")}, math.MaxInt64, func(_ *Result, err error) { t.Errorf("the call has ended: %v", err) })
	o.run(time.Second, 0)
}
