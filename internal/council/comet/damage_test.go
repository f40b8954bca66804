package comet

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	wal "github.com/cometbft/cometbft/proto/tendermint/consensus"
	pb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb/storage"
	"github.com/syndtr/goleveldb/leveldb/util"
)

// A voter is what a councillor has on its disk, after 7 blocks.
type voter struct {
	*testing.T
	key    crypto.PrivKey
	db     dbm.DB
	wal    string
	blocks int64
}

func newVoter(t *testing.T) *voter {
	return &voter{t, ed25519.GenPrivKey(), dbm.NewMemDB(), filepath.Join(t.TempDir(), "wal", "wal"), 7}
}

func (v *voter) must(err error) {
	v.Helper()
	if err != nil {
		v.Fatal(err)
	}
}

func (v *voter) start() *signer {
	s := &signer{key: v.key, db: v.db, wal: v.wal}
	v.must(s.load())
	_, err := s.giveUpIfDamaged(v.blocks)
	v.must(err)
	_, err = mendWAL(v.wal, v.blocks)
	v.must(err)
	return s
}

func (v *voter) ballot(height int64, round int32, block byte) *pb.Vote {
	hash := bytes.Repeat([]byte{block}, 32)
	return &pb.Vote{
		Type: pb.PrecommitType, Height: height, Round: round, ValidatorAddress: v.key.PubKey().Address(), Signature: []byte{1},
		BlockID: pb.BlockID{Hash: hash, PartSetHeader: pb.PartSetHeader{Total: 1, Hash: hash}},
	}
}

// log writes a vote as the library does: one of its own has no peer.
func (v *voter) log(vote *pb.Vote, peer string) {
	message := wal.Message{Sum: &wal.Message_Vote{Vote: &wal.Vote{Vote: vote}}}
	record, err := consensus.WALFromProto(&wal.WALMessage{Sum: &wal.WALMessage_MsgInfo{MsgInfo: &wal.MsgInfo{Msg: message, PeerID: peer}}})
	v.must(err)
	v.must(appendWAL(v.wal, record))
}

func (v *voter) edit(change func([]byte) []byte) {
	content, err := os.ReadFile(v.wal)
	v.must(errors.Join(err, os.WriteFile(v.wal, change(content), 0o600)))
}

// A2350. A councillor that may have forgotten its lock must not vote in a later round. One that has only crashed must, or a power cut would stop the council.
func TestDamageInsideTheOpenHeightIsNotTakenForATornTail(t *testing.T) {
	spoil := func(v *voter) {
		v.edit(func(b []byte) []byte { return bytes.Replace(b, []byte("lock"), []byte("luck"), 1) })
	}
	for name, c := range map[string]struct {
		fault  func(*voter)
		goesOn bool
	}{
		"a torn tail":                 {func(v *voter) { v.edit(func(b []byte) []byte { return b[:len(b)-3] }) }, true},
		"a rotation":                  {func(v *voter) { v.must(os.Rename(v.wal, v.wal+".000")) }, true},
		"a peer's vote in its name":   {func(v *voter) { v.log(v.ballot(8, 5, 'b'), "rogue") }, true},
		"a damaged lock":              {spoil, false},
		"the same, in an older file":  {func(v *voter) { spoil(v); v.must(os.Rename(v.wal, v.wal+".000")) }, false},
		"a log that is cut short":     {func(v *voter) { v.edit(func(b []byte) []byte { return b[:bytes.Index(b, []byte("lock"))] }) }, false},
		"the signer's row is dropped": {func(v *voter) { v.must(v.db.Delete(signedKey)) }, false},
		"a block is dropped":          {func(v *voter) { v.blocks-- }, false},
	} {
		t.Run(name, func(t *testing.T) {
			v := newVoter(t)
			s, vote := v.start(), v.ballot(8, 0, 'a')
			v.must(errors.Join(appendWAL(v.wal, types.EventDataRoundState{Step: "lock"}), s.SignVote("chain", vote)))
			v.log(vote, "")
			c.fault(v)
			v.start() // it is killed again at once
			v.blocks = 7
			if err := v.start().SignVote("chain", v.ballot(8, 1, 'b')); (err == nil) != c.goesOn {
				t.Errorf("a vote in the next round: %v", err)
			}
			if err := v.start().SignVote("chain", v.ballot(9, 0, 'b')); err != nil {
				t.Errorf("a vote at the next height: %v", err)
			}
		})
	}
}

// The library proposes though it could not sync its log. That once cost the councillor its votes at the height, and a bare quorum its next decision.
func TestAFullDiskAtAProposalCostsNoVote(t *testing.T) {
	v := newVoter(t)
	c := &chain{log: New(Config{Logger: slog.New(slog.DiscardHandler)}), signer: v.start()}
	v.must(appendWAL(v.wal, types.EventDataRoundState{Step: "propose"}))
	v.edit(func(b []byte) []byte { return b[:len(b)-3] })
	logger{c}.Error("failed flushing WAL to disk")
	if err := c.signer.SignProposal("chain", &pb.Proposal{Height: 8}); err == nil || len(c.log.failed) == 0 {
		t.Errorf("the proposal: %v, with %d failures", err, len(c.log.failed))
	}
	v.must(v.start().SignVote("chain", v.ballot(8, 0, 'a')))
}

func TestALogSaysWhileItAbstains(t *testing.T) {
	v := newVoter(t)
	v.must(v.start().SignVote("chain", v.ballot(8, 0, 'a')))
	v.edit(func([]byte) []byte { return nil })
	v.start()
	c := &chain{log: New(Config{}), signer: v.start()}
	for decided := int64(7); decided <= 8; decided++ {
		c.decided.Store(decided)
		if c.beat(); c.log.Abstains() != (decided == 7) {
			t.Errorf("after block %d, it says %v", decided, c.log.Abstains())
		}
	}
}

// K14. So two such votes prove nothing against a councillor.
func TestAnHonestCouncillorOnAnOldDiskVotesTwice(t *testing.T) {
	v := newVoter(t)
	restored := newVoter(t)
	restored.key = v.key
	first, second := v.ballot(8, 0, 'a'), v.ballot(8, 0, 'b')
	v.must(errors.Join(v.start().SignVote("chain", first), restored.start().SignVote("chain", second)))
	for _, vote := range []*pb.Vote{first, second} {
		if !v.key.PubKey().VerifySignature(types.VoteSignBytes("chain", vote), vote.Signature) {
			t.Error("a vote is not genuine")
		}
		ofRogue, err := v.key.Sign(types.VoteSignBytes("chain", vote)) // which keeps no record at all
		if v.must(err); !bytes.Equal(ofRogue, vote.Signature) {
			t.Error("a rogue's vote can be told from that")
		}
	}
}

// A forgetfulFolder knows which files a power cut could take, as their names are not synced.
type forgetfulFolder struct {
	storage.Storage
	t       *testing.T
	mu      sync.Mutex
	unnamed []storage.FileDesc
	tables  int
}

func (f *forgetfulFolder) sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unnamed = nil
	return nil
}

func (f *forgetfulFolder) Create(file storage.FileDesc) (storage.Writer, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unnamed = append(f.unnamed, file); file.Type == storage.TypeTable {
		f.tables++
	}
	w, err := f.Storage.Create(file)
	return watchedFile{w, f, file}, err
}

type watchedFile struct {
	storage.Writer
	folder *forgetfulFolder
	name   storage.FileDesc
}

func (w watchedFile) Sync() error {
	w.folder.mu.Lock()
	defer w.folder.mu.Unlock()
	if slices.Contains(w.folder.unnamed, w.name) {
		w.folder.t.Errorf("LevelDB now relies on %v, which a power cut could take", w.name)
	}
	return w.Writer.Sync()
}

// C2067.
func TestAPowerCutTakesNoFileThatTheDatabaseNeeds(t *testing.T) {
	folder := &forgetfulFolder{Storage: storage.NewMemStorage(), t: t}
	db, err := openLevelDB(folder, folder.sync)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(db.SetSync(signedKey, []byte("vote")), db.rows.CompactRange(util.Range{})); err != nil {
		t.Error(err)
	}
	value, err := db.Get(signedKey)
	if err := errors.Join(err, db.Close()); err != nil || string(value) != "vote" || folder.tables == 0 {
		t.Errorf("it reads %q, from %d tables: %v", value, folder.tables, err)
	}
}
