package comet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/crypto"
	pb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/internal/durable"
)

// A signer never signs two things for one step, and never goes back. It replaces the library's,
// which renames its state into place without syncing the folder.
type signer struct {
	key     crypto.PrivKey
	db      dbm.DB
	failed  chan error
	wal     string       // the file of the write-ahead log, which the library syncs before it asks for a signature
	named   []string     // its files, when their names were last synced
	floor   atomic.Int64 // it signs nothing at this height or below
	last    signed
	givenUp atomic.Int64 // the last height at which it signs no more, or 0
	// took is how long it took to record each of its last two votes, and recordedAt when the last was.
	took       [2]time.Duration
	recordedAt time.Time
	// isUnsynced is set once the library has failed to sync its log. To record that log's size then would make its torn tail pass for damage.
	isUnsynced atomic.Bool
}

// signed is the last thing that a signer has signed.
type signed struct {
	Height      int64
	Round, Step int32
	Time        time.Time
	Bytes       []byte
	Logged      int64 // the size of the write-ahead log by then
}

func (s signed) compare(other signed) int {
	return cmp.Or(cmp.Compare(s.Height, other.Height), cmp.Compare(s.Round, other.Round), cmp.Compare(s.Step, other.Step))
}

var signedKey = []byte("signed")

func (s *signer) load() error {
	row, err := s.db.Get(signedKey)
	if row != nil {
		err = json.Unmarshal(row, &s.last)
	}
	s.noteGivenUp()
	return err
}

func (s *signer) abstainThrough(height int64) { s.floor.Store(max(s.floor.Load(), height)) }

func (s *signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

func (s *signer) SignProposal(chain string, p *pb.Proposal) (err error) {
	p.Signature, err = s.sign(signed{Height: p.Height, Round: p.Round}, &p.Timestamp,
		func() []byte { return types.ProposalSignBytes(chain, p) })
	return err
}

func (s *signer) SignVote(chain string, v *pb.Vote) (err error) {
	v.Signature, err = s.sign(signed{Height: v.Height, Round: v.Round, Step: int32(v.Type)}, &v.Timestamp,
		func() []byte { return types.VoteSignBytes(chain, v) })
	return err
}

func (s *signer) sign(next signed, stamp *time.Time, encode func() []byte) ([]byte, error) {
	switch order := next.compare(s.last); {
	case next.Height <= s.floor.Load():
		return nil, errors.New("this councillor has not caught up")
	case s.isUnsynced.Load():
		return nil, errors.New("the write-ahead log is not synced")
	case order < 0:
		return nil, errors.New("a later step is signed already")
	case order == 0: // a replay after a crash, in which only the time may differ
		*stamp = s.last.Time
		if !bytes.Equal(encode(), s.last.Bytes) {
			return nil, errors.New("something else is signed for this step already")
		}
	default:
		next.Time, next.Bytes = *stamp, encode()
		began := time.Now()
		if err := s.recordWithLog(next); err != nil {
			offer(s.failed, fmt.Errorf("cannot record a vote: %w", err))
			return nil, err
		}
		s.recordedAt = time.Now()
		s.took = [2]time.Duration{s.took[1], s.recordedAt.Sub(began)}
	}
	return s.key.Sign(s.last.Bytes)
}

// recordWithLog first syncs the names of the log's files, which the library does not. A rotation always adds a name, so an unchanged list needs no sync.
func (s *signer) recordWithLog(next signed) (err error) {
	if next.Logged, err = sizeOfWAL(s.wal); err != nil {
		return err
	}
	files, err := walFiles(s.wal)
	if err != nil {
		return err
	}
	if len(files) == 0 || !slices.Equal(files, s.named) {
		if err := durable.SyncDir(filepath.Dir(s.wal)); err != nil {
			return err
		}
		s.named = files
	}
	return s.record(next)
}

func (s *signer) record(next signed) error {
	row, err := json.Marshal(next)
	if err == nil {
		err = s.db.SetSync(signedKey, row)
	}
	if err == nil {
		s.last = next
		s.noteGivenUp()
	}
	return err
}

func (s *signer) noteGivenUp() {
	if s.last.Round == math.MaxInt32 {
		s.givenUp.Store(s.last.Height)
	}
}

// giveUpHeight is for when the library may have forgotten a lock. The signer then signs nothing more at its last height, even after a restart.
func (s *signer) giveUpHeight() error {
	if s.last.Height == 0 {
		return nil
	}
	return s.record(signed{Height: s.last.Height, Round: math.MaxInt32, Step: math.MaxInt32})
}
