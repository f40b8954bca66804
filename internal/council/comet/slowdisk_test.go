package comet

import (
	"path/filepath"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/crypto/ed25519"
	pb "github.com/cometbft/cometbft/proto/tendermint/types"
)

type slowDB struct {
	dbm.DB
	takes time.Duration
}

func (d slowDB) SetSync(key, value []byte) error {
	time.Sleep(d.takes)
	return d.DB.SetSync(key, value)
}

func TestAProposerIsWaitedForAsLongAsItsSyncsTake(t *testing.T) {
	t.Parallel()
	const sync = 200 * time.Millisecond
	s := &signer{key: ed25519.GenPrivKey(), db: slowDB{dbm.NewMemDB(), sync}, wal: filepath.Join(t.TempDir(), "wal")}
	vote := func(kind pb.SignedMsgType) (wait time.Duration) {
		if err := s.SignVote("chain", &pb.Vote{Type: kind, Height: 1}); err != nil {
			t.Fatal(err)
		}
		return s.proposalWait(s.recordedAt, 0)
	}
	if wait := vote(pb.PrevoteType); wait != proposeWait {
		t.Errorf("after one slow sync, a proposer has %v", wait)
	}
	if wait := vote(pb.PrecommitType); wait < 5*sync {
		t.Errorf("with syncs of %v, a proposer has %v", sync, wait)
	}
	if wait := s.proposalWait(s.recordedAt.Add(time.Minute), 0); wait != proposeWait {
		t.Errorf("a minute after slow syncs, a proposer has %v", wait)
	}
	if wait := s.proposalWait(s.recordedAt.Add(time.Minute), sync); wait < 5*sync {
		t.Errorf("after a minute with no vote, and with other syncs of %v, a proposer has %v", sync, wait)
	}
}
