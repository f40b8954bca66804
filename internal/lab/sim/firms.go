package sim

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
)

// ChangingFrom is the first seed in which the firms amend the charter, and absent
// servers lose their seats. Below it only an exposure moves a seat.
const ChangingFrom = 1_000_000

// upheavals strike among the faults, in the seeds from ChangingFrom on.
var upheavals = []fault{
	{"long absence", (*world).absent},
	{"graceful stop", (*world).stop},
	{"drain", func(w *world) { w.amend(w.naming(charter.DrainServer, pick(w, w.servers...))) }},
	{"evict", (*world).evict},
	{"add a server", (*world).addServer},
	{"rotate a key", func(w *world) { w.amend(chartertest.RotateKey(w.charter, w.dispensable().Name)) }},
	{"change of clients", (*world).changeClients},
	{"access rules", (*world).setAccess},
	{"waiver", (*world).reseatOne},
}

// maxMembers keeps a run short however many amendments it draws.
const maxMembers = 18

// amend has the firms sign an amendment, unless it is invalid. It is published as
// `charter publish` would, by one client, until some server has it.
func (w *world) amend(changes ...charter.Change) (signed bool) {
	amendment := chartertest.Amend(w.charter, changes...)
	next, err := w.charter.Amend(amendment)
	if err != nil || len(next.Servers())+len(next.Clients()) > maxMembers {
		return false
	}
	all, _ := w.checker.Charter().Amend(amendment) // it has the same amendments
	w.adopt(next)
	w.checker.Learn(all)
	for _, ch := range changes {
		w.logf("amendment %d: %s %s %v %v", next.Version(), ch.Kind, ch.Name, ch.Seats, ch.Rules)
		w.count("amendments: " + string(ch.Kind))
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

func (w *world) anyFirm() string { return w.charter.FirmName(charter.Firm(w.rand.IntN(w.firms))) }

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
	change := w.naming(charter.EvictServer, m)
	if !w.amend(change) && !w.amend(change, chartertest.AddServer(fmt.Sprint("s", len(w.members)+1), w.charter.FirmName(m.Firm))) {
		return
	}
	if w.chance(0.5) {
		w.after(w.between(0, 5*sec), func() {
			m.retired = true
			w.crash(m, 0)
		})
	}
}

func (w *world) changeClients() {
	if m := w.dispensable(); !m.Server {
		w.amend(w.naming(charter.RevokeClient, m))
	} else if w.chance(0.5) {
		w.amend(chartertest.AddClient(fmt.Sprint("c", len(w.members)+1), w.anyFirm()))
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

// reseatOne gives one seat to another server by a waiver, which loses nothing
// unless another of the shard's disks is lost or a seat moves meanwhile.
func (w *world) reseatOne() {
	shard := charter.Shard(w.rand.IntN(w.shards))
	seats := w.charter.Seats(shard)
	seats[w.rand.IntN(len(seats))] = pick(w, w.servers...).ID
	if w.chance(0.3) {
		w.rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	}
	w.waive(shard, seats)
}

func (w *world) waive(shard charter.Shard, seats [charter.Seats]charter.ID) {
	// A move that only its certifier knows of may overtake it too.
	_, moving := w.seen.certified[shardIndex{shard, w.charter.Roster(shard).Number}]
	kept := slices.DeleteFunc(w.seats(shard), func(m *member) bool { return !slices.Contains(seats[:], m.ID) || m.behind || m.rogue && w.exposed(m) })
	if !w.amend(w.charter.Waiver(shard, seats)) {
		return
	}
	waiver := rupture{mishap{overtaken, w.now}, uint64(w.charter.Version())}
	w.seen.waivers[shard] = append(w.seen.waivers[shard], waiver)
	if moving {
		w.mayLose(shard, overtaken, w.now, waiver.waiver)
	} else if len(kept) < 2 {
		w.mayLose(shard, "a waiver kept fewer than two sound replicas", w.now, waiver.waiver)
	}
	// Until it has caught up, a seat may need the one disk that shares a write with the old holder.
	for _, m := range w.seats(shard) {
		m.behind = true
	}
}

// intervene does what the operators' guide says when something has not healed: it
// reseats a shard that waits, and closes a challenge that stands over a lost log.
func (r *reckoning) intervene(owed []int) {
	for shard := range charter.Shard(r.shards) {
		if owed[shard] > 0 && r.mustWait(shard) != "" && !r.seen.intervened[shard] {
			if seats, ok := r.soundSeats(shard); ok {
				r.seen.intervened[shard], r.seen.intervenedAt = true, r.now
				r.waive(shard, seats)
			}
		}
	}
	for _, m := range r.honest(r.members) {
		for _, f := range m.process.docket().Files() {
			if ch, ok := f.Item.(*evidence.Challenge); ok && !r.member(ch.Accused).rogue && r.mustStand(ch) != "" {
				r.seen.intervenedAt = r.now
				r.amend(chartertest.Close(r.charter, ch.Accused, ch.Audit.Target.Stream.Incarnation))
			}
		}
	}
}

// soundSeats returns a shard's seats with honest servers in place of the others.
func (w *world) soundSeats(shard charter.Shard) (seats [charter.Seats]charter.ID, ok bool) {
	honest, firms := w.honest(w.servers), map[charter.Firm]bool{}
	for i, m := range w.seats(shard) {
		if slices.Contains(honest, m) {
			seats[i], firms[m.Firm] = m.ID, true
		}
	}
	for _, m := range honest {
		if i := slices.Index(seats[:], 0); i >= 0 && !firms[m.Firm] && m.standing() == charter.Active {
			seats[i], firms[m.Firm] = m.ID, true
		}
	}
	return seats, len(firms) == charter.Seats
}
