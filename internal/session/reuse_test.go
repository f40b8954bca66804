package session

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

// A forgetful shard stands for the servers of a session. Its log has one write at each index, and a waiver cuts that short.
type forgetful struct {
	*watcher
	terms    *charter.Charter // as the servers know them
	log      []written
	writes   int
	position uint64
	leader   int     // the seat that signs replies, which seat 1 acknowledges
	replaced written // by the session's last write
	created  uint64  // what every reply gives as its key's create revision
}

// A written value is told from all others by its number.
type written struct {
	key      string
	revision uint64
	number   int
}

func (f *forgetful) newest(key string) (newest written) {
	for _, w := range f.log {
		if w.key == key {
			newest = w
		}
	}
	return newest
}

func (f *forgetful) write(key string) {
	f.writes++
	f.log = append(f.log, written{key, uint64(len(f.log) + 1), f.writes})
}

func (f *forgetful) reply(q replica.Request) *replica.Reply {
	key, roster := string(q.Key), f.terms.Roster(0)
	reply := &replica.Reply{Request: q, Status: replica.OK, Waiver: uint32(roster.Waiver())}
	reply.Record.Revision, reply.Record.Created = f.newest(key).revision, f.created
	switch {
	case q.Op == replica.Get:
	case q.Seq < replica.FirstSeq(roster):
		reply.Status, reply.Waiver, reply.Record.Revision = replica.Expired, 0, replica.FirstSeq(roster)
	case q.MayFollow(reply.Record.Revision, reply.Record.Revision != 0):
		f.replaced = f.newest(key)
		f.write(key)
	default:
		reply.Status = replica.Conflict
		f.write("")
	}
	reply.Index = uint64(len(f.log))
	return reply
}

func (f *forgetful) signer() chain.Signer {
	id := f.terms.Seats(0)[f.leader]
	return chain.Signer{Member: id, Union: f.terms.Union(), Key: chartertest.KeyOf(f.terms, id)}
}

// signed returns a reply as two holders give it. Their streams are new after each waiver.
func (f *forgetful) signed(reply *replica.Reply) *frame.Parcel {
	seats, number, entry := f.terms.Seats(0), 1+f.terms.Roster(0).Waiver(), reply.Append(nil)
	signer := f.signer()
	f.position++
	signed := signer.Authenticate(chain.Stream{Server: signer.Member, Number: number}, f.position, wire.Hash{}, wire.Sum(entry))
	ack := &evidence.Ack{Authenticator: chain.Authenticator{Stream: chain.Stream{Server: seats[1], Number: number}}, Entry: (&replica.Message{Type: replica.RoundAck}).Append(nil)}
	return &frame.Parcel{Seal: signed.Parcel(), Items: []frame.Item{{Entry: entry, Reply: reply, Ack: ack, Whole: true, Values: [][]byte{nil}}}}
}

// do serves the session until an operation ends. The session hears of a waiver only when it asks for news.
func (f *forgetful) do(t *testing.T, op Op) (result *Result, err error) {
	f.Start(op, time.Minute, func(r *Result, e error) { result, err = r, e })
	for ; result == nil && err == nil; f.now += 5 * TickEvery {
		f.Tick()
		for _, out := range f.Flush() {
			switch ask := out.Frame.(type) {
			case *frame.Requests:
				for _, c := range ask.Calls {
					f.Handle(out.To, f.signed(f.reply(c.Request)))
				}
			case *frame.Report:
				verdicts := &frame.Verdicts{Salt: ask.Salt}
				for range ask.Streams {
					verdicts.Verdicts = append(verdicts.Verdicts, frame.Confirmed)
				}
				f.Handle(out.To, verdicts)
			case *frame.StatusAsk:
				f.learn(t)
			case *frame.PointAsk: // it has kept all that no waiver excuses
				f.learn(t)
				f.Handle(out.To, &frame.PointAnswer{ID: ask.ID, Finding: frame.Passes})
			}
		}
	}
	return result, err
}

func (f *forgetful) learn(t *testing.T) {
	if err := f.Learn(f.terms); err != nil {
		t.Fatal(err)
	}
}

func (f *forgetful) restart(t *testing.T) {
	cfg := f.Config
	if saved := f.TakeHighWater(); saved != nil {
		cfg.HighWater = saved
	}
	cfg.Checker = chain.NewChecker(f.charter())
	var err error
	if f.Session, err = New(cfg); err != nil {
		t.Fatal(err)
	}
}

// One caller reads and swaps two keys, amid other writers, waivers and restarts of its client.
func TestNoSwapReplacesAnUnseenValueAcrossWaivers(t *testing.T) {
	refused := 0
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, _ := chartertest.New(4, 4, 1, 1)
			f, random := &forgetful{watcher: newWatcherOf(t, c), terms: c}, rand.New(rand.NewPCG(seed, 0))
			f.Watch = false
			seen := map[string]written{}
			read := func(key string) {
				if _, err := f.do(t, Op{Kind: replica.Get, Key: []byte(key)}); err != nil {
					t.Fatal(err)
				}
				seen[key] = f.newest(key)
			}
			swap := func(key string) error {
				f.replaced = seen[key]
				_, err := f.do(t, Op{Kind: replica.Put, Key: []byte(key), If: true, Expect: seen[key].revision})
				if f.replaced != seen[key] {
					t.Fatalf("the caller saw %v, and has replaced %v", seen[key], f.replaced)
				}
				return err
			}
			for range 100 {
				switch key, p := fmt.Sprint(random.IntN(2)), random.IntN(100); {
				case p < 40:
					f.write(key)
				case p < 65:
					read(key)
				case p < 75:
					f.log = f.log[:max(0, len(f.log)-random.IntN(4))]
					f.terms = chartertest.Amended(f.terms, f.terms.Waiver(0, f.terms.Seats(0)))
				case p < 80:
					f.learn(t)
				case p < 85:
					f.restart(t)
				default:
					err := swap(key)
					if errors.Is(err, ErrReadAgain) || errors.Is(err, errMayHaveReplaced) {
						refused++
						read(key)
						err = swap(key)
					}
					if err != nil {
						t.Fatal(err)
					}
				}
			}
		})
	}
	if refused == 0 {
		t.Error("no swap was ever refused")
	}
}

// The highest point may have gone on to another branch by then, so the receipt alone must do.
func TestRevisionOfAResultThatIsGivenUpMustBeReadAgain(t *testing.T) {
	f, key, get, swap := newForgetful(t), getK.Key, getK, swapK
	f.now += 2 * f.terms.Limits().Grace
	if f.pass(3 * reportEvery); f.Missed() != 1 {
		t.Fatal("the read is not given up")
	}
	for _, before := range []Op{{Kind: replica.Get, Key: key, Heads: true}, {Kind: replica.Get, Key: key, Unseen: true}, get} {
		if _, err := f.do(t, swap); !errors.Is(err, ErrReadAgain) {
			t.Fatalf("with no new read the swap ends with: %v", err)
		}
		if _, err := f.do(t, before); err != nil {
			t.Fatal(err)
		}
	}
	if r, err := f.do(t, swap); err != nil || r.Conflict {
		t.Fatalf("after a new read the swap ends with: %v", err)
	}
}

// newForgetful returns a session that has read the key "k" at revision 1.
func newForgetful(t *testing.T) *forgetful {
	c, _ := chartertest.New(4, 4, 1, 1)
	f := &forgetful{watcher: newWatcherOf(t, c), terms: c}
	f.write("k")
	f.want(t, getK, nil)
	return f
}

var getK, swapK = Op{Kind: replica.Get, Key: []byte("k")}, Op{Kind: replica.Put, Key: []byte("k"), If: true, Expect: 1}

func (f *forgetful) want(t *testing.T, op Op, want error) *Result {
	t.Helper()
	result, err := f.do(t, op)
	if !errors.Is(err, want) {
		t.Fatalf("%+v ends with: %v", op, err)
	}
	return result
}

func (f *forgetful) waive(t *testing.T) {
	f.terms = chartertest.Amended(f.terms, f.terms.Waiver(0, f.terms.Seats(0)))
	f.learn(t)
}

func TestReadFromBeforeAWaiverCountsForNothingAfterIt(t *testing.T) {
	f, get, swap := newForgetful(t), getK, swapK
	f.waive(t)
	get.Unseen = true
	swap.Basis = f.want(t, get, nil)
	f.waive(t)
	f.want(t, get, nil)
	f.Shown(swap.Basis)
	f.want(t, swap, ErrReadAgain)
	f.want(t, swapK, ErrReadAgain)
}

func TestRevisionsInABundleThatIsGivenUpMustBeReadAgain(t *testing.T) {
	f := newForgetful(t)
	f.Shelf = emptyShelf{}
	f.RecoverBundle(Label{Witness: f.terms.Seats(0)[2], Receipts: 1})
	if f.pass(3 * reportEvery); f.MissedEarlier() != 1 {
		t.Fatal("the bundle is not given up")
	}
	f.want(t, swapK, ErrReadAgain)
	f.want(t, getK, nil)
	f.want(t, swapK, nil)
}

func TestBundleThatIsGivenUpVoidsOnlyReadsFromBeforeIt(t *testing.T) {
	f := newForgetful(t)
	f.write("later")
	f.want(t, getK, nil)
	f.waive(t)
	getLater, swapLater := Op{Kind: replica.Get, Key: []byte("later")}, Op{Kind: replica.Put, Key: []byte("later"), If: true, Expect: 2}
	read, witness := f.want(t, getK, nil), f.server(f.terms.Seats(0)[2])
	f.Shelf = emptyShelf{}
	f.shelve(witness, []*heldReceipt{read.held})
	b := witness.bundles[0]
	b.state = bundleReading // so that it stays on the shelf
	f.write("newest")
	f.want(t, getLater, nil)
	f.want(t, Op{Kind: replica.Get, Key: []byte("newest")}, nil)
	f.giveUpBundle(witness, b, "")
	f.want(t, swapK, ErrReadAgain)
	f.want(t, swapLater, nil)
	f.want(t, Op{Kind: replica.Put, Key: []byte("newest"), If: true, Expect: 3}, nil)
}

// An emptyShelf has lost its files.
type emptyShelf struct{}

func (emptyShelf) Put(Label, []byte) error   { return nil }
func (emptyShelf) Get(Label) ([]byte, error) { return nil, nil }
func (emptyShelf) Delete(Label)              {}

// A proof leaves what is confirmed, and a waiver does not.
func TestAProofHidesNoLaterWaiver(t *testing.T) {
	f := newForgetful(t)
	f.write("other")
	f.want(t, getK, nil)
	w := &f.shards[0].water
	w.reached.excused, w.reusable = 1, reusable{from: 2, through: 2} // as a proof leaves it
	f.waive(t)
	f.want(t, swapK, ErrReadAgain)
}

// The liar may also have forked, and the key may have been created at the same revision on the other branch.
func TestCreateRevisionThatALiarShowedMustBeReadAgain(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	f, liar := &forgetful{watcher: newWatcherOf(t, c), terms: c, created: 1}, c.Seats(0)[0]
	f.write("k")
	f.write("k")
	f.want(t, getK, nil)
	f.disputes.Accuse(replicatest.Junk(f.signer(), 0, []byte("lie")))
	if f.pass(3 * reportEvery); !f.exposed(liar) || f.Missed() != 1 {
		t.Fatal("the liar is not exposed, or its result is not given up")
	}
	f.leader = 2
	if !f.want(t, Op{Kind: replica.Get, Key: getK.Key, Unseen: true}, nil).MustReadAgain(f.created) {
		t.Fatal("a comparison of the create revision is not refused")
	}
}

func TestReadingsAreBounded(t *testing.T) {
	var r readings
	const all = 2*maxReadings + 10
	for revision := range uint64(all) {
		r.note(reading{revision: revision}, 0)
	}
	if len(r.newer)+len(r.older) > 2*maxReadings || r.number(reading{revision: all - maxReadings}) == 0 {
		t.Errorf("%d readings are kept, or a recent one is not", len(r.newer)+len(r.older))
	}
}
