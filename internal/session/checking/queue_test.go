package checking_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session/checking"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A client owns a queue. Its servers answer nothing by themselves, and are heard all the time unless they are silent.
type client struct {
	*checking.Queue
	shard *evidencetest.Shard
	shelf docket.Memory
	// teller signs the statements, and the other two are its shard's other members.
	teller, first, second charter.ID

	now       time.Duration
	drawn     uint64
	silent    []charter.ID
	exposed   []charter.ID
	copies    map[wire.Hash]int // of each statement, that first was sent
	questions map[charter.ID][]*frame.Doubts
}

func newClient(t *testing.T) *client {
	t.Parallel()
	union, _ := chartertest.New(4, 4, 4, 1)
	c := &client{shard: evidencetest.NewShard(union, 0), shelf: docket.Memory{}, now: time.Second}
	c.teller, c.first, c.second = c.shard.Members[0].Server, c.shard.Members[1].Server, c.shard.Members[2].Server
	c.restart()
	return c
}

func (c *client) restart() {
	c.copies, c.questions = map[wire.Hash]int{}, map[charter.ID][]*frame.Doubts{}
	c.Queue = checking.Open(c, c.shard.Checker, c.shard.Checker.Charter().Clients()[0], c.shelf)
}

func (c *client) Now() time.Duration                   { return c.now }
func (c *client) Wall() time.Time                      { return reference.Time(c.now).Wall() }
func (c *client) Random() uint64                       { c.drawn++; return c.drawn }
func (c *client) Epoch(charter.Shard) *epoch.Certified { return c.shard.Epoch }
func (c *client) IsExposed(id charter.ID) bool         { return slices.Contains(c.exposed, id) }

func (c *client) Witnesses(charter.Shard) []charter.ID {
	return []charter.ID{c.teller, c.first, c.second}
}

func (c *client) HeardAt(id charter.ID) time.Duration {
	if slices.Contains(c.silent, id) {
		return 0
	}
	return c.now
}

func (c *client) Send(to charter.ID, f frame.Frame) {
	switch f := f.(type) {
	case *frame.Doubts:
		c.questions[to] = append(c.questions[to], f)
	case *frame.Sightings:
		if to == c.first && f.AreKept {
			c.copies[f.Statements[0].ID()]++
		}
	case *frame.Dispute:
		if to == c.first {
			c.copies[f.ID()]++
		}
	}
}

func (c *client) wait(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.now += 50 * time.Millisecond
		c.Tick()
	}
}

// sent returns how many copies of all statements there have been.
func (c *client) sent() (n int) {
	for _, copies := range c.copies {
		n += copies
	}
	return n
}

// answer has a judge give one finding for all that it has been asked.
func (c *client) answer(judge charter.ID, finding frame.Finding) {
	for _, f := range c.questions[judge] {
		c.BorneOut(judge, &frame.BorneOut{ID: f.ID, Findings: slices.Repeat([]frame.Finding{finding}, len(f.Doubts))})
	}
	delete(c.questions, judge)
}

// vouch returns a new one, and its name.
func (c *client) vouch() (checking.Vouch, wire.Hash) {
	v := c.shard.Members[0].Sign(epoch.Vouch{Epoch: 1, Point: reference.Point{Index: c.Random()}, Results: wire.Hash{1}})
	return checking.Vouch{SignedVouch: *v}, (&frame.Sighting{Said: &v.Vouch, By: v.By}).ID()
}

func (c *client) strays(n int) {
	for range n {
		v, _ := c.vouch()
		c.Strays(c.teller, []epoch.SignedVouch{v.SignedVouch})
	}
}

func (c *client) doubt(n int) {
	for range n {
		v, _ := c.vouch()
		c.Doubt(v, []charter.ID{c.first, c.second})
	}
}

func (c *client) dispute() wire.Hash {
	claim := c.shard.Claim(c.shard.Members[0], new(reference.Outcome), reference.Query{Through: c.Random()})
	f := &frame.Dispute{Claim: *claim, Line: evidence.Line{Key: []byte("k"), Revision: 1}}
	c.Dispute(f, c.second, nil)
	return f.ID()
}

func TestLateHandInsAreRepeatedSeldomButAll(t *testing.T) {
	const pile = 400
	c := newClient(t)
	c.strays(pile)
	if c.wait(15 * time.Second); len(c.copies) != pile || c.sent() > pile+pile/5 {
		t.Errorf("after 15 s, %d vouches were sent %d times", len(c.copies), c.sent())
	}
	clear(c.copies)
	if c.wait(30 * time.Second); len(c.copies) != pile {
		t.Errorf("in the next 30 s, only %d were sent again", len(c.copies))
	}
}

func TestHandInsGoAgainOnceALostWitnessIsBack(t *testing.T) {
	const pile = 60
	c := newClient(t)
	c.strays(pile)
	c.Closed(c.first)
	c.silent = []charter.ID{c.first}
	if c.wait(3 * time.Second); c.sent() > pile+pile/3 {
		t.Errorf("while it is away, %d vouches are sent %d times", pile, c.sent())
	}
	c.silent = nil
	clear(c.copies)
	if c.wait(time.Second); len(c.copies) != pile {
		t.Errorf("on its return, %d are sent again", len(c.copies))
	}
}

func TestADoubtWaitsForAJudgeThatIsOnlyBusy(t *testing.T) {
	c := newClient(t)
	c.doubt(10)
	c.wait(7 * time.Second)
	if len(c.questions[c.first]) != 1 || len(c.questions[c.second]) > 0 || c.HasRoom(c.first, 0, c.now) {
		t.Errorf("they were asked %d and %d times, or there is room for more", len(c.questions[c.first]), len(c.questions[c.second]))
	}
	c.answer(c.first, frame.Confirmed)
	if c.wait(time.Minute); c.sent() > 0 || len(c.questions) > 0 || !c.HasRoom(c.first, 0, c.now) {
		t.Errorf("after its answer, %d were handed in and %d members asked, or there is no room", c.sent(), len(c.questions))
	}
}

func TestAnOverdueAnswerStillEndsADoubt(t *testing.T) {
	c := newClient(t)
	c.doubt(10)
	c.wait(12 * time.Second)
	c.answer(c.first, frame.Confirmed)
	if c.wait(time.Minute); c.sent() > 0 {
		t.Errorf("%d were handed in", c.sent())
	}
}

func TestADoubtThatNobodyConfirmsIsHandedIn(t *testing.T) {
	always := func(finding frame.Finding) func(*client) {
		return func(c *client) { c.answer(c.first, finding); c.answer(c.second, finding) }
	}
	for name, test := range map[string]struct {
		each   func(*client)
		within time.Duration
	}{
		"refuted":          {always(frame.Refuted), 3 * time.Second},
		"nobody can tell":  {always(frame.CannotTell), 3 * time.Second},
		"never run":        {always(frame.NotYet), 5 * time.Second},
		"connections lost": {func(c *client) { c.Closed(c.first); c.Closed(c.second) }, 3 * time.Second},
		"silence":          {func(c *client) { c.silent = []charter.ID{c.first, c.second} }, 8 * time.Second},
		"withheld":         {func(*client) {}, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClient(t)
			c.doubt(1)
			for end := c.now + test.within; c.now < end; c.wait(50 * time.Millisecond) {
				test.each(c)
			}
			if len(c.copies) != 1 {
				t.Errorf("after %v, it is not handed in", test.within)
			}
		})
	}
}

func TestAContradictionIsKeptUntilAnotherFirmHasJudgedIt(t *testing.T) {
	for name, see := range map[string]func(*client) wire.Hash{
		"of a vouch": func(c *client) wire.Hash { v, id := c.vouch(); c.Contradicted(v); return id },
		"of a claim": (*client).dispute,
	} {
		t.Run(name, func(t *testing.T) {
			c := newClient(t)
			c.strays(1000)
			id := see(c)
			if c.copies[id] != 1 {
				t.Error("it waits behind a flood")
			}
			for _, step := range []struct {
				after  string
				do     func()
				isSent bool
			}{
				{"silence", func() {}, true},
				{"a flood", func() { c.strays(1000) }, true},
				{"another flood", func() { c.strays(1000) }, true},
				{"its signer's word", func() { c.Judged(c.teller, []wire.Hash{id}) }, true},
				{"a restart", c.restart, true},
				{"another firm's word", func() { c.Judged(c.second, []wire.Hash{id}) }, false},
				{"another restart", c.restart, false},
			} {
				step.do()
				clear(c.copies)
				if c.wait(20 * time.Second); c.copies[id] > 0 != step.isSent {
					t.Errorf("after %s, it is sent %d times", step.after, c.copies[id])
				}
			}
		})
	}
}

func TestDisputesThatComeTogetherAllGoUntilOneSideIsExposed(t *testing.T) {
	c := newClient(t)
	for range 8 {
		c.dispute()
	}
	if c.wait(30 * time.Second); len(c.copies) != 8 || c.sent() > 32 {
		t.Errorf("%d claims were sent %d times", len(c.copies), c.sent())
	}
	c.exposed = []charter.ID{c.second}
	c.wait(30 * time.Second)
	clear(c.copies)
	if c.wait(time.Minute); c.sent() > 0 || len(c.shelf) > 0 {
		t.Errorf("once their rival is exposed, they are sent %d times, or are still on the shelf", c.sent())
	}
}
