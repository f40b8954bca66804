package comet

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/config"
	rounds "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
)

// No timer matters to safety. Those of a round grow with its number, so any network is fast enough in the end.
const (
	beatEvery    = 200 * time.Millisecond // on each link, while a height is being decided, and by the next proposer
	restingBeats = 5                      // the others send one beat in so many
	silentAfter  = 450 * time.Millisecond // before the servers of a silent firm have been replaced
	proposeWait  = 250 * time.Millisecond // for a proposer that is not silent
	gossipEvery  = 4 * time.Millisecond   // how often the library looks for something to send,
	gossipFor    = 100 * time.Millisecond // and for how long after anything has happened
)

// From its last vote to its proposal, a proposer makes about syncsInProposal syncs.
// What it has taken to record a vote counts for tookLasts, and makes a wait of at most as long.
const syncsInProposal, tookLasts = 9, 10 * time.Second

// proposalWait returns how long a proposer has in the first round, given what other syncs here take. The others' disks are taken to be
// like this councillor's, which no rogue can slow. One stall says nothing of them, and nor does one that is over.
func (s *signer) proposalWait(now time.Time, sync time.Duration) time.Duration {
	if now.Sub(s.recordedAt) <= tookLasts {
		sync = max(sync, min(s.took[0], s.took[1]))
	}
	return max(proposeWait, min(syncsInProposal*sync, tookLasts))
}

// roomIn returns the bytes of proposals for a block. The proposer must send it to all others within a round, or it is thrown away.
// The first round may fail for a dead proposer. If more do, the links may be too slow for that size.
func roomIn(round int32) int { return 512 << 10 >> min(max(round-1, 0), 3) }

func settings(dir string) *config.ConsensusConfig {
	const ms = time.Millisecond
	c := config.DefaultConsensusConfig()
	c.RootDir, c.WalPath = dir, "wal/wal"
	c.TimeoutPropose, c.TimeoutProposeDelta = proposeWait, 150*ms
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = 30*ms, 50*ms
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = 2*ms, 10*ms
	c.TimeoutCommit = 0
	c.CreateEmptyBlocks = false
	c.PeerGossipSleepDuration = gossipEvery
	c.PeerQueryMaj23SleepDuration = beatEvery
	return c
}

// TxsAvailable tells the library when to begin a height. The library asks before each of its steps,
// on the one goroutine that changes its state and reads its time-outs, so both are safe to touch here.
func (c *chain) TxsAvailable() <-chan struct{} {
	c.pace.stir()
	c.setProposeWait()
	state := &c.core.RoundState
	_, isOthersTurn := c.others[string(state.Validators.GetProposer().Address)]
	c.isResting.Store(state.Step == rounds.RoundStepNewRound && isOthersTurn)
	// A councillor with nothing to propose joins a height that another has begun, or that one might never get its turn.
	if state.Step == rounds.RoundStepNewRound && (c.log.wanted.Load() || !state.Votes.Prevotes(0).BitArray().IsEmpty()) {
		now := make(chan struct{})
		close(now)
		return now
	}
	return nil
}

// nudge has the library ask TxsAvailable again, by way of a block's part for height 0, which it ignores.
// If a channel woke it directly, it would go by who was silent when it fell asleep.
func (c *chain) nudge() error {
	return c.core.AddProposalBlockPart(0, 0, types.NewPartSetFromData([]byte{0}, types.BlockPartSizeBytes).GetPart(0), "")
}

// setProposeWait gives the next proposer no time if it is silent. Once all have had a turn at this
// height everyone gets time again, because a proposal can also come by way of others.
func (c *chain) setProposeWait() {
	round, validators := c.core.Round, c.core.Validators
	c.settings.TimeoutPropose = c.signer.proposalWait(time.Now(), time.Duration(c.log.syncTime.Load()))
	if c.core.TriggeredTimeoutPrecommit { // the round is ending
		round, validators = round+1, validators.CopyIncrementProposerPriority(1)
	} else if c.core.Step > rounds.RoundStepNewRound {
		return
	}
	proposer, isOther := c.others[string(validators.GetProposer().Address)]
	if isOther && c.log.isSilent(proposer) && int(round) < validators.Size() {
		c.settings.TimeoutPropose -= c.settings.Propose(round)
	}
}

// A pacer parks the library's gossip, which polls, while nothing happens.
type pacer struct {
	mu      sync.Mutex
	stirred time.Time
	parked  chan struct{} // closed to release those that wait; nil if there are none
}

// stir says that there may soon be something to send.
func (p *pacer) stir() {
	p.mu.Lock()
	p.stirred = time.Now()
	p.mu.Unlock()
	p.release()
}

// release lets each parked goroutine look once.
func (p *pacer) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.parked != nil {
		close(p.parked)
		p.parked = nil
	}
}

func (p *pacer) wait(quit <-chan struct{}) {
	p.mu.Lock()
	if time.Since(p.stirred) < gossipFor {
		p.mu.Unlock()
		return
	}
	if p.parked == nil {
		p.parked = make(chan struct{})
	}
	released := p.parked
	p.mu.Unlock()
	select {
	case <-released:
	case <-quit:
	}
}
