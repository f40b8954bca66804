package comet

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/klauspost/compress/s2"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/wire"
)

// maxBlock has room for a value that does not compress, a header, and the votes of the most councillors.
const maxBlock = councillor.MaxValue + 256<<10

// A chain is the library at work on one term.
type chain struct {
	log        *Log
	term       councillor.Term
	settings   *config.ConsensusConfig
	signer     *signer
	core       *consensus.State
	reactor    *consensus.Reactor
	peers      *p2p.PeerSet
	links      map[charter.ID]*link
	others     map[string]charter.ID // by the library's address
	pace       pacer
	screen     screen
	isStopping atomic.Bool
	isResting  atomic.Bool
	decided    atomic.Int64 // the height of the last block
	ticks      int
	started    []func() error // what stops each part
}

// errReplay says that the library could not replay its write-ahead log, which has been given up.
var errReplay = errors.New("the write-ahead log cannot be replayed")

func startChain(l *Log, t councillor.Term, dir string) (*chain, error) {
	c, err := openChain(l, t, dir)
	if !errors.Is(err, errReplay) {
		return c, err
	}
	l.cfg.Logger.Warn("this councillor will not vote again until the others have made their next decision", "error", err)
	if err := os.RemoveAll(filepath.Dir(settings(dir).WalFile())); err != nil {
		return nil, err
	}
	return openChain(l, t, dir)
}

func openChain(l *Log, t councillor.Term, dir string) (*chain, error) {
	c := &chain{log: l, term: t, settings: settings(dir), peers: p2p.NewPeerSet(), links: map[charter.ID]*link{}, others: map[string]charter.ID{}}
	// Every vote names the chain, and so the union and the term.
	name := wire.Sum(wire.AppendUint(l.cfg.Union[:], t.Number))
	genesis := &types.GenesisDoc{ChainID: base64.RawURLEncoding.EncodeToString(name[:]), GenesisTime: time.Unix(1, 0), ConsensusParams: types.DefaultConsensusParams()}
	c.screen.chain = genesis.ChainID
	genesis.ConsensusParams.Block.MaxBytes = maxBlock
	genesis.ConsensusParams.Evidence.MaxBytes = 0
	for _, m := range t.Councillors {
		raw := m.Key.Bytes()
		key := ed25519.PubKey(raw[:])
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: key, Power: 1})
		if !l.isSelf(m) {
			c.links[m.ID] = &link{chain: c, to: m.ID}
			c.others[string(key.Address())] = m.ID
		}
	}
	if err := catch(func() error { return c.start(genesis, dir) }); err != nil {
		return nil, errors.Join(err, c.stop())
	}
	return c, nil
}

func (c *chain) start(genesis *types.GenesisDoc, dir string) error {
	if err := genesis.ValidateAndComplete(); err != nil { // at every start, or replay panics
		return err
	}
	db, err := openDatabase(dir)
	if err != nil {
		return err
	}
	c.started = append(c.started, db.Close)
	blocks := store.NewBlockStore(db)
	states := sm.NewStore(db, sm.StoreOptions{DiscardABCIResponses: true})
	conns := proxy.NewAppConns(proxy.NewLocalClientCreator(application{chain: c}), proxy.NopMetrics())
	bus := types.NewEventBus()
	if err := errors.Join(c.run(conns), c.run(bus)); err != nil {
		return err
	}

	// The application claims to know nothing, so the handshake replays the whole term.
	state, err := states.LoadFromDBOrGenesisDoc(genesis)
	if err != nil {
		return err
	}
	if err := consensus.NewHandshaker(states, state, blocks, genesis).Handshake(conns); err != nil {
		return err
	}
	if state, err = states.Load(); err != nil {
		return err
	}
	c.signer = &signer{key: ed25519.PrivKey(c.log.cfg.Key.Standard()), db: db, failed: c.log.failed, wal: c.settings.WalFile()}
	if err := c.signer.load(); err != nil {
		return err
	}
	c.signer.abstainThrough(int64(c.term.Decided))
	if isDamaged, err := c.signer.giveUpIfDamaged(state.LastBlockHeight); err != nil {
		return err
	} else if isDamaged {
		c.log.cfg.Logger.Warn("the record of this councillor's votes is damaged, so it will not vote again where it has: check its disk", "folder", dir)
	}
	kept, err := mendWAL(c.settings.WalFile(), state.LastBlockHeight)
	if err == nil && !kept {
		err = c.signer.giveUpHeight()
	}
	if err != nil {
		return err
	}

	logger := logger{c}
	executor := sm.NewBlockExecutor(states, logger, conns.Consensus(), &mempool.NopMempool{}, sm.EmptyEvidencePool{}, blocks)
	c.core = consensus.NewState(c.settings, state, executor, blocks, c, sm.EmptyEvidencePool{})
	c.core.SetLogger(logger)
	c.core.SetPrivValidator(c.signer)
	c.reactor = consensus.NewReactor(c.core, false)
	c.reactor.SetEventBus(bus)
	c.reactor.SetLogger(logger)
	c.reactor.SetSwitch(switchboard{chain: c})
	c.started = append(c.started, func() error { return releaseWAL(c.core) })
	panicked := catch(func() error {
		err = c.run(c.reactor)
		return nil
	})
	if panicked != nil {
		return cmp.Or(c.signer.giveUpHeight(), fmt.Errorf("%w: %w", errReplay, panicked))
	}
	return err
}

type part interface {
	Start() error
	Stop() error
}

func (c *chain) run(p part) error {
	err := p.Start()
	if err == nil {
		c.started = append(c.started, p.Stop)
	}
	return err
}

func (c *chain) beat() {
	c.log.abstains.Store(c.signer.givenUp.Load() > c.decided.Load())
	if c.ticks++; c.isResting.Load() && c.ticks%restingBeats != 1 {
		return
	}
	for _, k := range c.links {
		k.beat()
	}
	c.pace.release()
}

func (c *chain) stop() (err error) {
	c.isStopping.Store(true)
	for _, k := range c.links {
		k.disconnect()
	}
	for _, stop := range slices.Backward(c.started) {
		err = errors.Join(err, stop())
	}
	return err
}

// catch turns a panic into an error. That is how the library reports bad input and a failing disk.
func catch(f func() error) (err error) {
	defer func() {
		if v := recover(); v != nil {
			err = fmt.Errorf("%v", v)
		}
	}()
	return f()
}

// An application passes values between the library and the councillor. It accepts every value, and
// has no hash of its own, since each change of that would cost an empty block.
type application struct {
	abci.BaseApplication
	chain *chain
}

func (a application) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	value := a.chain.log.cfg.Propose(a.chain.term.Number, roomIn(a.chain.core.Round))
	return &abci.ResponsePrepareProposal{Txs: [][]byte{s2.EncodeBetter(nil, value)}}, nil
}

// ProcessProposal demands that a block's time is the median of the votes for the one before. It runs on the goroutine that owns the library's state.
//
// Attack: the library also takes the time just below the median, which may be the proposer's own. By that a `recover` need never lapse.
func (a application) ProcessProposal(context.Context, *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	block, verdict := a.chain.core.ProposalBlock, abci.ResponseProcessProposal_ACCEPT
	if median, err := sm.MedianTime(block.LastCommit, a.chain.core.Validators); block.Height > 1 && (err != nil || !block.Time.Equal(median)) {
		verdict = abci.ResponseProcessProposal_REJECT
	}
	return &abci.ResponseProcessProposal{Status: verdict}, nil
}

// FinalizeBlock is called once the library has synced the block. What does not decode is an empty value.
func (a application) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	v := councillor.Value{Term: a.chain.term.Number, Index: uint64(r.Height), Time: r.Time}
	if len(r.Txs) == 1 {
		if size, err := s2.DecodedLen(r.Txs[0]); err == nil && size <= councillor.MaxValue {
			v.Bytes, _ = s2.Decode(nil, r.Txs[0])
		}
	}
	a.chain.decided.Store(r.Height)
	a.chain.log.cfg.Decide(v)
	return &abci.ResponseFinalizeBlock{TxResults: slices.Repeat([]*abci.ExecTxResult{{}}, len(r.Txs))}, nil
}

// A logger passes on the library's errors, most of which are about a peer or a late message.
// After a panic in consensus, or a failure of its disk, the library only logs. It would leave the process up, and never vote again.
type logger struct{ *chain }

func (logger) Debug(string, ...any)        {}
func (logger) Info(string, ...any)         {}
func (logger) Warn(string, ...any)         {}
func (l logger) With(...any) cmtlog.Logger { return l }

func (l logger) Error(message string, fields ...any) {
	if message == "CONSENSUS FAILURE!!!" {
		offer(l.log.failed, fmt.Errorf("consensus has panicked: %v", fields))
	}
	if message == "failed flushing WAL to disk" { // it would go on to propose
		l.signer.isUnsynced.Store(true)
		offer(l.log.failed, errors.New("cannot sync the write-ahead log: check the disk and its free space"))
	}
	for _, field := range fields {
		err, _ := field.(error)
		if _, isOfDisk := errors.AsType[syscall.Errno](err); isOfDisk && !l.isStopping.Load() {
			offer(l.log.failed, fmt.Errorf("%s: %w", message, err))
		}
	}
	l.log.cfg.Logger.Debug("CometBFT: "+message, fields...)
}
