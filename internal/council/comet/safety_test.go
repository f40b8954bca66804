package comet

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	pb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestARestartedSignerRepeatsItselfOrRefuses(t *testing.T) {
	key, db := ed25519.GenPrivKey(), dbm.NewMemDB()
	sign := func(round int32, kind pb.SignedMsgType, block byte) []byte {
		s := &signer{key: key, db: db}
		if err := s.load(); err != nil {
			t.Fatal(err)
		}
		hash := bytes.Repeat([]byte{block}, 32)
		v := &pb.Vote{Height: 5, Round: round, Type: kind, Timestamp: time.Now(), BlockID: pb.BlockID{Hash: hash, PartSetHeader: pb.PartSetHeader{Total: 1, Hash: hash}}}
		s.SignVote("chain", v)
		return v.Signature
	}
	first := sign(1, pb.PrecommitType, 'a')
	if first == nil || !bytes.Equal(sign(1, pb.PrecommitType, 'a'), first) {
		t.Error("the same vote was not signed the same way")
	}
	if sign(1, pb.PrecommitType, 'b') != nil || sign(1, pb.PrevoteType, 'a') != nil || sign(0, pb.PrecommitType, 'a') != nil {
		t.Error("a conflicting or earlier vote was signed")
	}
	if sign(2, pb.PrevoteType, 'b') == nil {
		t.Error("a later vote was refused")
	}
	forgetful := &signer{key: key, db: db}
	if err := errors.Join(forgetful.load(), forgetful.giveUpHeight()); err != nil || sign(3, pb.PrevoteType, 'a') != nil {
		t.Errorf("a vote was signed at a height that was given up (%v)", err)
	}
}

// Whatever a crash has left, what is written after the next start must be replayed after the one after.
func TestTheWALReplaysTheOpenHeight(t *testing.T) {
	for name, c := range map[string]struct {
		height int64
		crash  func(file string)
	}{
		"no mark of the last height": {height: 7, crash: func(string) {}},
		"just after a rotation":      {crash: func(file string) { os.Rename(file, file+".000") }},
		"a torn record": {crash: func(file string) {
			content, _ := os.ReadFile(file)
			os.WriteFile(file, append(content, content[:11]...), 0o600)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "wal", "wal")
			for i, step := range []string{"first", "second"} {
				if kept, err := mendWAL(file, c.height); err != nil || kept != (i > 0) {
					t.Fatalf("the %s start: kept is %v, %v", step, kept, err)
				}
				wal, _ := consensus.NewWAL(file)
				wal.Start()
				wal.WriteSync(types.EventDataRoundState{Step: step})
				wal.Stop()
				wal.Wait()
				wal.Group().Head.Close()
				if i == 0 {
					c.crash(file)
				}
			}
			if got := replay(t, file, c.height); !slices.Equal(got, []string{"first", "second"}) {
				t.Errorf("replayed %q", got)
			}
		})
	}
}

func replay(t *testing.T, file string, after int64) (steps []string) {
	wal, _ := consensus.NewWAL(file)
	defer wal.Group().Head.Close()
	rest, found, err := wal.SearchForEndHeight(after, &consensus.WALSearchOptions{})
	if !found {
		t.Fatal("there is no mark:", err)
	}
	defer rest.Close()
	for records := consensus.NewWALDecoder(rest); ; {
		record, err := records.Decode()
		if err == io.EOF { //nolint:errorlint // the library returns it bare
			return steps
		} else if err != nil {
			t.Fatal(err)
		}
		if state, ok := record.Msg.(types.EventDataRoundState); ok && state.Step != "" {
			steps = append(steps, state.Step)
		}
	}
}
