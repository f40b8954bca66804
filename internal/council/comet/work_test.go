package comet_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	pb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	pbtypes "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

func TestABlockOfManyTransactionsIsNeverDecided(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	rogue := b.forger()
	rogue.edit = func(_ charter.ID, block *types.Block) []byte {
		block.Data = types.Data{Txs: slices.Repeat(types.Txs{{}}, 2000)}
		block.DataHash = block.Data.Hash()
		return encode(block)
	}
	for _, p := range b.startAll(seats) {
		p.Want(true)
	}
	b.await("four such blocks, and decisions after them", func() bool { return len(rogue.forged) >= 4 })
	b.locked(func() {
		for place, value := range b.decided {
			if len(value) == 0 {
				t.Errorf("the rogue's block was decided at %v", place)
			}
		}
	})
}

// loggedOf gives a lone councillor some messages from another, and returns how often its write-ahead log then has a mark.
// The library logs all that it is given, before it checks it on its one goroutine.
func loggedOf(t *testing.T, channel byte, mark []byte, messages ...p2p.Wrapper) int {
	b, isUp := newBench(t), false
	b.rewrite[0] = func(charter.ID, []byte) [][]byte { isUp = true; return nil }
	p, number := b.start(0, b.term(0)), uint64(0)
	b.await("the councillor's first message", func() bool { return isUp })
	say := func(from charter.ID, kind byte, m p2p.Wrapper) {
		body, _ := m.Wrap().(*pb.Message).Marshal()
		number++
		p.Receive(from, append(append(wire.AppendUint(wire.AppendUint(nil, uint64(0)), number), kind), body...))
	}
	const hello = 0
	say(1, hello, new(pb.Vote))
	for _, m := range messages {
		say(1, channel, m)
	}
	last := bytes.Repeat([]byte("last"), 16) // another's vote, which the library reads after all those
	say(2, hello, new(pb.Vote))
	say(2, consensus.VoteChannel, unsignedVote(last))
	var logged []byte
	b.await("the last vote in the log", func() bool {
		logged, _ = os.ReadFile(filepath.Join(b.folder(0), "0", "wal", "wal"))
		return bytes.Contains(logged, last)
	})
	return bytes.Count(logged, mark)
}

func unsignedVote(signature []byte) *pb.Vote {
	return &pb.Vote{Vote: &pbtypes.Vote{Type: pbtypes.PrevoteType, Height: 1, Timestamp: time.Unix(2, 0), ValidatorAddress: make([]byte, 20), Signature: signature}}
}

func TestThePartsOfABlockThatNobodyHasProposedCostNothing(t *testing.T) {
	t.Parallel()
	mark := []byte("nobody has proposed this")
	part, _ := types.NewPartSetFromData(append(mark, make([]byte, types.BlockPartSizeBytes)...), types.BlockPartSizeBytes).GetPart(0).ToProto()
	if n := loggedOf(t, consensus.DataChannel, mark, &pb.BlockPart{Height: 1, Part: *part}); n > 0 {
		t.Error("the library was given the part")
	}
}

func TestOneCouncillorHasFewVotesCheckedInARound(t *testing.T) {
	t.Parallel()
	mark := bytes.Repeat([]byte("junk"), 16)
	if n := loggedOf(t, consensus.VoteChannel, mark, slices.Repeat([]p2p.Wrapper{unsignedVote(mark)}, 900)...); n == 0 || n > 10*seats {
		t.Errorf("the library was given %d votes of 900", n)
	}
}
