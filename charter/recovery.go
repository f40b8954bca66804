package charter

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"quayside.example/ledgerwatch/wire"
)

// A Recovery is the firms' leave to end an epoch that has lost two of its members. It names one survivor, who may
// close the epoch alone. Only if nobody survives does it name three servers and the base from which they start.
// The charter knows nothing of epochs: whether a recovery fits one, and whether it has lapsed, is judged when it is used.
type Recovery struct {
	Era      int // its amendment's number
	Shard    Shard
	Epoch    uint64    // the one that it ends
	Time     time.Time // when it was proposed
	Survivor ID        // or 0, and then the fields below are set

	Seats     [Seats]ID // the leader first
	BaseIndex uint64
	BaseHash  wire.Hash
	// Lease is the longest for which the old members may go on serving. It is 0 before version 4 of the rules.
	Lease time.Duration
	// Without are the servers whose word that they have more than the base holds nothing up.
	Without []ID
}

// Recovery returns the recovery of a shard by the amendment of that number, or nil.
func (c *Charter) Recovery(s Shard, era int) *Recovery {
	if then := c.At(era); then != nil {
		if r := then.NewestRecovery(s); r != nil && r.Era == era {
			return r
		}
	}
	return nil
}

// NewestRecovery returns the last recovery of a shard that the firms have signed, used or not, or nil.
func (c *Charter) NewestRecovery(s Shard) *Recovery { return c.recoveries[s] }

// Recovers reports whether the last amendment recovers any shard.
func (c *Charter) Recovers() bool {
	for _, r := range c.recoveries {
		if r.Era == c.Version() {
			return true
		}
	}
	return false
}

// Evicts returns the servers of the version before that the last amendment evicts.
func (c *Charter) Evicts() []ID {
	before := c.At(max(c.Version()-1, 0))
	return slices.DeleteFunc(slices.Clone(before.servers), func(id ID) bool {
		return c.Member(id).Standing != Evicted || before.Member(id).Standing == Evicted
	})
}

// DefersEviction reports whether the last amendment asks for a server's eviction, and only drains it, since it also has a recovery with a base.
func (c *Charter) DefersEviction(id ID) bool { return slices.Contains(c.deferred, id) }

// emptyBase is how the base of an empty ledger is written. It is a word, so that nobody gives up a shard's records by leaving a field out.
const emptyBase = "empty"

// FormatBase writes the end of a ledger for a charter's file: "empty", or its index, a colon and its hash.
func FormatBase(index uint64, hash wire.Hash) string {
	if index == 0 {
		return emptyBase
	}
	return fmt.Sprintf("%d:%s", index, hash)
}

// ParseBase undoes [FormatBase].
func ParseBase(text string) (index uint64, hash wire.Hash, err error) {
	number, digits, _ := strings.Cut(text, ":")
	index, _ = strconv.ParseUint(number, 10, 64) // a failure of either shows in the comparison
	unhex(hash[:], digits)
	if FormatBase(index, hash) != text {
		return 0, wire.Hash{}, fmt.Errorf("%q is not a base: write an entry's index, a colon and its hash, or %q to start with no records", text, emptyBase)
	}
	return index, hash, nil
}

func parseTime(text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%q is not a time like 2027-01-31T09:00:00Z", text)
	}
	return t.UTC(), nil
}

func (r *amending) recover(ch Change) (err error) {
	rec := &Recovery{Era: r.Version(), Shard: ch.Shard, Epoch: ch.Epoch}
	if rec.Time, err = parseTime(ch.Term); err != nil {
		return err
	}
	switch {
	case !r.has(ch.Shard):
		err = fmt.Errorf("there is no shard %d: choose from 0 to %d", ch.Shard, r.shards-1)
	case r.recovered[ch.Shard] != nil:
		err = fmt.Errorf("it recovers shard %d a second time: leave one of the changes out", ch.Shard)
	case (ch.Name != "") == (len(ch.Seats) > 0 || ch.Base != ""), ch.Name != "" && len(ch.Without) > 0:
		err = errors.New("name one survivor, or else three servers and a base")
	case ch.Name != "":
		rec.Survivor, err = r.survivor(ch.Name)
	default:
		err = r.reseat(rec, ch)
	}
	if err != nil {
		return err
	}
	r.recovered[ch.Shard] = rec
	return nil
}

// survivor returns the server that a recovery names as such. An evicted one may have the only
// copy. Nobody would listen to it or seat it, so it becomes draining, until the firms evict it again.
func (r *amending) survivor(name string) (ID, error) {
	id, err := r.serverCalled(name)
	if err == nil && r.At(r.Version()-1).Is(id, Server) && r.At(r.Version()-1).Member(id).Standing == Evicted {
		r.Member(id).Standing = Draining
	}
	return id, err
}

// reseat fills in the seats and base of a recovery that has no survivor.
func (r *amending) reseat(rec *Recovery, ch Change) (err error) {
	if len(ch.Seats) != Seats {
		return fmt.Errorf("it seats %d servers: name %d", len(ch.Seats), Seats)
	}
	for seat, name := range ch.Seats {
		id, err := r.serverCalled(name)
		if err != nil {
			return err
		}
		if !r.fits(id, others(rec.Seats, seat)) {
			return fmt.Errorf("it seats two servers of firm %s: name servers of three firms", r.FirmName(r.Member(id).Firm))
		}
		rec.Seats[seat] = id
	}
	for _, name := range ch.Without {
		id, err := r.serverCalled(name)
		if err != nil {
			return err
		}
		if r.rules < FifthRules || slices.Contains(rec.Seats[:], id) {
			return fmt.Errorf("it cannot go on without %s: that needs version %d of the rules, and a server that it does not seat", name, FifthRules)
		}
		rec.Without = append(rec.Without, id)
	}
	rec.BaseIndex, rec.BaseHash, err = ParseBase(ch.Base)
	return err
}

// guardRestores applies what version 4 of the rules adds to a recovery with a base.
//
// Attack: the firms abandon one, and a rogue publishes it. Its evictions keep the members from closing their epoch, which would void it.
// Defence: those servers are only drained, until the firms evict them again.
func (r *amending) guardRestores() {
	hasBase := false
	for _, rec := range r.recovered {
		if rec.Survivor == 0 && r.HasLeases() {
			rec.Lease, hasBase = r.LeasesLast(0), true
		}
	}
	if !hasBase {
		return
	}
	r.deferred = r.Evicts()
	for _, id := range r.deferred {
		r.Member(id).Standing = Draining
	}
}

// checkSeats checks that no recovery of this amendment seats a server that is evicted, perhaps by a later change.
func (r *amending) checkSeats() error {
	for _, s := range slices.Sorted(maps.Keys(r.recovered)) {
		for _, id := range r.recovered[s].Seats {
			if m := r.Member(id); m != nil && m.Standing == Evicted {
				return fmt.Errorf("it seats %s, which is evicted, in shard %d: choose another server", m.Name, s)
			}
		}
	}
	return nil
}

func (r *amending) serverCalled(name string) (ID, error) {
	m := r.ServerCalled(name)
	if m == nil {
		return 0, fmt.Errorf("%q is not a server of the union: see `ledgerwatch charter show`", name)
	}
	return m.ID, nil
}

// ServerCalled returns the newest server with that name, or the one with that key in hexadecimal, or nil.
func (c *Charter) ServerCalled(name string) *Member {
	m := c.Named(name)
	if key := [32]byte{}; unhex(key[:], name) {
		m = c.WithKey(key)
	}
	if m == nil || m.Role != Server {
		return nil
	}
	return m
}

// Called returns what [Charter.ServerCalled] takes to mean a server: its name, or its key if a newer server has the name.
func (c *Charter) Called(id ID) string {
	m := c.Member(id)
	if c.named[m.Name] != id {
		return m.Key.String()
	}
	return m.Name
}

// Replaces reports whether one server is another under a later key.
func (c *Charter) Replaces(heir, earlier ID) bool {
	if earlier >= heir || !c.Is(earlier, Server) || !c.Is(heir, Server) {
		return false
	}
	return c.Member(heir).Name == c.Member(earlier).Name && c.Member(heir).Firm == c.Member(earlier).Firm
}
