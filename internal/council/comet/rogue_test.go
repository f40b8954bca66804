package comet_test

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	pb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	pbtypes "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/wire"
)

// A vandal is the councillor in seat 0. Before each message of its library's it sends some that are changed, and signs those anew.
type vandal struct {
	*forger
	random *rand.Rand
	change func(*vandal, *pb.Message)
	sent   [seats]uint64
	lies   int
}

func (b *bench) vandal(change func(*vandal, *pb.Message)) *vandal {
	v := &vandal{forger: b.forger(), random: b.random, change: change}
	b.rewrite[0] = v.rewrite
	return v
}

func (v *vandal) rewrite(to charter.ID, message []byte) (messages [][]byte) {
	in := wire.NewReader(message)
	term, _, kind := in.Uint(), in.Uint(), in.Byte()
	send := func(kind byte, body []byte) {
		v.sent[to]++
		messages = append(messages, append(append(wire.AppendUint(wire.AppendUint(nil, term), v.sent[to]), kind), body...))
	}
	body := in.Rest()
	if v.term = term; kind >= consensus.StateChannel {
		if lie := v.lie(body); lie != nil && !slices.Equal(lie, body) {
			v.lies++
			send(oneOf(v.random, kind, kind, kind, consensus.StateChannel+byte(v.random.IntN(5))), lie)
		}
	}
	send(kind, body)
	return messages
}

// lie returns nil if what it has made cannot be encoded.
func (v *vandal) lie(body []byte) []byte {
	defer func() { _ = recover() }() // as the library's encoders do then
	m := new(pb.Message)
	v.must(m.Unmarshal(body))
	v.change(v, m)
	if vote := m.GetVote().GetVote(); vote != nil {
		vote.Signature, _ = v.key.Sign(types.VoteSignBytes(v.chain(), vote))
	} else if p := m.GetProposal(); p != nil {
		p.Proposal.Signature, _ = v.key.Sign(types.ProposalSignBytes(v.chain(), &p.Proposal))
	}
	lie, _ := m.Marshal()
	return lie
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// fieldsOf lists all that can be changed within a value.
func fieldsOf(v reflect.Value) (fields []reflect.Value) {
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[time.Time]():
	case kind == reflect.Interface:
		return fieldsOf(v.Elem().Elem())
	case kind == reflect.Pointer && !v.IsNil():
		fields = fieldsOf(v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fields = append(fields, fieldsOf(v.Field(i))...)
		}
	}
	return append(fields, v)
}

func (v *vandal) spoil(value any) {
	r, f := v.random, oneOf(v.random, fieldsOf(reflect.ValueOf(value).Elem())...)
	switch {
	case f.CanInt():
		f.SetInt(oneOf(r, 0, 1, -1, f.Int()-1, f.Int()+1, f.Int()+2, 64, 65, 1600, 10000, math.MaxInt32, math.MinInt32, math.MaxInt64))
	case f.CanUint():
		f.SetUint(oneOf(r, 0, 1, f.Uint()+1, 65, 1600, math.MaxInt32, math.MaxUint64))
	case f.Kind() == reflect.Bool:
		f.SetBool(!f.Bool())
	case f.Type() == reflect.TypeFor[time.Time]():
		f.Set(reflect.ValueOf(oneOf(r, time.Time{}, time.Unix(0, 0), time.Now().Add(time.Hour), time.Date(9999, 12, 31, 23, 59, 59, 999999999, time.UTC))))
	case f.Kind() == reflect.Slice:
		size := oneOf(r, 0, f.Len()/2, f.Len(), f.Len(), f.Len()+1, 32, 2000)
		f.Set(reflect.MakeSlice(f.Type(), size, size))
		for i := 0; i < size && f.Index(i).CanUint(); i++ {
			f.Index(i).SetUint(r.Uint64())
		}
	default:
		f.SetZero()
	}
}

func changeAnyField(v *vandal, m *pb.Message) {
	for range oneOf(v.random, 0, 1, 1, 2) {
		v.spoil(m)
	}
}

// voteTwice gives each councillor first a vote for no block, or for one that nobody has.
func voteTwice(v *vandal, m *pb.Message) {
	if vote := m.GetVote().GetVote(); vote != nil && slices.Equal(vote.ValidatorAddress, v.key.PubKey().Address()) {
		hash := wire.Sum([]byte{byte(v.random.Uint32())})
		vote.BlockID = oneOf(v.random, pbtypes.BlockID{}, pbtypes.BlockID{Hash: hash[:], PartSetHeader: pbtypes.PartSetHeader{Total: 1, Hash: hash[:]}})
	}
}

// changeBlocks has the councillor in seat 0 propose blocks with any field changed, and half of them with their hashes made to fit.
func changeBlocks(b *bench) (lies func() int) {
	v := &vandal{forger: b.forger(), random: b.random}
	v.edit = func(_ charter.ID, block *types.Block) (encoded []byte) {
		defer func() { _ = recover() }() // the library cannot encode it
		message, _ := block.ToProto()
		v.spoil(message)
		if commit, err := types.CommitFromProto(message.LastCommit); err == nil && v.random.IntN(2) == 0 {
			data, _ := types.DataFromProto(&message.Data)
			message.Header.LastCommitHash, message.Header.DataHash = commit.Hash(), data.Hash()
		}
		if header, err := types.HeaderFromProto(&message.Header); err == nil {
			block.Header = header
		}
		encoded, _ = message.Marshal()
		v.lies++
		return encoded
	}
	return func() int { return v.lies }
}

// A failure is where a councillor warns that it has given up a height. A rogue that can cause that can stop the council.
type failure struct{ *testing.T }

func (f failure) Write(warning []byte) (int, error) {
	f.Errorf("%s", warning)
	return len(warning), nil
}

// playRogues has each rogue lie for so many heights, while the others are restarted: one at a time, and then all at once.
func playRogues(t *testing.T, heights uint64) {
	messages := func(change func(*vandal, *pb.Message)) func(*bench) func() int {
		return func(b *bench) func() int {
			v := b.vandal(change)
			return func() int { return v.lies }
		}
	}
	for name, turnRogue := range map[string]func(*bench) (lies func() int){
		"any field of a message": messages(changeAnyField), "two votes": messages(voteTwice), "any field of a block": changeBlocks,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBench(t)
			b.logger = slog.New(slog.NewTextHandler(failure{t}, &slog.HandlerOptions{Level: slog.LevelWarn}))
			lies := turnRogue(b)
			all := b.startAll(seats)
			for _, restarted := range [][]int{{1}, {2}, {1, 2, 3}, {}} {
				for _, p := range all {
					p.Want(true)
				}
				b.awaitIndex(0, b.count()+heights/4, all[1:]...)
				for _, seat := range restarted {
					all[seat].stop()
				}
				for _, seat := range restarted {
					all[seat] = b.start(seat, b.term(0))
				}
			}
			b.await("a lie", func() bool { return lies() > 0 })
			all[0].stop() // so that each of the others must vote
			b.awaitIndex(0, b.count()+2, all[1:]...)
		})
	}
}

func TestARogueCouncillorStopsNobody(t *testing.T) { playRogues(t, 8) }

func TestLongARogueCouncillorStopsNobody(t *testing.T) {
	labtest.Long(t)
	playRogues(t, 100)
}
