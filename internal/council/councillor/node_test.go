package councillor_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

func rivalOf(e epoch.Epoch) epoch.Epoch {
	e.Seats[2] = epochtest.Process(e.Seats[2].Server, 9)
	return e
}

func encodeBlock(after *charter.Certificate, amendment []byte, proposals ...*closing.Proposal) []byte {
	b := wire.AppendBool(nil, after != nil)
	if after != nil {
		b = after.Append(b)
	}
	var seals chain.Table
	return wire.AppendList(wire.AppendBytes(b, amendment), proposals, func(p **closing.Proposal, b []byte) []byte { return (*p).Append(b, &seals) })
}

func TestOnlyTheFirstValidSuccessorIsTaken(t *testing.T) {
	k := newCouncil(t, 4, 4)
	first, second := k.atHome(0, 4, 1), k.atHome(0, 4, 2)
	list := k.proposal(first[0], rivalOf(first[0]), second[0], second[1], first[2], first[3]).Proposals
	list[4].Backers[1].By.Path = merkle.Path{Siblings: []wire.Hash{{1}}}
	list[5].Next.Shard = 77
	k.force(encodeBlock(nil, []byte("no amendment"), list...))
	if len(k.epochs) != 1 || !k.isDecided(first[0]) {
		t.Fatalf("decided %v", k.epochs)
	}
	if answer := k.tell(1, k.proposal(rivalOf(first[0])))[0].(*frame.Decisions); answer.Epochs[0].Epoch != first[0] {
		t.Error("the loser was not shown the winner")
	}

	after := k.seats[0].Epoch(0).Decision.Certificate
	unsigned := *after
	unsigned.Signatures = after.Signatures[1:]
	for _, c := range []*charter.Certificate{nil, &unsigned, after} {
		if k.force(encodeBlock(c, nil, list[2])); k.isDecided(second[0]) != (c == after) {
			t.Errorf("a block after %+v had the wrong effect", c)
		}
	}
}

func TestServersLearnWhatConcernsThem(t *testing.T) {
	k := newCouncil(t, 5, 1)
	candidates := k.charter().Candidates(0)
	away := epochtest.AtHome(k.charter(), 0, 1)
	away.Seats[2] = epochtest.Process(candidates[3], 0)
	k.decide(away)
	clear(k.told)
	k.decide(k.atHome(0, 1, 2)...)
	k.seats[0].crash()
	k.seats[0].start()
	for _, id := range k.charter().Servers() {
		isConcerned := slices.Contains(candidates[:4], id)
		if wasTold := len(k.told[id]) > 0; wasTold != isConcerned {
			t.Errorf("server %d was told: %v", id, wasTold)
		}
		if d := k.poll(id, &frame.Poll{Since: 1}, k.seats[0]); (len(d.Epochs) == 1) != isConcerned || d.Height != 2 || !d.Polled {
			t.Errorf("server %d polled, and got %+v", id, d)
		}
		if d := k.poll(id, &frame.Poll{Since: 2, Shards: []charter.Shard{0}}, k.seats[0]); len(d.Epochs) != 1 {
			t.Errorf("server %d named the shard, and got %+v", id, d)
		}
	}
}

func TestFirmsHaveEqualSharesAndLongAnswersComeInPages(t *testing.T) {
	const most, few = councillor.BlockRows, 100
	k := newCouncil(t, 4, most+2*few)
	late := k.seats[3]
	late.crash()
	k.tell(1, k.proposal(k.atHome(0, most+few, 1)...))
	k.tell(2, k.proposal(k.atHome(most+few, most+2*few, 1)...))
	k.run(8)
	if e := k.seats[0].Epoch(most + 2*few - 1); e.Decision.Certificate.Height != 1 {
		t.Error("the second firm had to wait for the first one's flood")
	}
	if len(k.epochs) != most+few {
		t.Errorf("%d proposals were kept", len(k.epochs))
	}
	late.start()
	k.run(2)
	page := k.poll(k.client(), &frame.Poll{}, late)
	rest := k.poll(k.client(), &frame.Poll{Since: page.Height}, late)
	if len(page.Epochs) != most || len(rest.Epochs) != few || !rest.Voting {
		t.Errorf("pages of %d and %d, voting: %v", len(page.Epochs), len(rest.Epochs), rest.Voting)
	}
}

func TestAFloodSpendsOnlyItsOwnAllowance(t *testing.T) {
	k := newCouncil(t, 4, 1)
	junk, answers := &frame.Amend{Signed: []byte("junk")}, 0
	for range 1000 {
		answers += len(k.tell(k.client(), junk, k.seats[0]))
	}
	if answers > 20 || len(k.tell(1, junk, k.seats[0])) != 1 {
		t.Errorf("the flood got %d answers, or its firm's server none", answers)
	}
	if k.run(5); len(k.tell(k.client(), junk, k.seats[0])) != 1 {
		t.Error("the allowance did not come back")
	}
}

func TestThePollsOfAThousandServersLeaveRoomForTheirProposals(t *testing.T) {
	k := newCouncilOf(t, 4, 1000, 10_000)
	k.decide(k.atHome(0, 1, 1)...)
	for range 2 { // as each does in a second
		for _, id := range k.charter().Servers() {
			k.tell(id, &frame.Poll{})
		}
	}
	next := k.atHome(1, 2, 1)[0]
	k.tell(next.Leader(), k.proposal(next))
	if k.run(3); !k.isDecided(next) {
		t.Error("the proposal was dropped")
	}
}

func TestABlockKeepsToTheRoomThatItsLogHas(t *testing.T) {
	const shards, room = 500, 32 << 10
	k := newCouncil(t, 4, shards)
	k.tell(1, k.proposal(k.atHome(0, shards, 1)...))
	value := k.seats[0].Propose(0, room)
	if k.force(value); len(value) > room+room/8 {
		t.Errorf("a block has %d bytes", len(value))
	}
	if k.run(5); len(k.epochs) != shards || k.seats[0].Height() < 2 {
		t.Errorf("%d epochs were decided, in %d blocks", len(k.epochs), k.seats[0].Height())
	}
}

func TestRivalAmendmentsHaveOneWinner(t *testing.T) {
	k := newCouncil(t, 4, 1)
	one := &frame.Amend{Signed: chartertest.Propose(k.charter(), chartertest.AddClient("one", "f1"))}
	other := &frame.Amend{Signed: chartertest.Propose(k.charter(), chartertest.AddClient("other", "f1"))}
	k.tell(k.client(), one, k.seats[:2]...)
	k.tell(k.client(), other, k.seats[2:]...)
	k.run(10)
	if k.charter().Version() != 1 || k.seats[0].Height() != 1 || len(k.told[k.client()]) != 4 || len(k.told[1]) != 4 {
		t.Errorf("version %d, height %d, answers %v", k.charter().Version(), k.seats[0].Height(), k.told)
	}
	for _, f := range []frame.Frame{one, other, &frame.Poll{}} {
		if d := k.tell(k.client(), f)[0].(*frame.Decisions); len(d.Amendments) != 1 {
			t.Errorf("%T was not shown the winner", f)
		}
	}
}

func (k *council) change(kind charter.Kind, id charter.ID) charter.Change {
	c := charter.Change{Kind: kind, Name: k.charter().Member(id).Name}
	if kind == charter.Recover {
		c.Epoch, c.Term = 1, noon.Format(time.RFC3339)
	}
	return c
}

func TestAnEvictionMustLeaveTwoClosersOrASurvivor(t *testing.T) {
	k := newCouncil(t, 5, 1)
	k.decide(k.atHome(0, 1, 1)...)
	home := k.charter().Home(0)
	if refusal := k.amend(k.change(charter.EvictServer, home[2])); refusal != "" {
		t.Fatal(refusal)
	}
	second := k.change(charter.EvictServer, home[1])
	if refusal := k.amend(second); !strings.Contains(refusal, "fewer than two members") {
		t.Fatalf("the refusal is %q", refusal)
	}
	if k.force(encodeBlock(k.charter().Certificate(), chartertest.Propose(k.charter(), second))); k.charter().Version() != 1 {
		t.Fatal("a rogue proposer had it adopted")
	}
	if refusal := k.amend(second, k.change(charter.Recover, home[0])); refusal != "" {
		t.Fatal(refusal)
	}
}

func TestASurvivorClosesAloneUntilTheRecoverLapses(t *testing.T) {
	for _, wait := range []time.Duration{0, closing.RecoveryLapse} {
		k := newCouncil(t, 5, 1)
		k.decide(k.atHome(0, 1, 1)...)
		next := epochtest.AtHome(k.charter(), 0, 2)
		k.amend(k.change(charter.Recover, next.Leader()))
		next.Era = 1
		for i, id := range k.charter().Candidates(0)[3:5] {
			next.Seats[1+i] = epochtest.Process(id, 0)
		}
		f := k.proposal(next)
		k.tell(1, f)
		k.now += wait
		k.run(5)
		isTaken := k.isDecided(next)
		k.force(encodeBlock(k.charter().Certificate(), nil, f.Proposals...))
		if isTaken != (wait == 0) || k.isDecided(next) != isTaken {
			t.Errorf("after %v: taken is %v, and %v from a rogue", wait, isTaken, k.isDecided(next))
		}
	}
}

func TestAWholeNewCouncilTakesOverAndCertifiesEveryEpochAgain(t *testing.T) {
	k := newCouncil(t, 4, 8)
	k.decide(k.atHome(0, 8, 1)...)
	var changes []charter.Change
	for f := range 4 {
		changes = append(changes, k.move(f))
	}
	k.amend(changes...)
	k.tell(1, k.proposal(k.atHome(0, 1, 2)...))
	if k.run(10); len(k.epochs) != 8 || k.poll(1, &frame.Poll{}, k.seats[0]).Voting {
		t.Fatal("the retired councillors go on")
	}
	for _, id := range k.charter().Councillors() {
		k.join(id)
	}
	k.run(20)
	d := k.poll(k.client(), &frame.Poll{}, k.seats[7])
	if len(d.Epochs) != 8 || slices.ContainsFunc(d.Epochs, func(e *epoch.Certified) bool { return e.Decision.Certificate.Version != 1 }) {
		t.Error("some epoch has no certificate of the new councillors")
	}
	k.decide(k.atHome(0, 8, 2)...)
}

func TestACouncillorThatIsBehindBelievesNoFalseTableAndDoesNotVote(t *testing.T) {
	for name, lie := range map[string]func(*council, *frame.TablePage){
		"a row is left out":       func(_ *council, f *frame.TablePage) { f.Rows.Epochs = f.Rows.Epochs[1:] },
		"a row's past is changed": func(_ *council, f *frame.TablePage) { f.Former[0][0]++ },
		"a certificate is spoiled": func(_ *council, f *frame.TablePage) {
			f.Rows.Epochs[0].Decision.Certificate.Signatures[0].Signature[0]++
		},
		"the pages never end": func(_ *council, f *frame.TablePage) { f.Rows = frame.Decisions{Height: f.Since} },
		"retired councillors sign": func(k *council, f *frame.TablePage) {
			f.Decision = chartertest.Decide(k.founding, f.Decision.Certificate.Height, merkle.Leaf(append([]byte{'T'}, f.Summary...)))[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := newCouncil(t, 4, 4)
			late := k.seats[0]
			late.crash()
			k.amend(chartertest.RotateKey(k.charter(), "council-f4"))
			k.join(k.charter().Named("council-f4").ID)
			k.decide(k.atHome(0, 4, 1)...)
			k.seats[3].crash()
			k.passes = func(m *message) bool {
				if page, ok := m.frame.(*frame.TablePage); ok {
					lie(k, page)
				}
				return true
			}
			late.start()
			if k.run(30); late.Height() != 0 || k.poll(1, &frame.Poll{}, late).Voting {
				t.Fatal("it took the lie, or votes all the same")
			}
			allLie := k.passes
			k.passes = func(m *message) bool { return m.from == k.seats[2].id || allLie(m) }
			k.run(50)
			k.seats[1].crash()
			k.decide(k.atHome(0, 4, 2)...)
		})
	}
}

func TestTwoCertifiedRootsHaltTheCouncilForGood(t *testing.T) {
	k := newCouncil(t, 4, 1)
	k.decide(k.atHome(0, 1, 1)...)
	rival := epochtest.Certify(k.charter(), rivalOf(k.seats[0].Epoch(0).Epoch))
	show := func() { k.tell(k.client(), &frame.Decisions{Epochs: []*epoch.Certified{rival}}, k.seats[0]) }
	rival.Decision.Certificate.Root[0]++
	if show(); k.seats[0].Err() != nil {
		t.Fatal("a forgery halted a councillor")
	}
	rival.Decision.Certificate.Root[0]--
	show()
	for _, s := range k.seats {
		if !errors.Is(s.Err(), councillor.ErrSplit) || len(k.tell(1, &frame.Poll{}, s)) > 0 {
			t.Errorf("councillor %d goes on: %v", s.id, s.Err())
		}
		if s.crash(); !errors.Is(s.open(), councillor.ErrSplit) {
			t.Errorf("councillor %d starts again", s.id)
		}
	}
}

func TestAFolderServesOneUnion(t *testing.T) {
	s := newCouncil(t, 4, 1).seats[0]
	s.crash()
	s.file, _ = chartertest.New(4, 8, 1, 2)
	if err := s.open(); !strings.Contains(fmt.Sprint(err), "another union") {
		t.Error(err)
	}
}

func TestTheNewestSealsOfTheLastIncarnationsSurviveACrash(t *testing.T) {
	k := newCouncil(t, 4, 1)
	s := k.seats[0]
	for restarts := range byte(frame.MaxSeals + 3) {
		for _, number := range []uint64{5, 9, 7} {
			sealer := sealing.NewSealer(charter.NewSigner(k.charter(), chartertest.KeyOf(k.charter(), 1)), chain.Incarnation{200 - restarts}, number)
			k.poll(1, &frame.Poll{Newest: new(sealer.Seal(chain.Nonce{1}, [][]byte{{1}}).Revealed()[0].Head())}, s)
		}
		k.run(1)
		s.crash()
		s.start()
	}
	ask := &frame.SealsAsk{Incarnation: chain.Incarnation{7}}
	answer := k.tell(1, ask, s)[0].(*frame.Seals)
	if answer.Incarnation != ask.Incarnation || len(answer.Heads) != frame.MaxSeals || len(k.tell(2, ask, s)[0].(*frame.Seals).Heads) != 0 {
		t.Fatalf("%d seals for %v", len(answer.Heads), answer.Incarnation)
	}
	for i, head := range answer.Heads {
		if head.Check(k.checker) != nil || head.Seal.Number != 9 || int(head.Seal.Incarnation[0]) != 197-i {
			t.Errorf("seal %d is number %d of %v", i, head.Seal.Number, head.Seal.Incarnation)
		}
	}
}

func TestTheDiskLevelsOff(t *testing.T) {
	k := newCouncil(t, 4, 4)
	rows := func() (n int) {
		disk.EachIn(k.seats[0].disk, []byte{1}, []byte{0xfe}, func(_, _ []byte) error { n++; return nil })
		return n
	}
	var term uint64
	k.passes = func(m *message) bool {
		if tip, ok := m.frame.(*frame.Tip); ok {
			term = tip.Term
		}
		return true
	}
	k.decide(k.atHome(0, 4, 1)...)
	atFirst := rows()
	for number := range uint64(councillor.TermLength) {
		k.decide(k.atHome(0, 4, number+2)...)
	}
	for range councillor.TermLength {
		k.force([]byte("what a rogue fills the log with"))
	}
	if k.run(2); rows() != atFirst || term != 2 {
		t.Errorf("%d rows have become %d, in term %d", atFirst, rows(), term)
	}
}

func TestCrashesCutsLossesAndARogueProposer(t *testing.T) {
	for range 6 {
		seed := rand.Uint64()
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { playFaults(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func playFaults(t *testing.T, random *rand.Rand) {
	const shards = 3
	k := newCouncil(t, 4, shards)
	next := func(s charter.Shard) epoch.Epoch {
		number := uint64(1)
		for k.epochs[[2]uint64{uint64(s), number}].Number != 0 {
			number++
		}
		return epochtest.AtHome(k.charter(), s, number)
	}
	startAll := func(chance int) {
		for _, id := range k.charter().Councillors() {
			if k.seat(id) == nil {
				k.join(id)
			}
		}
		for _, s := range k.seats {
			if random.IntN(chance) == 0 {
				if s.isCut = false; s.Node == nil {
					s.start()
				}
			}
		}
	}
	var values [][]byte
	replayOrSpoil := func(honest []byte) []byte {
		values = append(values, honest)
		v := slices.Clone(values[max(0, len(values)-1-random.IntN(3))])
		if len(v) > 0 && random.IntN(2) == 0 {
			v[random.IntN(len(v))]++
		}
		return v
	}
	k.passes = func(*message) bool { return random.IntN(3) > 0 }
	for range 400 {
		e, s := next(charter.Shard(random.IntN(shards))), k.seats[random.IntN(len(k.seats))]
		k.tell(1, k.proposal(e))
		k.tell(2, k.proposal(rivalOf(e)), s)
		switch fault := random.IntN(24); {
		case s.Node == nil:
		case s.Err() != nil:
			t.Fatal(s.Err())
		case fault < 2:
			s.crash()
		case fault < 4:
			s.isCut = true
		case fault == 4 && k.charter().Version() < 2:
			k.tell(3, &frame.Amend{Signed: chartertest.Propose(k.charter(), chartertest.RotateKey(k.charter(), "council-f4"))})
		case s == k.seats[0]:
			s.log().Attach(rogue{s.Node, replayOrSpoil})
		}
		startAll(6)
		k.run(1)
	}

	k.passes = func(*message) bool { return true }
	for range 2 {
		startAll(1)
		k.run(40)
	}
	last := []epoch.Epoch{next(0), next(1), next(2)}
	k.decide(last...)
	k.run(20)
	for _, id := range k.charter().Councillors() {
		d := k.poll(k.client(), &frame.Poll{}, k.seat(id))
		if !d.Voting || !slices.EqualFunc(d.Epochs, last, func(a *epoch.Certified, b epoch.Epoch) bool { return a.Epoch == b }) {
			t.Errorf("councillor %d answers %+v", id, d)
		}
	}
}

func TestACouncillorThatAbstainsIsNotCountedUntilAnIdleCouncilHasReleasedIt(t *testing.T) {
	k := newCouncil(t, 4, 1)
	k.decide(k.atHome(0, 1, 1)...)
	damaged := k.seats[0]
	isCounted := func(s *seat) bool { return k.poll(k.client(), new(frame.Poll), s).Voting }
	if damaged.log().GiveUp(); isCounted(damaged) || !isCounted(k.seats[1]) {
		t.Error("not just the one that abstains is left out")
	}
	if k.run(int(10 * time.Second / councillor.TickEvery)); !isCounted(damaged) {
		t.Error("it still abstains")
	}
}
