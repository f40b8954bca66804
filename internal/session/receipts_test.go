package session

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A server that keeps its seat and answers gives a client no other reason to ask for news.
func TestAClientWithNoWitnessLeftAsksForTheirSuccessors(t *testing.T) {
	w := newWatcher(t, 8)
	w.Watch = false
	c := w.charter()
	seats := c.Seats(0)
	evict := func(id charter.ID) charter.Change {
		return charter.Change{Kind: charter.EvictServer, Name: c.Member(id).Name}
	}
	if err := w.Learn(chartertest.Amended(c, evict(seats[1]), evict(seats[2]))); err != nil {
		t.Fatal(err)
	}
	if asks := w.pass(reportEvery); asks != 0 {
		t.Fatalf("an idle client asked %d times", asks)
	}

	for i := range c.Servers() {
		w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[0]}, Position: uint64(i + 1)}})
		if w.pass(reportEvery); w.asked[seats[0]] == 0 {
			t.Fatal("it gave up a receipt, and did not ask its server for news")
		}
	}
	for _, id := range c.Servers() {
		if w.asked[id] == 0 {
			t.Errorf("server %d was never asked, though the receipts' server had no news", id)
		}
	}
}

// confirmAll lets time go by, in which every server confirms whatever is reported to it.
func (w *watcher) confirmAll(d time.Duration) (by []charter.ID) {
	return w.answerAll(d, frame.Confirmed)
}

// answerAll is confirmAll with any verdict.
func (w *watcher) answerAll(d time.Duration, verdict frame.Verdict) (by []charter.ID) {
	for end := w.now + d; w.now < end; w.now += TickEvery {
		w.Tick()
		for _, out := range w.Flush() {
			if report, ok := out.Frame.(*frame.Report); ok && out.To.Member != w.mute {
				by = append(by, out.To.Member)
				n, everything := len(report.Streams), frame.Span{Through: chain.MaxPosition}
				w.Handle(out.To, &frame.Verdicts{Salt: report.Salt, Verdicts: slices.Repeat([]frame.Verdict{verdict}, n), Spans: slices.Repeat([]frame.Span{everything}, n)})
			}
		}
	}
	return by
}

// A witness has found two reads on their stream, but tied to no commit, and lets the client bring them to be looked up.
// Two firms have meanwhile signed a stale read at a position between the two. A lookup would find that true at its index.
func TestOnlyWhatAWitnessHasFoundOnItsStreamIsLookedUp(t *testing.T) {
	w := newWatcher(t, 8)
	hold := func(position uint64) []byte {
		entry := (&replica.Reply{Request: replica.Request{Op: replica.Get, Key: []byte("k"), Nonce: position}, Status: replica.OK}).Append(nil)
		w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: w.charter().Seats(0)[0]}, Position: position}, Entry: entry})
		return entry
	}
	hold(10)
	hold(30)
	var forged []byte
	lookups := 0
	for end := w.now + 5*reportEvery; w.now < end; w.now += TickEvery {
		w.Tick()
		for _, out := range w.Flush() {
			report, ok := out.Frame.(*frame.Report)
			if !ok {
				continue
			}
			if forged == nil {
				forged = hold(20)
			}
			verdicts := &frame.Verdicts{Salt: report.Salt}
			for _, s := range report.Streams {
				verdict := frame.Differs
				switch {
				case slices.Equal(s.Reply, forged):
					t.Fatal("the stale read is brought to be looked up")
				case s.Reply != nil:
					verdict, lookups = frame.Confirmed, lookups+1
				case !slices.Contains(s.Positions, 20):
					verdict, verdicts.Spans = frame.Gone, append(verdicts.Spans, frame.Span{From: 10, Through: 30, Roster: frame.AnyRoster})
				}
				verdicts.Verdicts = append(verdicts.Verdicts, verdict)
			}
			w.Handle(out.To, verdicts)
		}
	}
	if lookups != 4 || !w.Awaits(w.now) {
		t.Errorf("there were %d lookups, where each witness has two. The stale read waits: %t", lookups, w.Awaits(w.now))
	}
}

func TestReceiptsWaitForTheSuccessorsOfShunnedWitnesses(t *testing.T) {
	for name, confirmedFirst := range map[string]bool{"neither had confirmed": false, "one had": true} {
		t.Run(name, func(t *testing.T) {
			w := newWatcher(t, 8)
			c := w.charter()
			seats := c.Seats(0)
			w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[0]}, Position: 1}})
			if w.mute = seats[2]; confirmedFirst {
				w.confirmAll(3 * reportEvery)
			}
			amend := func(changes ...charter.Change) {
				if err := w.Learn(chartertest.Amended(w.charter(), changes...)); err != nil {
					t.Fatal(err)
				}
			}
			amend(charter.Change{Kind: charter.EvictServer, Name: c.Member(seats[1]).Name}, charter.Change{Kind: charter.EvictServer, Name: c.Member(seats[2]).Name})
			if by := w.confirmAll(10 * reportEvery); by != nil || !w.Awaits(w.now) || w.Missed() > 0 {
				t.Fatalf("the receipt was given up, or reported to %v", by)
			}
			copy(seats[1:], c.Outside(0))
			amend(w.charter().Waiver(0, seats))
			if by := w.confirmAll(3 * reportEvery); !slices.Contains(by, seats[2]) || w.Awaits(w.now) || w.Missed() > 0 {
				t.Fatalf("the receipt was reported to %v, and is not confirmed by the holders %v", by, seats)
			}
		})
	}
}

func TestEveryReceiptThatIsGivenUpIsLoggedAndCountedOnce(t *testing.T) {
	stream := func(w *watcher) chain.Stream { return chain.Stream{Server: w.charter().Seats(0)[0]} }
	causes := map[string]func(*testing.T, *watcher){
		"released or lost": func(_ *testing.T, w *watcher) {
			w.answerAll(3*reportEvery, frame.Gone)
		},
		"exposed or evicted": func(t *testing.T, w *watcher) {
			c := w.charter()
			changes := []charter.Change{{Kind: charter.EvictServer, Name: c.Member(stream(w).Server).Name}}
			for _, shard := range c.ShardsOf(stream(w).Server) {
				seats := c.Seats(shard)
				seats[slices.Index(seats[:], stream(w).Server)] = c.Outside(shard)[0]
				changes = append(changes, c.Waiver(shard, seats))
			}
			if err := w.Learn(chartertest.Amended(c, changes...)); err != nil {
				t.Fatal(err)
			}
		},
	}
	for cause, befall := range causes {
		t.Run(cause, func(t *testing.T) {
			w, log := newWatcher(t, 8), new(strings.Builder)
			w.Logger = slog.New(slog.NewTextHandler(log, nil))
			hold := func(position uint64, earlier bool) {
				a := chain.Authenticator{Stream: stream(w), Position: position}
				one := make([]heldReceipt, 1)
				w.holdInMemory(&frame.Parcel{Seal: a.Parcel(), Items: make([]frame.Item, 1)}, one, earlier)
				one[0].accepted = true
			}
			hold(1, true)
			hold(2, false)
			if w.confirmAll(3 * reportEvery); w.Awaits(w.now) {
				t.Fatal("the first two were not confirmed")
			}
			hold(3, true)
			hold(4, true)
			hold(5, false)
			befall(t, w)
			if w.pass(3 * reportEvery); w.Awaits(w.now) || w.Missed() != 1 || w.MissedEarlier() != 2 {
				t.Errorf("it gave up %d of this run and %d of an earlier one, not 1 and 2", w.Missed(), w.MissedEarlier())
			}
			for _, line := range []string{"WARN.*" + cause + ".*receipts=1", "earlier run.*receipts=2.*" + cause} {
				if n := len(regexp.MustCompile(line).FindAllString(log.String(), -1)); n != 1 {
					t.Errorf("%d lines match %q in:\n%s", n, line, log)
				}
			}
		})
	}
}

// Nothing was done on the strength of a refusal, so it need only be on its stream.
func TestOnlyASuccessWaitsToBeCommitted(t *testing.T) {
	for status, waits := range map[replica.Status]bool{replica.OK: true, replica.Conflict: true, replica.NotLeader: false} {
		w := newWatcher(t, 8)
		a := chain.Authenticator{Stream: chain.Stream{Server: w.charter().Seats(0)[0]}, Position: 1}
		w.holdInMemory(&frame.Parcel{Seal: a.Parcel(), Items: []frame.Item{{Reply: &replica.Reply{Status: status}}}}, make([]heldReceipt, 1), true)
		if w.answerAll(3*reportEvery, frame.Found); w.Awaits(w.now) != waits {
			t.Errorf("a reply with status %v was only found, and waits: %t", status, !waits)
		}
		if w.answerAll(3*reportEvery, frame.Gone); w.Awaits(w.now) || (w.MissedEarlier() == 1) != waits {
			t.Errorf("for a reply with status %v it gave up %d", status, w.MissedEarlier())
		}
	}
}

func TestABusyClientReportsToItsWitnessesInTurn(t *testing.T) {
	w := newWatcher(t, 8)
	w.Watch = false
	owed := map[charter.ID]bool{}
	for shard := range charter.Shard(w.charter().Shards()) {
		seats := w.charter().Seats(shard)
		owed[seats[1]], owed[seats[2]] = true, true
		for i := range uint64(reportsAtOnce) {
			w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[0], Shard: shard}, Position: i + 1}})
		}
	}
	for w.now += reportAfter; len(owed) > 0; w.now += TickEvery {
		w.Tick()
		told := map[charter.ID]bool{}
		for _, out := range w.Flush() {
			if _, ok := out.Frame.(*frame.Report); ok {
				told[out.To.Member] = true
				delete(owed, out.To.Member)
			}
		}
		if len(told) != 1 {
			t.Fatalf("%d witnesses were told in one tick, with %d to go", len(told), len(owed))
		}
	}
}

// A client is away while seats move, and a second server of some firm takes the seat of a witness that has
// yet to confirm. If that firm has given its word already, only one honest replica may ever have had the write.
func TestNoFirmCountsTwiceForAReceipt(t *testing.T) {
	for name, seat := range map[string]int{"it signed the receipt": 0, "it has confirmed the receipt": 1} {
		t.Run(name, func(t *testing.T) {
			w := newWatcher(t, 16)
			c := w.charter()
			seats := c.Seats(0)
			w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[0]}, Position: 1}})
			w.mute = seats[2]
			w.confirmAll(3 * reportEvery)

			second := c.Servers()[slices.IndexFunc(c.Servers(), func(id charter.ID) bool {
				return id != seats[seat] && c.Member(id).Firm == c.Member(seats[seat]).Firm
			})]
			w.mute = c.Outside(0)[0]
			if err := w.Learn(chartertest.Moved(chartertest.Moved(c, 0, seat, w.mute), 0, 2, second)); err != nil {
				t.Fatal(err)
			}
			if by := w.confirmAll(3 * reportEvery); !w.Awaits(w.now) && w.Missed() == 0 {
				t.Fatalf("the receipt of server %d is confirmed by server %d and by %v", seats[0], seats[1], by)
			}
		})
	}
}

// A client does without a witness that is proven guilty, since the other two replicas are then honest. That
// does not follow if the witness is a second server of the firm that signed the receipt.
func TestGuiltOfTheSignersOwnFirmConfirmsNothing(t *testing.T) {
	w := newWatcher(t, 16)
	c := w.charter()
	seats := c.Seats(0)
	w.Hold(&evidence.Receipt{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[0]}, Position: 1}})
	w.mute = seats[2]
	w.confirmAll(3 * reportEvery)

	second := c.Servers()[slices.IndexFunc(c.Servers(), func(id charter.ID) bool {
		return id != seats[0] && c.Member(id).Firm == c.Member(seats[0]).Firm
	})]
	if err := w.Learn(chartertest.Moved(chartertest.Moved(c, 0, 0, c.Outside(0)[0]), 0, 2, second)); err != nil {
		t.Fatal(err)
	}
	signer := chain.Signer{Member: second, Union: c.Union(), Key: chartertest.KeyOf(c, second)}
	branch := func(digest byte) evidence.Trail {
		return evidence.TrailOf(signer.Authenticate(chain.Stream{Server: second, Number: 1}, 1, wire.Hash{}, wire.Hash{digest}))
	}
	w.disputes.Accuse(&evidence.Fork{A: branch(1), B: branch(2)})
	if !w.shunned(second) {
		t.Fatal("the proof was not taken")
	}
	if w.confirmAll(3 * reportEvery); !w.Awaits(w.now) && w.Missed() == 0 {
		t.Fatal("the receipt is confirmed on the word of one honest replica")
	}
}

// Once a client holds too much, it gives up honest servers' receipts early. A firm must get no nearer to that by having more servers.
func TestOneFirmsServersShareWhatAClientHoldsUnasked(t *testing.T) {
	w := newWatcher(t, 64)
	c := w.charter()
	for _, id := range c.Servers() {
		for n := uint64(0); c.Member(id).Firm == 0 && n < maxUnaccepted; n += 1024 {
			p := &frame.Parcel{Seal: &chain.Parcel{Server: id}, Items: make([]frame.Item, 1024)}
			for i := range uint64(len(p.Items)) {
				p.Seal.Points = append(p.Seal.Points, chain.Point{Position: 1 + n + i})
			}
			if shards := c.ShardsOf(id); len(shards) > 0 {
				for i := range p.Seal.Points {
					p.Seal.Points[i].Shard = shards[0]
				}
				w.Handle(transport.Peer{Member: id}, p)
			}
		}
	}
	if held, _ := w.Unconfirmed(); held == 0 || held > maxUnaccepted {
		t.Errorf("the client holds %d authenticators of one firm's that answer no call", held)
	}
}

// A lie may come after its call has ended, and not be the last that its server says before it falls silent.
func TestAReplyThatNobodyWaitedForIsHandedOverIfItsWitnessesAreStuck(t *testing.T) {
	w := newWatcher(t, 8)
	server := w.charter().Seats(0)[0]
	for position := range uint64(3) {
		a := chain.Authenticator{Stream: chain.Stream{Server: server}, Position: position + 1}
		w.hear(&frame.Parcel{Seal: a.Parcel(), Items: []frame.Item{{Reply: &replica.Reply{Status: replica.OK}}}})
	}
	shown := map[uint64]bool{}
	for end := w.now + 2*showAfter*reportEvery; w.now < end; w.now += TickEvery {
		w.Tick()
		for _, out := range w.Flush() {
			switch f := out.Frame.(type) {
			case *frame.Report:
				w.Handle(out.To, &frame.Verdicts{Salt: f.Salt, Verdicts: slices.Repeat([]frame.Verdict{frame.Ahead}, len(f.Streams))})
			case *frame.Receipts:
				for _, r := range f.Receipts {
					shown[r.Authenticator.Position] = true
				}
			}
		}
	}
	if len(shown) != 3 {
		t.Errorf("of three replies it handed over those at %v", shown)
	}
}
