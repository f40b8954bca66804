package councillor_test

import (
	"log/slog"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// A pollCounter is a host that counts the frames for each peer.
type pollCounter struct {
	now     time.Duration
	replies map[transport.Peer]int
}

func (h *pollCounter) Now() time.Duration                    { return h.now }
func (h *pollCounter) Wall() time.Time                       { return noon.Add(h.now) }
func (h *pollCounter) Send(to transport.Peer, _ frame.Frame) { h.replies[to]++ }

func TestAFloodOfPollsCostsAnotherProcessOfTheKeyNoReply(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	host := &pollCounter{replies: map[transport.Peer]int{}}
	keeper := councillor.NewTimekeeper(councillor.TimeSetup{Host: host, Checker: charter.NewChecker(c), Self: c.Councillors()[0], Logger: slog.New(slog.DiscardHandler)})
	flood, honest, polls := transport.Peer{Member: c.Clients()[0], Conn: 1}, transport.Peer{Member: c.Clients()[0], Conn: 2}, 0
	for ; host.now < time.Second; host.now += clock.DemandPace {
		for range 100 {
			keeper.Handle(flood, new(frame.TimeAsk))
		}
		keeper.Handle(honest, new(frame.TimeAsk))
		polls++
	}
	if host.replies[honest] != polls || host.replies[flood] > 2*polls {
		t.Errorf("%d honest polls have %d replies, and the flood has %d", polls, host.replies[honest], host.replies[flood])
	}
}

// A timeCouncil is timekeepers whose frames and syncs take a step each.
type timeCouncil struct {
	now     time.Duration
	keepers map[charter.ID]*councillor.Timekeeper
	due     []func()
	told    reference.Time // the last number that a client was sent
}

type timeSeat struct {
	*timeCouncil
	id charter.ID
}

func (s timeSeat) Now() time.Duration { return s.now }
func (s timeSeat) Wall() time.Time    { return noon.Add(s.now) }

func (s timeSeat) Send(to transport.Peer, f frame.Frame) {
	if keeper := s.keepers[to.Member]; keeper != nil {
		s.due = append(s.due, func() { keeper.Handle(transport.Peer{Member: s.id}, f) })
	} else {
		s.told = f.(*frame.Time).Number
	}
}

func newTimeCouncil(c *charter.Charter) *timeCouncil {
	k := &timeCouncil{keepers: map[charter.ID]*councillor.Timekeeper{}}
	for _, id := range c.Councillors() {
		k.keepers[id] = councillor.NewTimekeeper(councillor.TimeSetup{
			Host: timeSeat{k, id}, Checker: charter.NewChecker(c), Self: id, Logger: slog.New(slog.DiscardHandler),
			Save: func(clock.Record) { k.due = append(k.due, k.keepers[id].Saved) },
		})
	}
	return k
}

func (k *timeCouncil) run(d time.Duration) {
	for end := k.now + d; k.now < end; k.now += time.Millisecond {
		due := k.due
		k.due = nil
		for _, do := range due {
			do()
		}
		for _, keeper := range k.keepers {
			keeper.Tick()
		}
	}
}

func TestOnlyAGenuineReceiptRaisesTheTimeAndOnlyBeforeTheSwitch(t *testing.T) {
	for rules, isRaised := range map[uint16]bool{charter.FourthRules: true, charter.FifthRules: false} {
		c, _ := chartertest.New(4, 5, 1, 1, func(d *charter.Draft) { d.Rules = rules })
		client, ahead := transport.Peer{Member: c.Clients()[0]}, reference.TimeOf(noon.Add(time.Hour))
		shard, read := evidencetest.NewShard(c, 0), referencetest.Call{Request: reference.Request{Op: reference.GetClock, Client: client.Member, Key: []byte("k")}}
		receipt := shard.Receipt(shard.Run(reference.Point{}, ahead, read), 0)
		encoded, _ := frame.Encode(&frame.ShardClock{Receipt: *receipt})
		shown, err := frame.Decode(shard.Checker, client.Member, encoded)
		if err != nil {
			t.Fatal(err)
		}

		k := newTimeCouncil(c)
		k.run(time.Second)
		for _, keeper := range k.keepers {
			keeper.Handle(client, shown)
		}
		k.run(2 * clock.Span)
		for id, keeper := range k.keepers {
			if keeper.Handle(client, new(frame.TimeAsk)); (k.told > ahead) != isRaised {
				t.Errorf("under rules %d, councillor %d is %v beyond the receipt", rules, id, k.told.Sub(ahead))
			}
		}

		evicted := chartertest.Amended(c, charter.Change{Kind: charter.EvictServer, Name: c.Called(c.Home(0)[0])})
		_, fromEvicted := frame.Decode(charter.NewChecker(evicted), client.Member, encoded)
		receipt.Vouches[2] = receipt.Vouches[1]
		encoded, _ = frame.Encode(&frame.ShardClock{Receipt: *receipt})
		if _, fromTwo := frame.Decode(shard.Checker, client.Member, encoded); fromEvicted == nil || fromTwo == nil {
			t.Errorf("a receipt with an evicted signer gives %v, and one with two signers %v", fromEvicted, fromTwo)
		}
	}
}
