package sim

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// mostAmendments bounds those of a storm, since each may add a member.
const mostAmendments = 4

// amend has the firms sign an amendment, and a client publish it for a while. They sign one at a time.
func (w *world) amend(changes ...charter.Change) {
	c := w.charter
	if w.council.isAmending {
		return
	}
	signed, deadline := chartertest.Propose(c, changes...), w.now+3*time.Second
	w.logf("the firms sign %v", changes)
	w.council.isAmending = true
	w.until(300*time.Millisecond, func() bool {
		if w.charter != c || w.now > deadline {
			w.council.isAmending = false
			return true
		}
		for _, p := range pick(w, w.clients[:firstClients]...).running {
			p.do(func() { p.session.Publish(signed) })
		}
		return false
	})
}

func (w *world) newServerBeside(m *machine) charter.Change {
	return chartertest.AddServer(fmt.Sprint("s", len(w.machines)+1), w.charter.FirmName(m.Firm))
}

func (w *world) changeMembers(m *machine, _ time.Duration) {
	if w.charter.Version() >= mostAmendments {
		return
	}
	drain := charter.Change{Kind: charter.DrainServer, Name: m.Name}
	w.amend(pick(w, [][]charter.Change{
		{w.newServerBeside(m)},
		{drain},
		{w.newServerBeside(m), drain},
		{chartertest.RotateKey(w.charter, m.Name)},
		{chartertest.RotateKey(w.charter, pick(w, w.councillors...).Name)},
		{{Kind: charter.SetTerm, Name: pick(w, "retention", "absence", "history"), Term: "2s"}},
	}...)...)
}

// replaceGone evicts a server that is gone for good, and gives its firm another.
func (w *world) replaceGone() {
	for _, m := range w.servers {
		if m.isGone && w.charter.Member(m.ID).Standing != charter.Evicted {
			w.amend(w.newServerBeside(m), charter.Change{Kind: charter.EvictServer, Name: m.Name, Key: m.Key.String()})
		}
	}
}

// recoverLate signs a `recover` that would empty a shard, for an epoch that has ended. It must come to nothing.
func (w *world) recoverLate(*machine, time.Duration) {
	l := pick(w, w.ledgers...)
	if l.present.Number < 2 || w.charter.Version() >= mostAmendments {
		return
	}
	change, candidates := l.recovery(l.present.Number-1), w.charter.Candidates(l.shard)
	for _, id := range slices.Backward(candidates[len(candidates)-charter.Seats:]) {
		change.Seats = append(change.Seats, w.charter.Called(id))
	}
	change.Base = charter.FormatBase(0, wire.Hash{})
	w.amend(change)
}

func (l *ledger) recovery(epoch uint64) charter.Change {
	return charter.Change{Kind: charter.Recover, Shard: l.shard, Epoch: epoch, Term: l.w.wall().Format(time.RFC3339)}
}

// recoverAfter is how long the firms watch a shard that has lost two members.
const recoverAfter = 3 * time.Second

// recoverShards signs a `recover` for an epoch that has lost two members, and for no other.
func (w *world) recoverShards() (isLast bool) {
	for _, l := range w.ledgers {
		e := l.present
		sound := slices.DeleteFunc(slices.Clone(e.Seats[:]), l.isLost)
		if len(sound) >= 2 || w.now-l.movedAt < recoverAfter {
			continue
		}
		l.noteTail()
		change := l.recovery(e.Number)
		hasSurvivor := len(sound) == 1 && l.isAllHeld()
		if r := w.charter.NewestRecovery(l.shard); r != nil && r.Epoch == e.Number && l.canCarryOut(r, hasSurvivor) {
			l.markOldDisks(r)
			continue
		}
		if hasSurvivor {
			change.Name = w.charter.Called(sound[0].Server)
		} else {
			change.Seats, change.Base = l.bestBase()
		}
		w.amend(change)
	}
	return false
}

// markOldDisks restarts each member that holds a restore up as a survivor, although its disk has gone back. It then runs on a backup of that disk.
func (l *ledger) markOldDisks(r *charter.Recovery) {
	for _, seat := range l.present.Seats {
		m := l.w.machines[seat.Server]
		holdsUp := func(s frame.SeatStatus) bool {
			return s.Shard == l.shard && s.State == member.Stopped.String() && s.Full
		}
		if r.Survivor != 0 || !l.isLost(seat) || len(m.running) == 0 || !slices.ContainsFunc(m.running[0].node().Status().Seats, holdsUp) {
			continue
		}
		l.w.note("disks marked as old", m)
		l.w.crash(m, 100*time.Millisecond)
		if err := server.WithOfflineDisk(m.disk, func(o *server.Offline) error { o.MarkOld(); return nil }); err != nil {
			panic(err)
		}
	}
}

func (l *ledger) canCarryOut(r *charter.Recovery, hasSurvivor bool) bool {
	if closing.Recovery(l.w.charter, l.present, l.w.wall()) == nil { // it has lapsed
		return false
	}
	if r.Survivor != 0 {
		return hasSurvivor && !l.isLost(l.present.Seats[l.present.Seats.Of(r.Survivor)])
	}
	isGone := func(id charter.ID) bool { return l.w.machines[id].isGone || l.w.machines[id].isAbsent }
	_, best := l.bestBase()
	isOvertaken := best != charter.FormatBase(r.BaseIndex, r.BaseHash)
	return !slices.ContainsFunc(r.Seats[:], isGone) && !isOvertaken && l.synced(l.w.machines[r.Seats[0]].disk).MayBeginAt(reference.Point{Index: r.BaseIndex, Hash: r.BaseHash})
}

// isAllHeld reports whether each final entry is still on some disk.
func (l *ledger) isAllHeld() bool {
	for _, p := range l.line[1:] {
		if !slices.ContainsFunc(l.w.servers, func(m *machine) bool { return !m.isGone && l.holds(m.disk, p) }) {
			return false
		}
	}
	return true
}

// noteTail looks at the disks as the commands do. The servers begin no era below a tail that may be a base.
func (l *ledger) noteTail() {
	var accounts []ranking.Account
	for _, m := range l.w.servers {
		for _, p := range m.running {
			for _, seat := range p.node().Status().Seats {
				if seat.Shard == l.shard {
					accounts = append(accounts, ranking.Account{Server: m.ID, Seat: &seat})
				}
			}
		}
	}
	left := ranking.Survey{Shard: l.shard, Epoch: l.present.Number, Era: l.present.Era, Members: l.present.Seats.Servers()}
	if left.Rank(l.w.checker, accounts); left.Best().Base.Compare(l.tail) > 0 {
		l.tail = left.Best().Base
	}
	l.shown = left.Best().Base.Point
}

// bestBase returns that tail, or else the newest receipt that any disk has the records for, with its server and two of other firms.
func (l *ledger) bestBase() (seats []string, base string) {
	w := l.w
	held := func(m *machine) reference.Point {
		c := l.synced(m.disk)
		if l.tail.Era == l.present.Era && c.MayBeginAt(l.tail.Point) {
			return l.tail.Point
		} else if l.shown.Index > 0 && l.leadsTo(l.shown, l.end()) && c.MayBeginAt(l.shown) { // the disks with that tail are lost too, and this may be an earlier era's
			return l.shown
		}
		return c.Held().Point
	}
	ranked := slices.DeleteFunc(slices.Clone(w.servers), func(m *machine) bool {
		return m.ID == w.storm.rogue || m.isAbsent || !l.leadsTo(l.synced(m.disk).Held().Point, l.end())
	})
	slices.SortStableFunc(ranked, func(a, b *machine) int { return int(held(b).Index) - int(held(a).Index) })
	// A stand-in's ledger never begins an empty era.
	first := max(0, slices.IndexFunc(ranked, func(m *machine) bool { return held(m).Index > 0 || l.synced(m.disk).MayBeginAt(held(m)) }))
	ranked[0], ranked[first] = ranked[first], ranked[0]
	firms := map[charter.Firm]bool{}
	for _, m := range ranked {
		if !firms[m.Firm] && len(seats) < charter.Seats {
			seats, firms[m.Firm] = append(seats, w.charter.Called(m.ID)), true
		}
	}
	return seats, charter.FormatBase(held(ranked[0]).Index, held(ranked[0]).Hash)
}
