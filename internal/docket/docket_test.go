package docket_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/transport"
)

const (
	tick                        = 50 * time.Millisecond
	accused, accuser charter.ID = 1, 2
)

// A world has a docket for each server. A frame takes a tick, and each server answers with an acknowledgement and, to a challenge, a loss.
type world struct {
	checker *charter.Checker
	random  *rand.ChaCha8
	now     time.Duration
	dockets map[charter.ID]*docket.Docket
	pending []func()
	isCut   func(a, b charter.ID) bool
	sent    func(from, to charter.ID) // or nil
	demands int                       // that were sent
	delay   time.Duration             // by which each frame takes longer
}

// after does something a tick and some time from now.
func (w *world) after(d time.Duration, f func()) {
	due := w.now + d
	var look func()
	look = func() {
		if w.now < due {
			w.pending = append(w.pending, look)
		} else {
			f()
		}
	}
	w.pending = append(w.pending, look)
}

type host struct {
	*world
	self charter.ID
}

func (w *world) Now() time.Duration { return w.now }
func (w *world) Wall() time.Time    { return time.Unix(1_800_000_000, 0).Add(w.now) }
func (w *world) Random(b []byte)    { _, _ = w.random.Read(b) }

func (w *world) Go(_ loop.Payer, job func() func()) { w.pending = append(w.pending, job()) }

func (w *world) signer(id charter.ID) charter.Signer {
	return charter.NewSigner(w.checker.Charter(), chartertest.KeyOf(w.checker.Charter(), id))
}

func (h host) Send(to transport.Peer, f frame.Frame) {
	if h.sent != nil {
		h.sent(h.self, to.Member)
	}
	b, _ := frame.Encode(f)
	f, err := frame.Decode(h.checker, h.self, b)
	if err != nil || h.isCut(h.self, to.Member) || h.isCut(to.Member, h.self) {
		return
	}
	h.after(h.delay, func() {
		from := transport.Peer{Member: h.self}
		d, isDemand := f.(*frame.Demand)
		if !isDemand || d.Demand.Accused() != to.Member {
			h.dockets[to.Member].Handle(from, f)
			return
		}
		h.demands++
		answer := func(item evidence.Item) {
			host{h.world, to.Member}.Send(from, &frame.Defence{ID: d.Demand.ID(), File: evidence.File(h.checker.Charter(), item)})
		}
		answer(proving.NewAcknowledgement(h.signer(to.Member), d.Demand, nil))
		if ch, ok := d.Demand.(*evidence.Challenge); ok {
			answer(&evidence.Answer{Loss: proving.NewLoss(h.signer(to.Member), [16]byte{9}, &ch.Vouch)})
		}
	})
}

func newWorld(t *testing.T) *world { return newWorldOf(t, 8) }

func newWorldOf(t *testing.T, servers int) *world {
	t.Parallel()
	c, _ := chartertest.New(4, servers, 1, 1)
	w := &world{checker: charter.NewChecker(c), random: rand.NewChaCha8([32]byte{}), dockets: map[charter.ID]*docket.Docket{}}
	w.isCut = func(_, _ charter.ID) bool { return false }
	for _, id := range c.Servers() {
		w.start(id)
	}
	return w
}

func (w *world) start(id charter.ID) {
	w.dockets[id], _ = docket.Open(docket.Config{Host: host{w, id}, Checker: w.checker, Signer: w.signer(id), Shelf: docket.Memory{}, Logger: slog.New(slog.DiscardHandler)})
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += tick {
		due := w.pending
		w.pending = nil
		for _, f := range due {
			f()
		}
		for _, id := range w.checker.Charter().Servers() {
			w.dockets[id].Tick()
		}
	}
}

func (w *world) want(t *testing.T, state docket.State) {
	t.Helper()
	for id, d := range w.dockets {
		if got := d.State(accused); id != accused && got != state {
			t.Fatalf("at %v, server %d holds the accused %s, not %s", w.now, id, got, state)
		}
	}
}

func vouch(incarnation byte, number uint64) *epoch.SignedVouch {
	c, _ := chartertest.New(4, 8, 1, 1)
	return evidencetest.NewProcess(c, accused, incarnation).Sign(epoch.Vouch{Epoch: number, NeedsNonce: true})
}

func TestASilentServerIsSuspectedByAllAndClearsItself(t *testing.T) {
	w := newWorld(t)
	w.isCut = func(a, _ charter.ID) bool { return a == accused && w.now < 20*time.Second }
	w.dockets[accuser].Summon(accused, 0)
	w.run(4 * time.Second)
	w.want(t, docket.Trusted)
	w.run(16 * time.Second)
	w.want(t, docket.Suspected)
	w.run(3 * time.Second)
	w.want(t, docket.Trusted)
	file, answer := w.dockets[accuser].Files(w.dockets[accuser].Exhibits()[0].ID)
	if v, err := evidence.Judge(w.checker.Charter(), file); err != nil || !v.Open {
		t.Errorf("the challenge: %v, %v", v, err)
	}
	if v, err := evidence.Judge(w.checker.Charter(), file, answer); err != nil || v.Open {
		t.Errorf("with its answer: %v, %v", v, err)
	}
}

func TestNobodyElseCanAnswerForASilentServer(t *testing.T) {
	w := newWorld(t)
	w.isCut = func(a, _ charter.ID) bool { return a == accused }
	summons := proving.NewSummons(w.signer(accuser), accused, 0, [16]byte{1})
	earlier := proving.NewSummons(w.signer(accuser), accused, 0, [16]byte{2})
	w.dockets[accuser].Deliver(summons, func([]byte) { t.Error("it is settled") })
	for _, a := range []evidence.Item{proving.NewAcknowledgement(w.signer(3), summons, nil), proving.NewAcknowledgement(w.signer(accused), earlier, nil)} {
		host{w, 3}.Send(transport.Peer{Member: accuser}, &frame.Defence{ID: summons.ID(), File: evidence.File(w.checker.Charter(), a)})
	}
	w.run(20 * time.Second)
	w.want(t, docket.Suspected)
}

func TestNoFloodCutLinkOrPauseFramesAServer(t *testing.T) {
	w := newWorld(t)
	w.isCut = func(a, b charter.ID) bool { return a == accused && b == accuser }
	for i := range 200 {
		summons := proving.NewSummons(w.signer(3), accused, 0, [16]byte{byte(i)})
		summons.AddTried(w.signer(3), summons.ID())
		for _, id := range []charter.ID{accuser, 4} {
			host{w, 3}.Send(transport.Peer{Member: id}, &frame.Demand{File: evidence.File(w.checker.Charter(), summons)})
		}
		if w.run(2 * tick); i == 100 {
			w.now += time.Minute
		}
		w.want(t, docket.Trusted)
	}
}

func TestAnsweredChallengesDieDownAndLossesAreBounded(t *testing.T) {
	w := newWorld(t)
	for incarnation := range byte(6) {
		w.dockets[accuser].Challenge(vouch(incarnation, 1), nil)
		w.run(3 * time.Second)
	}
	w.demands = 0
	w.run(10 * time.Second)
	for id, d := range w.dockets {
		if held := d.Exhibits(); len(held) != 4 || held[0].Kind != evidence.KindLoss || w.demands > 0 {
			t.Errorf("server %d holds %v, and %d more demands were made", id, held, w.demands)
		}
	}
}

func TestAProofReachesAllAndComesBackFromOneHolder(t *testing.T) {
	w := newWorld(t)
	a, b := vouch(1, 1), vouch(1, 2)
	w.dockets[accuser].Submit(proving.NewSealFork(a.By.Head(a.Vouch.Append(nil)), b.By.Head(b.Vouch.Append(nil))), nil)
	w.run(time.Second / 2)
	w.want(t, docket.Exposed)
	for _, id := range w.checker.Charter().Servers()[:7] {
		w.start(id)
	}
	w.run(10 * time.Second)
	w.want(t, docket.Exposed)
}

func TestAnOutageInALargeUnionConcernsOnlyAFewServers(t *testing.T) {
	const servers, mostPeers = 120, 50
	w := newWorldOf(t, servers)
	isAway := func(id charter.ID) bool { return id%7 == 0 && w.now < 20*time.Second }
	links, peers := map[[2]charter.ID]bool{}, map[charter.ID]int{}
	w.sent = func(from, to charter.ID) {
		if !links[[2]charter.ID{from, to}] {
			links[[2]charter.ID{from, to}] = true
			peers[from]++
		}
	}
	w.isCut = func(a, _ charter.ID) bool { return isAway(a) }
	for id := charter.ID(7); id < servers; id += 7 {
		w.dockets[id+1].Summon(id, 0)
	}
	w.run(20 * time.Second)
	firms := map[charter.Firm]bool{}
	for id, d := range w.dockets {
		if peers[id] > mostPeers {
			t.Fatalf("server %d has sent to %d others", id, peers[id])
		}
		if d.State(7) == docket.Suspected {
			firms[w.checker.Charter().Member(id).Firm] = true
		}
	}
	if len(firms) < 3 {
		t.Errorf("servers of only %d firms suspect one that is away", len(firms))
	}
	w.run(3 * time.Second)
	for id, d := range w.dockets {
		if d.State(7) != docket.Trusted {
			t.Errorf("server %d still suspects one that is back", id)
		}
	}
}

// Each server keeps summoning six others while every frame takes a second. No link is cut, and everyone answers.
func TestLateAnswersMakeLittleWorkAndThatEndsWithThem(t *testing.T) {
	const servers, peers, seconds, mostEachSecond = 40, 6, 30, 30
	w, frames := newWorldOf(t, servers), 0
	w.delay, w.sent = time.Second, func(_, _ charter.ID) { frames++ }
	for range seconds {
		for id := range charter.ID(servers) {
			for i := range charter.ID(peers) {
				w.dockets[id+1].Summon((id+i+1)%servers+1, 0)
			}
		}
		w.run(time.Second)
		w.want(t, docket.Trusted)
	}
	if each := frames / servers / seconds; each > mostEachSecond {
		t.Errorf("each server has sent %d frames a second", each)
	}
	w.run(10 * time.Second)
	frames = 0
	if w.run(10 * time.Second); frames > 0 {
		t.Errorf("%d frames were sent over ten seconds after the last summons", frames)
	}
}
