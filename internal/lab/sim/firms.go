package sim

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// upheavals strike among the faults, in about a third of the seeds.
var upheavals = []fault{
	{"long absence", (*world).absent},
	{"long partition", (*world).longPartition},
	{"graceful stop", (*world).stop},
	{"drain", func(w *world) { w.amend(w.naming(charter.DrainServer, pick(w, w.servers...))) }},
	{"evict", (*world).evict},
	{"add a server", (*world).addServer},
	{"rotate a key", func(w *world) { w.amend(chartertest.RotateKey(w.charter, w.dispensable().Name)) }},
	{"change of clients", (*world).changeClients},
	{"access rules", (*world).setAccess},
	{"waiver", (*world).reseatOne},
	{"switch of rules", func(w *world) { w.setTerm("rules", replica.NewestRules) }},
	{"change of terms", (*world).changeTerms},
	{"change of firms", (*world).changeFirms},
}

// maxMembers keeps a run short however many amendments it draws.
const maxMembers = 18

// amend has the firms sign an amendment, unless it is invalid. It is published as
// `charter publish` would, by one client, until some server has it.
func (w *world) amend(changes ...charter.Change) (signed bool) {
	amendment := chartertest.Amend(w.charter, changes...)
	next, err := w.charter.Amend(amendment)
	if err != nil || w.healedAt == 0 && len(next.Servers())+len(next.Clients()) > maxMembers {
		return false
	}
	w.charter = next
	for _, ch := range changes {
		w.logf("amendment %d: %s %s %s %v %v", next.Version(), ch.Kind, ch.Name, ch.Term, ch.Seats, ch.Rules)
		w.count("amendments: " + ch.Kind.String())
	}
	for _, m := range w.enrol() {
		w.after(w.between(0, pick(w, 100*ms, 3*sec)), m.start)
	}
	w.publish(next)
	return true
}

// enrol makes the members that the charter has gained. The charter is their file.
func (w *world) enrol() []*member {
	had := len(w.members)
	for id := charter.ID(had + 1); w.charter.Member(id) != nil; id++ {
		m := newMember(w, id)
		m.rogue = slices.ContainsFunc(w.members, func(o *member) bool { return o.rogue && o.Firm == m.Firm })
		if w.members = append(w.members, m); m.Server {
			w.servers = append(w.servers, m)
			if m.rogue {
				m.twins = newTwins(m)
			}
		} else {
			w.clients = append(w.clients, m)
		}
	}
	return w.members[had:]
}

func (w *world) publish(c *charter.Charter) {
	// One that it enrols does not count, as nobody listens to that one yet.
	has := func(m *member) bool {
		return m.process != nil && m.file.Version() < c.Version() && m.process.checker.Charter().Version() >= c.Version()
	}
	switch {
	case !slices.ContainsFunc(w.honest(w.servers), has):
		if m := w.steward; m.process != nil {
			m.process.do(func() {
				if err := m.session.Learn(c); err != nil {
					w.breach(noError, "%s cannot publish amendment %d: %v", m, c.Version(), err)
				}
			})
			// The command asks every server for its status, which starts the exchange.
			m.process.do(func() { m.process.askStatus(pick(w, w.servers...)) })
		}
	case w.healedAt != 0: // so that server will keep it
		return
	}
	w.after(sec, func() { w.publish(c) })
}

func (w *world) naming(kind charter.Kind, m *member) charter.Change {
	return charter.Change{Kind: kind, Name: m.Name, Key: m.Key.String()}
}

// dispensable returns any member but the steward.
func (w *world) dispensable() *member {
	return pick(w, slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m == w.steward })...)
}

func (w *world) anyFirm() string {
	return w.charter.FirmName(charter.Firm(w.rand.IntN(w.charter.Firms())))
}

func (w *world) addServer() {
	changes := []charter.Change{chartertest.AddServer(fmt.Sprint("s", len(w.members)+1), w.anyFirm())}
	if w.chance(0.5) {
		changes = append(changes, w.naming(charter.DrainServer, pick(w, w.servers...)))
	}
	w.amend(changes...)
}

// evict evicts a server, which its firm may then switch off for good.
func (w *world) evict() {
	m := pick(w, w.servers...)
	if w.evictServer(m) && w.chance(0.5) {
		w.after(w.between(0, 5*sec), func() {
			m.retired = true
			w.crash(m, 0)
		})
	}
}

// evictServer adds another server if the union would be too small, and reports whether the firms have signed.
func (w *world) evictServer(m *member) bool {
	change := w.naming(charter.EvictServer, m)
	return w.amend(change) || w.amend(change, chartertest.AddServer(fmt.Sprint("s", len(w.members)+1), w.charter.FirmName(m.Firm)))
}

func (w *world) changeClients() {
	if m := w.dispensable(); !m.Server {
		w.amend(w.naming(charter.RevokeClient, m))
	} else if w.chance(0.5) {
		w.amend(chartertest.AddClient(fmt.Sprint("c", len(w.members)+1), w.anyFirm()))
	}
}

func (w *world) setTerm(name string, value any) {
	w.amend(charter.Change{Kind: charter.SetTerm, Name: name, Term: fmt.Sprint(value)})
}

// changeTerms halves or doubles patience, which every member's timers follow.
func (w *world) changeTerms() {
	w.setTerm("patience", min(w.charter.At(0).Limits().Patience*time.Duration(pick(w, 1, 4))/2, charter.DefaultPatience))
}

// changeFirms has a firm join with a server, one change its key, or one leave; and often several of those in turn.
func (w *world) changeFirms() {
	if name := fmt.Sprint("f", w.charter.Firms()+1); w.chance(0.7) && w.amend(chartertest.AddFirm(name)) {
		w.amend(chartertest.AddServer(fmt.Sprint("s", len(w.members)+1), name))
	}
	if w.chance(0.3) {
		w.amend(chartertest.RotateFirmKey(w.anyFirm(), w.charter.Version()+1))
	}
	// Three honest firms can always take a shard.
	leaver, honest := pick(w, w.servers...).Firm, map[charter.Firm]bool{}
	for _, m := range w.honest(w.servers) {
		if m.Firm != leaver && w.charter.FirmKey(m.Firm) != nil {
			honest[m.Firm] = true
		}
	}
	if w.chance(0.7) && leaver != w.steward.Firm && len(honest) >= charter.Seats {
		w.amend(charter.Change{Kind: charter.RemoveFirm, Name: w.charter.FirmName(leaver)})
	}
}

// setAccess restricts some of the keys that the load uses, or none.
func (w *world) setAccess() {
	var rules []charter.Rule
	for _, prefix := range []string{"hot", pick(w, pick(w, w.load.hot...)...), "cold"} {
		if w.chance(0.5) {
			rules = append(rules, charter.Rule{
				Prefix: prefix, Read: []string{w.steward.Name, pick(w, charter.Everyone, w.anyFirm())}, Write: []string{w.anyFirm(), pick(w, w.clients...).Name},
			})
		}
	}
	w.amend(charter.Change{Kind: charter.SetAccess, Rules: rules})
}

// reseatOne gives one seat to another server by a waiver.
func (w *world) reseatOne() {
	if !w.losses {
		return
	}
	shard := w.anyShard()
	seats := w.charter.Seats(shard)
	seats[w.rand.IntN(len(seats))] = pick(w, w.servers...).ID
	if w.chance(0.3) {
		w.rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	}
	w.waive(shard, seats)
}

// waive reseats a shard by an amendment, which does without the join grants of those who leave.
func (w *world) waive(shard charter.Shard, seats [charter.Seats]charter.ID) {
	before, number := w.seats(shard), w.charter.Roster(shard).Number
	if w.noteMadeGood(shard); !w.amend(w.charter.Waiver(shard, seats)) {
		return
	}
	w.damage[shard].waived = true
	for _, m := range slices.Concat(before, w.seats(shard)) {
		m.behind = true
		if !slices.Contains(before, m) {
			w.damage[shard].unfilled = append(w.damage[shard].unfilled, m)
		}
	}
	for i, m := range before {
		if !slices.Contains(seats[:], m.ID) {
			w.damage[shard].leftOutAt[m] = w.now
		}
		// A seat may be moving just now, and its next holder is not in the amendment.
		moving := w.firstToKnow[moveName{shard, number, i}] != nil
		if moving || !slices.Contains(seats[:], m.ID) {
			w.lose(shard, m, unseated)
		}
	}
	w.assess(shard)
}

// rescue does what the operators' guide says when a shard waits: it gives every seat to an honest server, but not to one that the status says to replace.
func (w *world) rescue(shard charter.Shard) {
	var seats [charter.Seats]charter.ID
	taken := map[charter.Firm]bool{}
	for i, m := range w.seats(shard) {
		if m.ID == w.oldBranch(shard) {
			taken[m.Firm] = true
		} else if !m.rogue && m.standing() != charter.Evicted {
			seats[i], taken[m.Firm] = m.ID, true
		}
	}
	for i := range seats {
		if seats[i] == 0 {
			m := w.spareServer(taken)
			seats[i], taken[m.Firm] = m.ID, true
		}
	}
	seats = w.withKeeper(shard, seats)
	w.markIfLost(shard, seats)
	w.waive(shard, seats)
}

// oldBranch returns the holder that the status says to replace, as its disk has gone back to another branch of a fork; or 0.
func (w *world) oldBranch(shard charter.Shard) charter.ID {
	stalls := map[charter.ID]frame.Stall{}
	for _, m := range w.honest(w.seats(shard)) {
		if m.process == nil {
			continue
		}
		for _, stall := range m.process.status().Stalls {
			if stall.Shard == shard {
				stalls[m.ID] = stall
			}
		}
	}
	for _, m := range w.seats(shard) {
		if sound, old := stalls[m.ID], stalls[stalls[m.ID].OldBranch]; !sound.Damaged && old.Damaged && old.Cause == frame.EntriesLost {
			return sound.OldBranch
		}
	}
	return 0
}

// spareServer returns an honest server of a firm that is not taken, and adds one if need be.
func (w *world) spareServer(taken map[charter.Firm]bool) *member {
	eligible := slices.DeleteFunc(slices.Clone(w.servers), func(m *member) bool { return m.rogue || taken[m.Firm] || w.charter.FirmKey(m.Firm) == nil })
	if i := slices.IndexFunc(eligible, func(m *member) bool { return m.standing() == charter.Active }); i >= 0 {
		return eligible[i]
	}
	w.amend(chartertest.AddServer(fmt.Sprint("s", len(w.members)+1), w.charter.FirmName(eligible[0].Firm)))
	return w.servers[len(w.servers)-1]
}
