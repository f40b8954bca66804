package councillor_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/council/counciltest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

var noon = time.Date(2027, 1, 31, 12, 0, 0, 0, time.UTC)

// A council is real nodes on simulated time, disks and network. It fails the test if any
// member is sent an uncertified epoch, two epochs of one number, or two roots for one height.
type council struct {
	t         *testing.T
	founding  *charter.Charter
	checker   *charter.Checker // with the amendments that members have been sent
	now       time.Duration
	agreement counciltest.Agreement
	seats     []*seat
	wire      []message
	passes    func(*message) bool // may also change the message
	told      map[charter.ID][]frame.Frame
	epochs    map[[2]uint64]epoch.Epoch
	roots     map[uint64]wire.Hash
}

type message struct {
	from, to charter.ID
	frame    frame.Frame
}

type seat struct {
	*councillor.Node // nil while it is down
	council          *council
	id               charter.ID
	file             *charter.Charter
	disk             *disk.Memory
	isCut            bool // from the others' logs
}

func (s *seat) Now() time.Duration { return s.council.now }
func (s *seat) Wall() time.Time    { return noon.Add(s.council.now) }

func (s *seat) Send(to transport.Peer, f frame.Frame) {
	s.council.wire = append(s.council.wire, message{s.id, to.Member, f})
}

func (s *seat) log() *counciltest.Log { return s.council.agreement.Log(s.id) }

func (s *seat) open() (err error) {
	s.Node, err = councillor.NewNode(councillor.Setup{
		Host: s, Checker: s.council.checker.Beside(s.file), Key: chartertest.KeyOf(s.file, s.id), Disk: s.disk, Log: s.log(),
	})
	return err
}

func (s *seat) start() {
	if err := s.open(); err != nil {
		s.council.t.Fatal(err)
	}
	s.log().Attach(s.Node)
}

func (s *seat) crash() {
	s.Node, s.disk = nil, s.disk.Crash()
	s.log().Crash()
}

func newCouncil(t *testing.T, firms, shards int) *council {
	return newCouncilOf(t, firms, 2*firms, shards)
}

func newCouncilOf(t *testing.T, firms, servers, shards int, edits ...func(*charter.Draft)) *council {
	c, _ := chartertest.New(firms, servers, 1, shards, edits...)
	k := &council{
		t: t, founding: c, checker: charter.NewChecker(c), passes: func(*message) bool { return true },
		told: map[charter.ID][]frame.Frame{}, epochs: map[[2]uint64]epoch.Epoch{}, roots: map[uint64]wire.Hash{},
	}
	for _, id := range c.Councillors() {
		k.join(id)
	}
	k.run(2)
	return k
}

func (k *council) charter() *charter.Charter { return k.checker.Charter() }
func (k *council) client() charter.ID        { return k.founding.Clients()[0] }

func (k *council) join(id charter.ID) *seat {
	s := &seat{council: k, id: id, file: k.charter(), disk: disk.NewMemory()}
	k.seats = append(k.seats, s)
	s.start()
	return s
}

func (k *council) seat(id charter.ID) *seat {
	if i := slices.IndexFunc(k.seats, func(s *seat) bool { return s.id == id }); i >= 0 {
		return k.seats[i]
	}
	return nil
}

func (k *council) run(ticks int) {
	for range ticks {
		k.now += councillor.TickEvery
		for _, s := range k.seats {
			if s.Node != nil {
				s.Tick()
			}
		}
		k.deliver()
		k.step()
		k.deliver()
	}
}

func (k *council) step() {
	k.agreement.Step(noon.Add(k.now), func(a, b charter.ID) bool { return !k.seat(a).isCut && !k.seat(b).isCut })
}

func (k *council) deliver() {
	for len(k.wire) > 0 {
		m := k.wire[0]
		k.wire = k.wire[1:]
		b, _ := frame.Encode(m.frame)
		var err error
		if m.frame, err = frame.Decode(k.checker, m.from, b); err != nil {
			k.t.Fatal(err)
		}
		if s := k.seat(m.to); s == nil {
			k.witness(m.frame)
			k.told[m.to] = append(k.told[m.to], m.frame)
		} else if s.Node != nil && k.passes(&m) {
			s.Handle(transport.Peer{Member: m.from}, m.frame)
		}
	}
}

func (k *council) witness(f frame.Frame) {
	d, ok := f.(*frame.Decisions)
	if !ok {
		return
	}
	for _, a := range d.Amendments {
		c, err := k.charter().Amend(a)
		if err != nil {
			k.t.Fatal(err)
		}
		k.checker.Learn(c)
	}
	for _, e := range d.Epochs {
		c, place := e.Decision.Certificate, [2]uint64{uint64(e.Shard), e.Number}
		if err := e.Check(k.checker); err != nil {
			k.t.Fatal(err)
		}
		if known, ok := k.epochs[place]; ok && known != e.Epoch {
			k.t.Fatal("two epochs for", place)
		}
		if known, ok := k.roots[c.Height]; ok && known != c.Root {
			k.t.Fatal("two roots for height", c.Height)
		}
		k.epochs[place], k.roots[c.Height] = e.Epoch, c.Root
	}
}

// tell sends a frame to some councillors, or else to all, and returns their answers.
func (k *council) tell(from charter.ID, f frame.Frame, to ...*seat) []frame.Frame {
	if to == nil {
		to = k.seats
	}
	before := len(k.told[from])
	for _, s := range to {
		k.wire = append(k.wire, message{from, s.id, f})
	}
	k.deliver()
	return k.told[from][before:]
}

func (k *council) poll(from charter.ID, f *frame.Poll, s *seat) *frame.Decisions {
	return k.tell(from, f, s)[0].(*frame.Decisions)
}

func (k *council) proposal(epochs ...epoch.Epoch) *frame.Propose {
	return &frame.Propose{Proposals: counciltest.Proposals(k.charter(), epochs...)}
}

func (k *council) atHome(from, to charter.Shard, number uint64) (epochs []epoch.Epoch) {
	for s := from; s < to; s++ {
		epochs = append(epochs, epochtest.AtHome(k.charter(), s, number))
	}
	return epochs
}

func (k *council) isDecided(e epoch.Epoch) bool {
	return k.epochs[[2]uint64{uint64(e.Shard), e.Number}] == e
}

// decide has the council certify some epochs.
func (k *council) decide(epochs ...epoch.Epoch) {
	k.t.Helper()
	f := k.proposal(epochs...)
	for range 100 {
		k.tell(epochs[0].Leader(), f)
		k.run(1)
		if !slices.ContainsFunc(epochs, func(e epoch.Epoch) bool { return !k.isDecided(e) }) {
			return
		}
	}
	k.t.Fatalf("epoch %d was not certified", epochs[0].Number)
}

// amend offers an amendment, and returns the first refusal, if there is any.
func (k *council) amend(changes ...charter.Change) (refusal string) {
	k.t.Helper()
	version := k.charter().Version()
	if answers := k.tell(k.client(), &frame.Amend{Signed: chartertest.Propose(k.charter(), changes...)}); len(answers) > 0 {
		refusal = answers[0].(*frame.Refusal).Reason
	}
	k.run(20)
	if isAdopted := k.charter().Version() > version; isAdopted == (refusal != "") {
		k.t.Fatalf("adopted: %v, with the refusal %q", isAdopted, refusal)
	}
	return refusal
}

// A rogue proposes what it likes.
type rogue struct {
	*councillor.Node
	value func(honest []byte) []byte
}

func (r rogue) Propose(term uint64, room int) []byte { return r.value(r.Node.Propose(term, room)) }

// force has the log decide one value.
func (k *council) force(value []byte) {
	for _, s := range k.seats {
		s.log().Attach(rogue{s.Node, func([]byte) []byte { return value }})
		s.log().Want(true)
	}
	k.step()
	for _, s := range k.seats {
		s.log().Attach(s.Node)
	}
	k.deliver()
}
