package comet

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cometbft/cometbft/consensus"
	rounds "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	pb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// The kinds of message that are not one of the library's channels.
const (
	hello   byte = iota // the sender's end of the link is down
	welcome             // the answer to hello
	beat                // the sender is alive; its number shows whether the last message was lost
)

// roundBytes bounds what one councillor can make the library write to its disk in one round.
const roundBytes = 3 * maxBlock

// roundVotes bounds the votes and proposals, for each councillor, that one can make the library check in one round. An honest one
// passes on five kinds of vote at most. A link that brings more starts afresh, so that an honest one would lose nothing.
const roundVotes = 10

var errTooManyVotes = errors.New("too many votes in one round")

// beatStarts bounds how often between two beats it can make the library send everything again.
const beatStarts = 4

// A link gives the library the connection that it expects: one that loses nothing while it lasts.
// After a loss both ends start afresh, and the library sends again what the other lacks.
type link struct {
	chain  *chain
	to     charter.ID
	peer   atomic.Pointer[peer] // nil while the link is down
	starts atomic.Int64         // since the last beat

	sending sync.Mutex
	sent    uint64

	receiving sync.Mutex
	received  uint64
	round     [2]int64 // the height and round in which
	spent     int      // so many bytes have come,
	votes     int      // and so many votes and proposals since the link came up
}

func (k *link) send(kind byte, body []byte) {
	k.sending.Lock()
	defer k.sending.Unlock()
	k.sent++
	b := wire.AppendUint(make([]byte, 0, len(body)+24), k.chain.term.Number)
	b = append(wire.AppendUint(b, k.sent), kind)
	k.chain.log.cfg.Send(k.to, append(b, body...))
}

func (k *link) beat() {
	k.starts.Store(0)
	if k.peer.Load() == nil {
		k.send(hello, nil)
	} else {
		k.send(beat, nil)
	}
}

func (k *link) receive(number uint64, kind byte, body []byte) {
	k.receiving.Lock()
	defer k.receiving.Unlock()
	isNext := number == k.received+1
	k.received = number
	switch p := k.peer.Load(); {
	case kind == hello || kind == welcome:
		k.disconnect()
		if k.starts.Add(1) > beatStarts {
			return
		}
		if kind == hello {
			k.send(welcome, nil)
		}
		k.connect()
	case !isNext:
		k.disconnect()
	case p != nil && kind != beat:
		if err := catch(func() error { return k.deliver(p, kind, body) }); err != nil {
			k.disconnect()
		}
	}
}

func (k *link) connect() {
	p := &peer{link: k, quit: make(chan struct{})}
	k.votes = 0
	k.chain.reactor.InitPeer(p)
	_ = k.chain.peers.Add(p) // which refuses only a second peer of one name
	k.peer.Store(p)
	k.chain.reactor.AddPeer(p)
}

func (k *link) disconnect() {
	if p := k.peer.Swap(nil); p != nil {
		close(p.quit)
		k.chain.peers.Remove(p)
	}
}

func (k *link) deliver(p *peer, channel byte, body []byte) error {
	var outer pb.Message
	if err := outer.Unmarshal(body); err != nil {
		return err
	}
	message, err := outer.Unwrap()
	if err != nil {
		return err
	}
	if channel == consensus.DataChannel || channel == consensus.VoteChannel {
		if isAdmitted, err := k.admit(p, &outer, len(body)); !isAdmitted {
			return err
		}
	}
	k.chain.reactor.Receive(p2p.Envelope{Src: p, ChannelID: channel, Message: message})
	k.chain.pace.stir()
	return nil
}

// admit charges for a message that the library would write to its disk and check on its one goroutine.
// It keeps out the copies of a block's part that other councillors relay, and whatever the [screen] does.
func (k *link) admit(p *peer, message *pb.Message, size int) (bool, error) {
	state := k.chain.core.GetRoundState()
	if now := [2]int64{state.Height, int64(state.Round)}; now != k.round {
		k.round, k.spent, k.votes = now, 0, 0
	}
	if part := message.GetBlockPart(); part != nil {
		return k.admitPart(p, state, part), nil
	}
	k.votes++
	if k.votes > roundVotes*state.Validators.Size() {
		return false, errTooManyVotes
	}
	if proposal := message.GetProposal(); proposal != nil {
		k.chain.screen.hearProposal(state, &proposal.Proposal)
	}
	return k.spend(size), nil
}

func (k *link) admitPart(p *peer, state *rounds.RoundState, part *pb.BlockPart) bool {
	index := int(part.Part.Index)
	isHeld := part.Height == state.Height && state.ProposalBlockParts != nil && state.ProposalBlockParts.BitArray().GetIndex(index) &&
		string(state.ProposalBlockParts.GetPart(index).Bytes) == string(part.Part.Bytes) && part.Round == state.Round
	if isHeld || part.Height < state.Height {
		p.state.SetHasProposalBlockPart(part.Height, part.Round, index)
		return false
	}
	size := max(part.Size(), int(types.BlockPartSizeBytes)) // for the room that the screen keeps
	return k.spend(size) && k.chain.screen.admit(k.chain.core, part.Height, &part.Part)
}

// spend charges for some bytes, and reports whether the round had room for them.
func (k *link) spend(size int) bool {
	k.spent += size
	return k.spent <= roundBytes
}

// A peer is a link, for as long as it stays up. The library calls only these of the interface's methods.
type peer struct {
	p2p.Peer
	link  *link
	quit  chan struct{}
	state *consensus.PeerState
}

func (p *peer) ID() p2p.ID                  { return p2p.ID(p.String()) }
func (p *peer) String() string              { return strconv.Itoa(int(p.link.to)) }
func (p *peer) Get(string) any              { return p.state }
func (p *peer) GetRemovalFailed() bool      { return false }
func (p *peer) TrySend(e p2p.Envelope) bool { return p.Send(e) }

func (p *peer) Set(key string, v any) {
	if key == types.PeerStateKey {
		p.state = v.(*consensus.PeerState)
	}
}

// IsRunning is asked by each of the library's gossip loops at every turn, and so is where they are parked.
func (p *peer) IsRunning() bool {
	p.link.chain.pace.wait(p.quit)
	return p.link.peer.Load() == p
}

func (p *peer) Send(e p2p.Envelope) bool {
	body, err := e.Message.(p2p.Wrapper).Wrap().(*pb.Message).Marshal()
	if err != nil || p.link.peer.Load() != p {
		return false
	}
	p.link.send(e.ChannelID, body)
	p.link.chain.pace.stir()
	return true
}

// A switchboard shows the library its peers. The library calls only these of the interface's methods.
type switchboard struct {
	p2p.Switcher
	chain *chain
}

func (s switchboard) Peers() p2p.IPeerSet              { return s.chain.peers }
func (switchboard) MarkPeerAsGood(p2p.Peer)            {}
func (switchboard) StopPeerForError(p p2p.Peer, _ any) { p.(*peer).link.disconnect() }
func (s switchboard) TryBroadcast(e p2p.Envelope)      { s.BroadcastAsync(e) }

func (s switchboard) BroadcastAsync(e p2p.Envelope) {
	for _, p := range s.chain.peers.Copy() {
		p.Send(e)
	}
}
