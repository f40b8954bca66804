package comet_test

import (
	"encoding/base64"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	pb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	pbtypes "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// A forger rewrites the blocks that the councillor in seat 0 proposes, in any term.
type forger struct {
	t    *testing.T
	key  ed25519.PrivKey
	edit func(to charter.ID, block *types.Block) (encoded []byte) // nil leaves it
	held [seats][]byte                                            // a proposal, until its block follows
	term uint64
	// forged has the terms and heights at which it has.
	forged map[[2]uint64]bool
}

func (b *bench) forger() *forger {
	r := &forger{t: b.t, key: ed25519.PrivKey(key(0).Standard()), forged: map[[2]uint64]bool{}}
	b.rewrite[0] = r.rewrite
	return r
}

func (r *forger) chain() string {
	name := wire.Sum(wire.AppendUint(make([]byte, len(wire.Hash{})), r.term))
	return base64.RawURLEncoding.EncodeToString(name[:])
}

func encode(block *types.Block) []byte {
	message, _ := block.ToProto()
	encoded, _ := message.Marshal()
	return encoded
}

func (r *forger) must(err error) {
	if err != nil {
		r.t.Error(err)
	}
}

func (r *forger) open(message []byte) (head []byte, m *pb.Message) {
	in, m := wire.NewReader(message), new(pb.Message)
	r.term = in.Uint()
	if _, channel := in.Uint(), in.Byte(); channel == consensus.DataChannel {
		r.must(m.Unmarshal(in.Rest()))
	}
	end := len(message) - len(in.Rest())
	return message[:end:end], m
}

func (r *forger) rewrite(to charter.ID, message []byte) [][]byte {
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
	if part.GetBlockPart() == nil || !r.forge(to, &proposal.GetProposal().Proposal, &part.GetBlockPart().Part) {
		return [][]byte{held, message}
	}
	first, _ := proposal.Marshal()
	second, _ := part.Marshal()
	return [][]byte{append(head, first...), append(partHead, second...)}
}

func (r *forger) forge(to charter.ID, proposal *pbtypes.Proposal, part *pbtypes.Part) (ok bool) {
	var decoded pbtypes.Block
	r.must(decoded.Unmarshal(part.Bytes))
	block, err := types.BlockFromProto(&decoded)
	if err != nil || block.ProposerAddress.String() != r.key.PubKey().Address().String() || block.Height != proposal.Height {
		return false
	}
	encoded := r.edit(to, block)
	if encoded == nil {
		return false
	}
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	only, _ := parts.GetPart(0).ToProto()
	*part, proposal.BlockID = *only, (&types.BlockID{Hash: block.Header.Hash(), PartSetHeader: parts.Header()}).ToProto()
	proposal.Signature, _ = r.key.Sign(types.ProposalSignBytes(r.chain(), proposal))
	r.forged[[2]uint64{r.term, uint64(block.Height)}] = true
	return true
}
