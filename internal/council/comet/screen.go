package comet

import (
	"errors"
	"io"
	"math/bits"
	"sync"

	"github.com/cometbft/cometbft/consensus"
	rounds "github.com/cometbft/cometbft/consensus/types"
	pb "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// A screen keeps from the library the part that would complete a block which is not valid, or is not in its one true encoding.
//
// Attack: a block's hash does not cover all of its bytes, so a proposer can give some councillors a twin of the block for which
// the others vote. The library takes their votes to be for the twin, and panics.
// Defence: no two blocks that pass have one hash. The library waits in vain for any other, and then fetches the one that has the votes.
//
// Attack: as an honest round begins, a councillor sends a block that is slow to check, so that the true one comes too late.
// Defence: parts are taken only for a block that the round's proposer or a quorum has named. Each block has a lock of its own,
// and its check takes time in proportion to its bytes (isLean).
type screen struct {
	chain string // its name, which proposals sign

	mu       sync.Mutex
	height   int64
	blocks   map[blockName]*screened // all of that height, since the library may hold parts of any
	proposed map[int32]blockName     // by round
}

// A blockName is the header of a block's parts.
type blockName struct {
	root  wire.Hash
	parts int64
}

type screened struct {
	mu      sync.Mutex
	parts   *types.PartSet // nil once it has been checked
	content []byte         // from when it is whole until then
	passes  bool
}

const maxParts = maxBlock/int64(types.BlockPartSizeBytes) + 1

// hearProposal notes the block that a round's proposer has named. Its parts may come before the library has read the proposal.
func (s *screen) hearProposal(round *rounds.RoundState, encoded *pb.Proposal) {
	p, err := types.ProposalFromProto(encoded)
	if err != nil || p.Height != round.Height || p.Round != round.Round {
		return
	}
	if !round.Validators.GetProposer().PubKey.VerifySignature(types.ProposalSignBytes(s.chain, encoded), p.Signature) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.reach(round.Height) {
		return
	}
	if _, isKnown := s.proposed[p.Round]; !isKnown {
		header := p.BlockID.PartSetHeader
		s.proposed[p.Round] = blockName{wire.Hash(header.Hash), int64(header.Total)}
	}
}

// reach moves the screen on to a height. It reports false if that has ended.
func (s *screen) reach(height int64) bool {
	if height > s.height {
		s.height, s.blocks, s.proposed = height, map[blockName]*screened{}, map[int32]blockName{}
	}
	return height == s.height
}

// admit takes a part of a block, and reports whether the library may have it.
func (s *screen) admit(core *consensus.State, height int64, encoded *pb.Part) bool {
	part, err := types.PartFromProto(encoded)
	round := core.GetRoundState()
	if err != nil || part.Proof.Total > maxParts || height != round.Height { // nobody is sent the parts of a height before it has said that it is there
		return false
	}
	b := s.blockOf(part, round)
	if b == nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.parts == nil {
		return b.passes
	}
	if _, err := b.parts.AddPart(part); err != nil || !b.parts.IsComplete() {
		return err == nil
	}
	if b.content == nil {
		b.content, _ = io.ReadAll(b.parts.GetReader()) // which is in memory
	}
	if !isLean(b.content, round.Validators.Size()) && !hasQuorum(round, b.parts.Header()) {
		return false
	}
	b.passes = checkBlock(core.GetState(), b.content, b.parts.Header()) == nil
	b.parts, b.content = nil, nil
	return b.passes
}

// blockOf returns nil unless the round's proposal names the part's block, or the library waits for that.
// A new one is given the parts that the library holds. After a restart it has those from its log.
func (s *screen) blockOf(part *types.Part, round *rounds.RoundState) *screened {
	name := blockName{rootOf(part), part.Proof.Total}
	header, held := types.PartSetHeader{Total: uint32(name.parts), Hash: name.root[:]}, round.ProposalBlockParts
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.reach(round.Height) || s.proposed[round.Round] != name && !held.HasHeader(header) {
		return nil
	}
	if b := s.blocks[name]; b != nil {
		return b
	}
	b := &screened{parts: types.NewPartSetFromHeader(header)}
	for i := 0; held.HasHeader(header) && i < int(name.parts); i++ {
		if part := held.GetPart(i); part != nil {
			_, _ = b.parts.AddPart(part) // the library has checked it
		}
	}
	s.blocks[name] = b
	return b
}

// isLean reports whether a block's encoding has, beside its first transaction, no more than a header and a commit may take.
// It decodes nothing else. Two million empty transactions fit in a block, and would take a second and 800 MB.
func isLean(content []byte, councillors int) bool {
	const framing, vote = 1024, 128 // a header is under 630 bytes, and a vote with our signatures under 114
	_, rest := firstField(content)  // after the header
	data, _ := firstField(rest)
	transaction, _ := firstField(data)
	return len(content)-len(transaction) <= framing+vote*councillors
}

// firstField splits a protocol buffer's first field from the rest. Both are nil unless that field is a string or a message.
func firstField(b []byte) (field, rest []byte) {
	_, kind, tag := protowire.ConsumeTag(b)
	if tag < 0 || kind != protowire.BytesType {
		return nil, nil
	}
	field, size := protowire.ConsumeBytes(b[tag:])
	if size < 0 {
		return nil, nil
	}
	return field, b[tag+size:]
}

// hasQuorum reports whether over two thirds have voted for a block. The previous release votes for blocks that are not lean.
// During an upgrade its councillors may be locked on one, and then nothing else can be decided.
func hasQuorum(round *rounds.RoundState, header types.PartSetHeader) bool {
	for r := range max(round.Round, round.CommitRound) + 1 {
		for _, votes := range []*types.VoteSet{round.Votes.Prevotes(r), round.Votes.Precommits(r)} {
			if id, ok := votes.TwoThirdsMajority(); ok && id.PartSetHeader.Equals(header) {
				return true
			}
		}
	}
	return false
}

// rootOf returns the root to which a part's proof leads. The library's tree is hashed like ours, and has a power of two on the left of each node.
func rootOf(part *types.Part) wire.Hash {
	var path merkle.Path
	for index, total := part.Proof.Index, part.Proof.Total; total > 1; {
		left := int64(1) << (bits.Len64(uint64(total-1)) - 1)
		if path.Lefts <<= 1; index < left {
			total = left
		} else {
			path.Lefts, index, total = path.Lefts|1, index-left, total-left
		}
	}
	for _, aunt := range part.Proof.Aunts {
		path.Siblings = append(path.Siblings, wire.Hash(aunt))
	}
	return path.Root(wire.Hash(part.Proof.LeafHash))
}

// checkBlock returns an error unless all the bytes of a block follow from its hash.
// That leaves out which round and block its last commit is for. The commit's signatures fix those, but the first block has none.
func checkBlock(state sm.State, content []byte, header types.PartSetHeader) error {
	var decoded pb.Block
	if err := decoded.Unmarshal(content); err != nil {
		return err
	}
	block, err := types.BlockFromProto(&decoded)
	if err != nil {
		return err
	}
	if err := state.ValidateBlock(block); err != nil {
		return err
	}
	if block.Height == state.InitialHeight {
		block.LastCommit = new(types.Commit)
	}
	canonical, err := block.MakePartSet(types.BlockPartSizeBytes)
	if err == nil && !canonical.HasHeader(header) {
		return errors.New("a block in another encoding than its own")
	}
	return err
}
