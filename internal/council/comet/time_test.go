package comet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/charter"
)

// backdate gives the forger's own vote for the block before an early time, and the block that time.
func (r *forger) backdate(block *types.Block, at time.Time) (encoded []byte) {
	old := block.LastCommit
	own := slices.IndexFunc(old.Signatures, func(vote types.CommitSig) bool {
		return vote.ValidatorAddress.String() == block.ProposerAddress.String() && vote.BlockIDFlag == types.BlockIDFlagCommit
	})
	if own < 0 {
		return nil
	}
	commit := &types.Commit{Height: old.Height, Round: old.Round, BlockID: old.BlockID, Signatures: old.Signatures}
	commit.Signatures[own].Timestamp = at
	commit.Signatures[own].Signature, _ = r.key.Sign(commit.VoteSignBytes(r.chain(), int32(own)))
	block.Time, block.LastCommit, block.LastCommitHash = at, commit, commit.Hash()
	return encode(block)
}

// A `recover` lapses by the log's time, and each term's begins in 1970.
func TestOneCouncillorCannotChooseTheTimeOfABlock(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	rogue := b.forger()
	earliest := func(height uint64) time.Time { return b.times[height-1].Add(time.Nanosecond) }
	rogue.edit = func(_ charter.ID, block *types.Block) []byte {
		return rogue.backdate(block, earliest(uint64(block.Height)))
	}
	all := b.startAll(seats)
	for _, p := range all {
		p.Want(true)
	}
	b.await("three backdated blocks", func() bool { return len(rogue.forged) >= 3 })
	b.awaitIndex(0, b.count()+2, all[1:]...)
	b.locked(func() {
		for place := range rogue.forged {
			height := place[1]
			if at := b.times[height]; at.Equal(earliest(height)) {
				t.Errorf("block %d has the rogue's time, %v", height, at)
			}
		}
	})
}
