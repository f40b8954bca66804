package councillor

import (
	"log/slog"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
)

// TimeSetup is what a timekeeper is made of.
type TimeSetup struct {
	Host    Host
	Checker *charter.Checker // the node's
	Self    charter.ID
	Key     *keys.Private
	Process uint64       // random
	Saved   clock.Record // the last that was synced
	// Save begins to sync a record, and does not wait. The owner calls [Timekeeper.Saved] afterwards.
	Save   func(clock.Record)
	Logger *slog.Logger
}

// A Timekeeper is a councillor's part in the union's time. It shares only the checker with the [Node], so that neither
// agreement nor the table's syncs hold up a poll. Calls of its methods must not overlap.
type Timekeeper struct {
	setup           TimeSetup
	keeper          *clock.Keeper
	ration, signing ration
}

// NewTimekeeper returns a timekeeper that sends nothing before it is first called.
func NewTimekeeper(s TimeSetup) *Timekeeper {
	return &Timekeeper{setup: s, keeper: clock.NewKeeper(s.Checker.Charter(), s.Self, s.Saved, s.Process, s.Host.Now())}
}

// IsForTimekeeper reports whether a frame is for the [Timekeeper], and not for the [Node].
func IsForTimekeeper(f frame.Frame) bool {
	switch f.(type) {
	case *frame.TimeAsk, *frame.SignedTimeAsk, *frame.Time, *frame.ShardClock:
		return true
	}
	return false
}

// Handle acts on a frame that [frame.Decode] has accepted.
func (t *Timekeeper) Handle(from transport.Peer, f frame.Frame) {
	host := t.setup.Host
	switch f := f.(type) {
	case *frame.TimeAsk:
		if now := host.Now(); t.ration.take(from, now, pollsPerRound) {
			host.Send(from, &frame.Time{Reply: t.keeper.Answer(now, host.Wall(), f.Ask)})
		}
	case *frame.SignedTimeAsk:
		if now := host.Now(); t.signing.take(from, now, signedPerRound) {
			reply := &frame.SignedTime{SignedTimeAsk: *f, Time: frame.Time{Reply: t.keeper.Answer(now, host.Wall(), clock.Ask{})}, Councillor: t.setup.Self}
			reply.Signature = t.setup.Key.Sign(keys.ForTime, t.setup.Checker.Charter().Union(), reply.Digest())
			host.Send(from, reply)
		}
	case *frame.ShardClock:
		// From the switch on no shard gets ahead, and a client could only use receipts to push the time.
		if t.setup.Checker.Charter().AwaitsUpgrade() {
			t.keeper.Raise(f.Clock())
		}
	case *frame.Time:
		t.keeper.Hear(host.Now(), from.Member, f.Reply)
		if t.keeper.State() != clock.Serving {
			t.step()
		}
	}
}

// Tick does what is due, and returns how soon to call it again.
func (t *Timekeeper) Tick() time.Duration {
	t.step()
	now := t.setup.Host.Now()
	ask, colleagues := t.keeper.Poll(now)
	for _, id := range colleagues {
		t.setup.Host.Send(transport.Peer{Member: id}, &frame.TimeAsk{Ask: ask})
	}
	return t.keeper.NextStep(now) - now
}

// Saved says that the record last given to Save is synced.
func (t *Timekeeper) Saved() {
	was := t.keeper.State()
	t.keeper.Saved()
	switch is := t.keeper.State(); {
	case is == clock.Serving && was != is:
		t.setup.Logger.Info("the councillor keeps the union's time")
	case is == clock.Left:
		t.setup.Logger.Info("the councillors have changed, so this one hands over the union's time")
	}
	t.step()
}

func (t *Timekeeper) step() {
	t.keeper.Follow(t.setup.Checker.Charter())
	if record := t.keeper.Step(t.setup.Host.Now(), t.setup.Host.Wall()); record != nil {
		t.setup.Save(*record)
	}
}
