package frame

import (
	"errors"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// PollTime sends a reader's poll to the councillors, if one is due, and returns it.
func PollTime(r *clock.Reader, now time.Duration, send func(transport.Peer, Frame)) (ask clock.Ask, isSent bool) {
	ask, councillors := r.Poll(now)
	for _, id := range councillors {
		send(transport.Peer{Member: id}, &TimeAsk{ask})
	}
	return ask, len(councillors) > 0
}

// A TimeAsk polls a councillor for the union's time.
type TimeAsk struct{ clock.Ask }

func (*TimeAsk) kind() kind { return kindTimeAsk }

func (f *TimeAsk) append(b []byte, _ *coder) []byte { return appendTimeAsk(b, f.Ask) }
func (f *TimeAsk) read(r *wire.Reader, _ *coder)    { f.Ask = readTimeAsk(r) }

func appendTimeAsk(b []byte, a clock.Ask) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, a.Process), uint64(a.Round)), uint64(a.Sent))
}

func readTimeAsk(r *wire.Reader) clock.Ask {
	return clock.Ask{Process: r.Uint(), Round: clock.Round(r.Uint()), Sent: time.Duration(r.UintBelow(1 << 63))}
}

// A Time answers a [TimeAsk].
type Time struct{ clock.Reply }

func (*Time) kind() kind { return kindTime }

func (*Time) isAnswer() bool { return true }

func (f *Time) times() [3]*reference.Time {
	return [...]*reference.Time{&f.Number, &f.Reserve, &f.Wall}
}

func (f *Time) append(b []byte, _ *coder) []byte {
	b = wire.AppendCount(wire.AppendUint(appendTimeAsk(b, f.Ask), uint64(f.State)), f.List)
	for _, t := range f.times() {
		b = wire.AppendUint(b, uint64(*t))
	}
	return b
}

func (f *Time) read(r *wire.Reader, _ *coder) {
	f.Ask, f.State, f.List = readTimeAsk(r), clock.State(r.UintBelow(uint64(clock.Left)+1)), readVersion(r)
	for _, t := range f.times() {
		*t = reference.Time(r.UintBelow(uint64(clock.Limit)))
	}
}

// A ShardClock shows a councillor how far a shard's clock has got, so that the union's time starts above it.
// It takes a receipt, since one server could name any future.
type ShardClock struct {
	Receipt evidence.Receipt // for a [reference.GetClock]
	clock   reference.Time
}

// Clock returns what the receipt of a decoded frame shows.
func (f *ShardClock) Clock() reference.Time { return f.clock }

func (*ShardClock) kind() kind { return kindShardClock }

func (f *ShardClock) append(b []byte, _ *coder) []byte { return f.Receipt.Append(b) }

func (f *ShardClock) read(r *wire.Reader, c *coder) {
	f.Receipt.Read(r)
	c.must(r, func() error {
		result, err := f.Receipt.Open(c.checker)
		if err != nil {
			return err
		}
		for _, id := range f.Receipt.Epoch.Seats.Servers() {
			if c.checker.Charter().Member(id).Standing == charter.Evicted {
				return errors.New("a signer is evicted, and its key may have leaked")
			}
		}
		f.clock = result.Clock
		return nil
	})
}
