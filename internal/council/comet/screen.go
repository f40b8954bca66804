package comet

import (
	"errors"
	"io"
	"math/bits"
	"sync"

	"github.com/cometbft/cometbft/consensus"
	pb "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// A screen keeps from the library the part that would complete a block which is not valid, or is not in its one true encoding.
//
// Attack: a block's hash does not cover all of its bytes, so a proposer can give some councillors a twin of the block for which
// the others vote. The library takes their votes to be for the twin, and panics.
// Defence: no two blocks that pass have one hash. The library waits in vain for any other, and then fetches the one that has the votes.
type screen struct {
	mu     sync.Mutex
	height int64
	blocks map[blockName]*screened // all of that height, since the library may hold parts of any
}

// A blockName is the header of a block's parts.
type blockName struct {
	root  wire.Hash
	parts int64
}

type screened struct {
	parts  *types.PartSet // nil once it is whole
	passes bool
}

const maxParts = maxBlock/int64(types.BlockPartSizeBytes) + 1

// admit takes a part of a block, and reports whether the library may have it.
func (s *screen) admit(core *consensus.State, height int64, encoded *pb.Part) bool {
	part, err := types.PartFromProto(encoded)
	if err != nil || part.Proof.Total > maxParts {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	round := core.GetRoundState()
	if height != round.Height { // nobody is sent the parts of a height before it has said that it is there
		return false
	}
	if height != s.height {
		s.height, s.blocks = height, map[blockName]*screened{}
	}
	b := s.blockOf(part, round.ProposalBlockParts)
	if b.parts == nil {
		return b.passes
	}
	if _, err := b.parts.AddPart(part); err != nil || !b.parts.IsComplete() {
		return err == nil
	}
	b.parts, b.passes = nil, checkBlock(core.GetState(), b.parts) == nil
	return b.passes
}

// blockOf is given the parts that the library holds. After a restart it has those from its log.
func (s *screen) blockOf(part *types.Part, held *types.PartSet) *screened {
	name := blockName{rootOf(part), part.Proof.Total}
	if b := s.blocks[name]; b != nil {
		return b
	}
	header := types.PartSetHeader{Total: uint32(name.parts), Hash: name.root[:]}
	b := &screened{parts: types.NewPartSetFromHeader(header)}
	for i := 0; held.HasHeader(header) && i < int(name.parts); i++ {
		if part := held.GetPart(i); part != nil {
			_, _ = b.parts.AddPart(part) // the library has checked it
		}
	}
	s.blocks[name] = b
	return b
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
func checkBlock(state sm.State, parts *types.PartSet) error {
	content, err := io.ReadAll(parts.GetReader())
	var decoded pb.Block
	if err := errors.Join(err, decoded.Unmarshal(content)); err != nil {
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
	if err == nil && !canonical.HasHeader(parts.Header()) {
		return errors.New("a block in another encoding than its own")
	}
	return err
}
