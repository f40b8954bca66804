package rogue

import (
	"math/rand/v2"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/reference"
)

// A trick returns the steps that leave in place of one of the gateway's own. All are for that step's shard.
type trick func(c *crook, own frame.Call) []frame.Call

// A ruse is a behaviour of a gateway. It plays one of its tricks on each step.
type ruse struct {
	Behaviour
	tricks []trick
}

var ruses = []ruse{
	{Behaviour{"gateway-equivocates", "shows each shard another body with the same nonce and larger credits, and brings it the true body's votes", Harmless}, []trick{equivocate}},
	{Behaviour{"gateway-replays", "sends old steps again with their votes, also once the shards have forgotten them", Harmless}, []trick{replay}},
	{Behaviour{"gateway-abandons", "leaves transactions half way, prepared or committed on only some shards", Harmless}, []trick{abandon}},
	{Behaviour{"gateway-mixes", "brings the votes of other transactions and epochs, or one vote many times", Harmless}, []trick{mixVotes}},
	{Behaviour{"gateway-cheats", "does all of those four at once", Harmless}, []trick{equivocate, replay, abandon, mixVotes}},
	{Behaviour{embezzler, "signs credits with no debit and debits below the floor, and uses consents again; needs balanced books", Harmless}, []trick{embezzle}},
}

const embezzler = "gateway-embezzles"

// Ruses lists the behaviours of a gateway. All but the last need transactions across shards.
func Ruses() (list []Behaviour) {
	for _, r := range ruses {
		list = append(list, r.Behaviour)
	}
	return list
}

// A crook stands between a real gateway and the network, and holds its key. It forges no answer, so all that callers hear must still be true.
type crook struct {
	loop.Host
	orders  *orders
	charter *charter.Charter
	signer  charter.Signer
	hoards  map[charter.Shard]*sample
}

// A sample has some of the steps that were ever sent to a shard, the oldest as likely as the newest.
type sample struct {
	calls []frame.Call
	seen  int
}

func (s *sample) add(c frame.Call) {
	const kept = 64
	if s.seen++; len(s.calls) < kept {
		s.calls = append(s.calls, c)
	} else if i := rand.IntN(s.seen); i < kept {
		s.calls[i] = c
	}
}

func (s *sample) any() frame.Call { return s.calls[rand.IntN(len(s.calls))] }

func (c *crook) SendAll(frames []frame.Outgoing) {
	order := c.orders.behaviour()
	if i := slices.IndexFunc(ruses, func(r ruse) bool { return r.Name == order }); i >= 0 {
		for j := range frames {
			if f, ok := frames[j].Frame.(*frame.Requests); ok {
				frames[j].Frame = c.spoil(f, &ruses[i])
			}
		}
	}
	c.Host.SendAll(frames)
}

func (c *crook) spoil(f *frame.Requests, r *ruse) *frame.Requests {
	var calls []frame.Call
	for _, call := range f.Calls {
		step := call.Request.Step
		isFence := step != nil && step.Txn == nil
		if step == nil || isFence || len(step.Txn.Shards(c.charter)) == 1 && r.Name != embezzler {
			calls = append(calls, call)
			continue
		}
		if c.hoards[step.Shard] == nil {
			c.hoards[step.Shard] = new(sample)
		}
		c.hoards[step.Shard].add(call)
		calls = append(calls, r.tricks[int(step.Txn.Nonce[0])%len(r.tricks)](c, call)...)
		c.orders.noteStrike(r.Name)
	}
	return &frame.Requests{Calls: calls[:min(len(calls), frame.MaxCalls)]}
}

// altered returns a copy of a call with another step.
func altered(call frame.Call, change func(*reference.Step)) frame.Call {
	call.Request.Step = new(*call.Request.Step)
	change(call.Request.Step)
	return call
}

// isVictim picks one transaction in four, for the tricks that leave locks behind.
func isVictim(t *reference.Txn) bool { return t.Nonce[1]%4 == 0 }

// equivocate gives no two shards the same twin. So if one is ever committed, money comes from nothing.
func equivocate(c *crook, own frame.Call) []frame.Call {
	twin := *own.Request.Step.Txn
	twin.Time, twin.Actions = twin.Time+1+reference.Time(own.Request.Step.Shard), slices.Clone(twin.Actions)
	for i, a := range twin.Actions {
		twin.Actions[i].By = max(a.By, 2*a.By)
	}
	if !isVictim(&twin) || twin.Close() != nil {
		return []frame.Call{own}
	}
	reference.SignTxns(c.signer, []*reference.Txn{&twin})
	return []frame.Call{own, altered(own, func(s *reference.Step) { s.Txn = &twin })}
}

func replay(c *crook, own frame.Call) []frame.Call {
	return []frame.Call{c.hoards[own.Request.Step.Shard].any(), own, own}
}

// abandon withholds from one shard its outcome, or all its steps, until well after the deadline.
func abandon(c *crook, own frame.Call) []frame.Call {
	step, t := own.Request.Step, own.Request.Step.Txn
	shards := t.Shards(c.charter)
	isWithheld := step.Shard == shards[int(t.Nonce[2])%len(shards)] && (!step.Prepare || t.Nonce[3]%2 == 0)
	if isVictim(t) && isWithheld && reference.TimeOf(time.Now()).Sub(t.Deadline) < time.Second {
		return nil
	}
	return []frame.Call{own}
}

// mixVotes sends its forgeries first, so that they meet a shard which has yet to decide.
func mixVotes(c *crook, own frame.Call) []frame.Call {
	var foreign []reference.Receipt
	for _, hoard := range c.hoards {
		foreign = append(foreign, hoard.any().Request.Step.Receipts...)
	}
	foreign = foreign[:min(len(foreign), 8)]
	return []frame.Call{
		altered(own, func(s *reference.Step) { s.Receipts = foreign }),
		altered(own, func(s *reference.Step) { s.Receipts = slices.Repeat(s.Receipts[:min(len(s.Receipts), 1)], 3) }),
		{Epoch: own.Epoch, Request: (*reference.Txn)(nil).Ask(own.Request.Client, own.Request.Step.Shard, foreign...)}, // as if they were reports
		own,
	}
}
