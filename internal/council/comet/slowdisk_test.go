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
	if err := s.SignVote("chain", &pb.Vote{Type: pb.PrevoteType, Height: 1}); err != nil {
		t.Fatal(err)
	}
	if wait := s.proposalWait(); wait < 5*sync {
		t.Errorf("with syncs of %v, a proposer has %v", sync, wait)
	}
}
