package comet_test

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	pb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	pbtypes "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A backdater rewrites the blocks that one councillor proposes. It gives its own vote for the block before an early time, and the block that time.
type backdater struct {
	t        *testing.T
	key      ed25519.PrivKey
	earliest func(height int64) time.Time
	held     [seats][]byte // a proposal, until its block follows
	heights  map[int64]bool
}

func (r *backdater) must(err error) {
	if err != nil {
		r.t.Error(err)
	}
}

func (r *backdater) open(message []byte) (head []byte, m *pb.Message) {
	in, m := wire.NewReader(message), new(pb.Message)
	if _, _, channel := in.Uint(), in.Uint(), in.Byte(); channel == consensus.DataChannel {
		r.must(m.Unmarshal(in.Rest()))
	}
	end := len(message) - len(in.Rest())
	return message[:end:end], m
}

func (r *backdater) rewrite(to charter.ID, message []byte) [][]byte {
	partHead, part := r.open(message)
	held := r.held[to]
	switch r.held[to] = nil; {
	case part.GetProposal() != nil:
		r.held[to] = message
		return nil
	case held == nil:
		return [][]byte{message}
	}
	head, proposal := r.open(held)
	if part.GetBlockPart() == nil || !r.backdate(&proposal.GetProposal().Proposal, &part.GetBlockPart().Part) {
		return [][]byte{held, message}
	}
	first, _ := proposal.Marshal()
	second, _ := part.Marshal()
	return [][]byte{append(head, first...), append(partHead, second...)}
}

func (r *backdater) backdate(proposal *pbtypes.Proposal, part *pbtypes.Part) (ok bool) {
	name := wire.Sum(wire.AppendUint(make([]byte, len(wire.Hash{})), uint64(0)))
	chain, self := base64.RawURLEncoding.EncodeToString(name[:]), r.key.PubKey().Address().String()
	var encoded pbtypes.Block
	r.must(encoded.Unmarshal(part.Bytes))
	block, err := types.BlockFromProto(&encoded)
	if err != nil || block.ProposerAddress.String() != self || block.Height != proposal.Height {
		return false
	}
	for i, vote := range block.LastCommit.Signatures {
		if vote.ValidatorAddress.String() != self || vote.BlockIDFlag != types.BlockIDFlagCommit {
			continue
		}
		old := block.LastCommit
		commit := &types.Commit{Height: old.Height, Round: old.Round, BlockID: old.BlockID, Signatures: old.Signatures}
		commit.Signatures[i].Timestamp = r.earliest(block.Height)
		commit.Signatures[i].Signature, _ = r.key.Sign(commit.VoteSignBytes(chain, int32(i)))
		block.Time, block.LastCommit, block.LastCommitHash = r.earliest(block.Height), commit, commit.Hash()
		parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
		only, _ := parts.GetPart(0).ToProto()
		*part, proposal.BlockID = *only, (&types.BlockID{Hash: block.Header.Hash(), PartSetHeader: parts.Header()}).ToProto()
		proposal.Signature, _ = r.key.Sign(types.ProposalSignBytes(chain, proposal))
		r.heights[block.Height] = true
		return true
	}
	return false
}

// A `recover` lapses by the log's time, and each term's begins in 1970.
func TestOneCouncillorCannotChooseTheTimeOfABlock(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	rogue := &backdater{t: t, key: ed25519.PrivKey(key(0).Standard()), heights: map[int64]bool{}}
	rogue.earliest = func(height int64) time.Time { return b.times[uint64(height-1)].Add(time.Nanosecond) }
	b.rewrite[0] = rogue.rewrite
	all := b.startAll(seats)
	for _, p := range all {
		p.Want(true)
	}
	b.await("three backdated blocks", func() bool { return len(rogue.heights) >= 3 })
	b.awaitIndex(0, b.count()+2, all[1:]...)
	b.locked(func() {
		for height := range rogue.heights {
			if at := b.times[uint64(height)]; at.Equal(rogue.earliest(height)) {
				t.Errorf("block %d has the rogue's time, %v", height, at)
			}
		}
	})
}
