package chaos

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
)

// A Kind is a way in which things go wrong.
type Kind string

// The kinds of fault. Each is undone after its time.
const (
	Kill     Kind = "kill"
	Stop     Kind = "stop" // gracefully
	Pause    Kind = "pause"
	Flap     Kind = "flap" // killed again and again while it starts
	Cut      Kind = "cut"
	Mute     Kind = "mute"     // a one-way cut: they hear, and are not heard
	Deafen   Kind = "deafen"   // the other way
	Outage   Kind = "outage"   // a firm's servers, councillor and gateway are killed
	Blackout Kind = "blackout" // everyone's are
	Wipe     Kind = "wipe"
	Backup   Kind = "backup"   // the disk is copied, as a snapshot of its volume would be
	Rollback Kind = "rollback" // to the last backup
)

// kinds lists each kind as often as it should be drawn. Every rollback brings its backup.
var kinds = []Kind{Kill, Kill, Kill, Kill, Stop, Stop, Pause, Pause, Pause, Flap, Flap, Cut, Cut, Cut, Mute, Mute, Deafen, Outage, Outage,
	Wipe, Wipe, Wipe, Rollback, Rollback, Rollback}

const (
	meanGap = 2 * time.Second // between the starts of faults
	// Faults last from less than it takes to notice them to longer than patience.
	shortest, longest = 200 * time.Millisecond, 12 * time.Second
	oldestBackup      = 40 * time.Second
	blackoutOdds      = 100 // one fault in so many
)

// A Fault is one line of a schedule.
type Fault struct {
	At, For time.Duration
	Kind    Kind
	Names   []string // of servers, councillors and gateways; for cuts, also of clients and firms
}

func (f Fault) String() string {
	return fmt.Sprintf("%s %s for %v", f.Kind, strings.Join(f.Names, ","), f.For)
}

// Schedule draws faults from a seed, in order of starting. They overlap freely, also
// on one server or one shard, and all have ended after the duration.
func Schedule(c *charter.Charter, seed uint64, duration time.Duration) (faults []Fault) {
	d := &drawer{Charter: c, Rand: rand.New(rand.NewPCG(seed, 0))}
	for at := time.Second; at < duration; at += time.Duration(d.ExpFloat64() * float64(meanGap)).Round(time.Millisecond) {
		length := time.Duration(float64(shortest) * math.Pow(float64(longest/shortest), math.Sqrt(d.Float64())))
		f := Fault{At: at, For: min(length, duration-at).Round(time.Millisecond), Kind: pick(d, kinds)}
		if d.IntN(blackoutOdds) == 0 {
			f.Kind = Blackout
		}
		f.Names = d.victims(f.Kind)
		if faults = append(faults, f); f.Kind == Rollback {
			age := time.Duration(d.Int64N(int64(min(at, oldestBackup)))).Round(time.Millisecond)
			faults = append(faults, Fault{At: at - age, Kind: Backup, Names: f.Names})
		}
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

type drawer struct {
	*charter.Charter
	*rand.Rand
	last charter.ID // the server drawn last
}

func pick[T any](d *drawer, list []T) T { return list[d.IntN(len(list))] }

// server often returns one that shares a shard with the last, or that very one:
// faults on unrelated servers of a large union would test little.
func (d *drawer) server() *charter.Member {
	var peers []charter.ID
	for s := range charter.Shard(d.Shards()) {
		if home := d.Home(s); slices.Contains(home[:], d.last) {
			peers = append(peers, home[:]...)
		}
	}
	if len(peers) > 0 && d.IntN(2) == 0 {
		d.last = pick(d, peers)
	} else {
		d.last = pick(d, d.Servers())
	}
	return d.Member(d.last)
}

func (d *drawer) victims(kind Kind) (names []string) {
	first := d.server()
	switch kind {
	case Outage, Blackout:
		for _, id := range d.Servers() {
			if m := d.Member(id); kind == Blackout || m.Firm == first.Firm {
				names = append(names, m.Name, lab.GatewayOf(d.FirmName(m.Firm)), lab.CouncillorOf(d.FirmName(m.Firm)))
			}
		}
	case Cut, Mute, Deafen:
		switch names = []string{first.Name}; d.IntN(4) {
		case 0:
			names = []string{d.FirmName(first.Firm), d.FirmName(d.server().Firm)}
		case 1:
			names = append(names, d.server().Name, d.server().Name)
		case 2: // a client that only this server can answer is where a stale read would show
			names = append(names, "c1", lab.GatewayOf(d.FirmName(first.Firm)))
		}
	case Kill, Stop, Pause:
		switch d.IntN(6) {
		case 0:
			return []string{lab.GatewayOf(d.FirmName(first.Firm))}
		case 1:
			return []string{lab.CouncillorOf(d.FirmName(first.Firm))}
		}
		fallthrough
	default:
		names = []string{first.Name}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
