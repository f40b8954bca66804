package comet_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	wal "github.com/cometbft/cometbft/proto/tendermint/consensus"
	pb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"quayside.example/ledgerwatch/charter"
)

// C2060. Seat 1 is given a block with the hash of the one that the others get. Nobody may panic, which fails the bench.
func TestATwinOfABlockStopsNobody(t *testing.T) {
	anotherRound := func(block *types.Block) []byte {
		block.LastCommit.Round++
		return encode(block)
	}
	for name, twin := range map[string]func(*types.Block) []byte{
		"with an unknown field":          func(block *types.Block) []byte { return append(encode(block), 0x78, 0) },
		"with a commit of another round": anotherRound,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBench(t)
			rogue := b.forger()
			rogue.edit = func(to charter.ID, block *types.Block) []byte {
				if to != 1 {
					return nil
				}
				return twin(block)
			}
			all := b.startAll(seats)
			for _, p := range all {
				p.Want(true)
			}
			b.await("eight twins", func() bool { return len(rogue.forged) >= 8 || t.Failed() })
			if all[0].stop(); !t.Failed() {
				b.awaitIndex(0, b.count()+2, all[1:]...)
			}
		})
	}
}

// C2060. The log holds what an earlier program let in: an invalid block, and the others' votes for its hash.
func TestACouncillorWhoseLogCannotBeReplayedStartsAndVotesAgain(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	block, chain := types.MakeBlock(1, nil, new(types.Commit), nil), new(forger).chain()
	var validators []*types.Validator
	for seat := range seats {
		validators = append(validators, types.NewValidator(ed25519.PrivKey(key(seat).Standard()).PubKey(), 1))
	}
	set := types.NewValidatorSet(validators)
	block.Version.Block, block.ValidatorsHash, block.ProposerAddress = version.BlockProtocol, set.Hash(), validators[0].Address
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	var records []consensus.Message
	for seat := 1; seat < seats; seat++ {
		index, _ := set.GetByAddress(validators[seat].Address)
		vote := &types.Vote{
			Type: pb.PrecommitType, Height: 1, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()},
			ValidatorAddress: validators[seat].Address, ValidatorIndex: index,
		}
		vote.Signature, _ = ed25519.PrivKey(key(seat).Standard()).Sign(types.VoteSignBytes(chain, vote.ToProto()))
		records = append(records, &consensus.VoteMessage{Vote: vote})
	}
	writeWAL(t, filepath.Join(b.folder(0), "0", "wal", "wal"), append(records, &consensus.BlockPartMessage{Height: 1, Part: parts.GetPart(0)}))

	all := b.startAll(seats)
	b.await("the others' decision", func() bool { return all[0].last.Index >= 1 || t.Failed() })
	all[3].stop()
	all[0].Want(true)
	b.await("one that needs that councillor", func() bool { return all[0].last.Index >= 2 || t.Failed() })
}

func writeWAL(t *testing.T, file string, messages []consensus.Message) {
	var content bytes.Buffer
	records := []consensus.WALMessage{consensus.EndHeightMessage{}}
	for _, m := range messages {
		inner, _ := consensus.MsgToProto(m)
		record, err := consensus.WALFromProto(&wal.WALMessage{Sum: &wal.WALMessage_MsgInfo{MsgInfo: &wal.MsgInfo{Msg: *inner.(p2p.Wrapper).Wrap().(*wal.Message)}}})
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, record)
	}
	err := os.MkdirAll(filepath.Dir(file), 0o700)
	for _, record := range records {
		err = errors.Join(err, consensus.NewWALEncoder(&content).Encode(&consensus.TimedWALMessage{Msg: record}))
	}
	if err := errors.Join(err, os.WriteFile(file, content.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
}
