package comet

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/consensus"
	pb "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// The library and LevelDB both take a damaged record for one that a crash has torn, and drop it. So each of the two is held against the other:
// the signer's row says how much of the write-ahead log was synced, and that log has every vote that has left this councillor.

// giveUpIfDamaged gives up the signer's height, and the write-ahead log, if a vote or a lock may be forgotten. A crash alone never causes that.
// It is given the height of the last block that is stored.
func (s *signer) giveUpIfDamaged(height int64) (isDamaged bool, err error) {
	found, err := surveyWAL(s.wal, s.key.PubKey().Address())
	if err != nil {
		return false, err
	}
	lacksRecords := found.whole < s.last.Logged || found.isBroken
	lacksBlocks := found.ended > height || s.last.Height > height+1
	lacksVote := found.own.compare(s.last) > 0
	if !lacksRecords && !lacksBlocks && !lacksVote {
		return false, nil
	}
	s.last.Height = max(s.last.Height, found.own.Height)
	if err := s.giveUpHeight(); err != nil {
		return true, err
	}
	return true, os.RemoveAll(filepath.Dir(s.wal))
}

// A survey is what a write-ahead log shows.
type survey struct {
	whole    int64  // bytes, up to the first in each file that do not decode
	isBroken bool   // there are such in a file that is no longer written
	ended    int64  // the last height that is marked
	own      signed // the last step of this councillor's
}

func surveyWAL(head string, self []byte) (found survey, err error) {
	files, err := walFiles(head)
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			return found, err
		}
		whole := eachRecord(content, func(record consensus.WALMessage) { found.take(record, self) })
		found.whole, found.isBroken = found.whole+int64(whole), found.isBroken || whole < len(content) && file != head
	}
	return found, err
}

func (found *survey) take(record consensus.WALMessage, self []byte) {
	if end, ok := record.(consensus.EndHeightMessage); ok {
		found.ended = max(found.ended, end.Height)
	}
	// What others send is logged unchecked, and may bear this councillor's name.
	if encoded, err := consensus.WALToProto(record); err == nil && encoded.GetMsgInfo() != nil && encoded.GetMsgInfo().PeerID == "" {
		if step := stepOf(&encoded.GetMsgInfo().Msg, self); step.compare(found.own) > 0 {
			found.own = step
		}
	}
}

func stepOf(m *pb.Message, self []byte) signed {
	if p := m.GetProposal(); p != nil {
		return signed{Height: p.Proposal.Height, Round: p.Proposal.Round}
	}
	if v := m.GetVote().GetVote(); v != nil && bytes.Equal(v.ValidatorAddress, self) {
		return signed{Height: v.Height, Round: v.Round, Step: int32(v.Type)}
	}
	return signed{}
}

// walFiles returns the file that is written, and those that the library has renamed it to.
func walFiles(head string) (files []string, err error) {
	entries, err := os.ReadDir(filepath.Dir(head))
	for _, entry := range entries {
		if isOlder, _ := filepath.Match(filepath.Base(head)+".[0-9]*", entry.Name()); isOlder || entry.Name() == filepath.Base(head) {
			files = append(files, filepath.Join(filepath.Dir(head), entry.Name()))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return files, err
}

// sizeOfWAL leaves out a file that the library renames meanwhile.
func sizeOfWAL(head string) (size int64, err error) {
	files, err := walFiles(head)
	for _, file := range files {
		if info, err := os.Stat(file); err == nil {
			size += info.Size()
		}
	}
	return size, err
}
