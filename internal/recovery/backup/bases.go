package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/server/member"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Base is where a shard begins in a successor union.
type Base struct {
	ranking.Rank
	Origin charter.Origin
	From   []*Manifest // the copies that it takes; none if no copy has the shard
	// IsWhole says that it has every acknowledged write: it ends at the last vouch on a member's surviving disk, and no later epoch can have served.
	IsWhole bool
	// WholeUntil is the time after which writes may be lost otherwise, or zero if that is not known.
	WholeUntil time.Time
	// InDoubt are the restores of which any may be the last that served, if the copies do not show which. The newest is first.
	InDoubt []*charter.Recovery
}

// Bases returns the charter with the amendments in some manifests, and where each of its shards can begin again. It gives each described disk its server's name.
// It is given the restores that the firms know to be their shards' last to have served.
func Bases(c *charter.Charter, manifests []*Manifest, served ...Restore) (_ *charter.Charter, bases []Base, err error) {
	for _, m := range manifests {
		if c, err = m.amend(c); err != nil {
			return nil, nil, err
		}
		if m.Kept && c.Is(m.Owner, charter.Server) { // a stopped server's disk has only its number
			m.Server = c.Called(m.Owner)
		}
	}
	for _, r := range served {
		if int(r.Shard) >= c.Shards() {
			return nil, nil, fmt.Errorf("the union has no shard %d", r.Shard)
		}
	}
	checker := charter.NewChecker(c)
	for s := range charter.Shard(c.Shards()) {
		var copies []*shardCopy
		for _, m := range manifests {
			if remains, ok := m.Shards[s]; ok {
				opened := &shardCopy{in: m}
				if err := opened.open(checker, s, remains); err != nil {
					return nil, nil, fmt.Errorf("what the manifest of %q says of shard %d is not genuine (%w): leave it out", m.Server, s, err)
				}
				copies = append(copies, opened)
			}
		}
		saidEra, err := eraSaidToHaveServed(c, s, copies, served)
		if err != nil {
			return nil, nil, err
		}
		base := orBeforeUnservedEra(c, s, copies, saidEra, chooseBase(c, s, copies, saidEra))
		_, base.InDoubt = usedRestore(c, s, copies, saidEra)
		base.WholeUntil = wholeUntil(copies, base.Rank)
		bases = append(bases, base)
	}
	return c, bases, nil
}

// wholeUntil returns the latest time that a receipt on the way to a base shows.
func wholeUntil(copies []*shardCopy, base ranking.Rank) (latest time.Time) {
	for _, c := range copies {
		for _, shown := range []Base{c.receipt, c.beyond} {
			isOnTheWay := shown.Era == base.Era && shown.Index <= base.Index || shown.Point == base.Point
			if isOnTheWay && shown.WholeUntil.After(latest) {
				latest = shown.WholeUntil
			}
		}
	}
	return latest
}

// amend returns a charter with the manifest's amendments. The copy may be of that union or of any that it succeeds, since all those can be adopted.
func (m *Manifest) amend(c *charter.Charter) (*charter.Charter, error) {
	own := c
	for own != nil && own.Union().String() != m.Union {
		own = own.Predecessor()
	}
	if own == nil {
		return nil, fmt.Errorf("the copy of %q is of neither the charter's union nor one that it succeeds: if that disk has been adopted, give the manifest from before; otherwise check the charter", m.Server)
	}
	for _, a := range m.Amendments {
		switch next, err := own.Amend(a); {
		case err != nil:
			return nil, fmt.Errorf("the copy of %q does not fit the charter: %w", m.Server, err)
		case own == c:
			own, c = next, next
		case next != own:
			return nil, fmt.Errorf("the copy of %q has an amendment that an earlier succession has dropped, and so cannot be adopted: keep it, and leave it out", m.Server)
		}
	}
	return c, nil
}

// A shardCopy is a [member.Remains] whose signatures are checked.
type shardCopy struct {
	in        *Manifest
	receipt   Base
	beyond    Base
	epoch     epoch.Certified
	tail      ranking.Tail
	stretches []stretch
	trails    []*frame.Trail

	served          epoch.Certified
	servedTail      ranking.Tail
	isStranded      bool
	frozenStretches []stretch
	rewindsTo       uint64
	// provenIn are the epochs of the proofs of receipt and beyond. They stand for served, which an older manifest lacks.
	provenIn []epoch.Epoch
	missed   []*charter.Recovery // the restores between the era of its records and that of its epoch
}

// A stretch is a part of a ledger. It has no gap.
type stretch struct {
	after, final reference.Point
	trail        []reference.Point // those after final
}

func (c *shardCopy) open(checker *charter.Checker, s charter.Shard, remains member.Remains) (err error) {
	ofReceipt, ofBeyond := s, s
	c.isStranded = remains.Stranded && c.in.Kept
	c.rewindsTo = remains.RewindsTo
	all := make([]stretch, len(remains.Stretches)+len(remains.FrozenStretches))
	for i, encoded := range slices.Concat(remains.Stretches, remains.FrozenStretches) {
		err = cmp.Or(err, decode(encoded, all[i].read))
	}
	c.stretches, c.frozenStretches = all[:len(remains.Stretches)], all[len(remains.Stretches):]
	if err == nil && len(remains.Receipt) > 0 {
		ofReceipt, c.receipt, err = c.openRank(checker, remains.Receipt)
	}
	if err == nil && len(remains.Beyond) > 0 {
		ofBeyond, c.beyond, err = c.openRank(checker, remains.Beyond)
	}
	if c.epoch.Shard = s; err == nil {
		c.tail, err = c.openEpoch(checker, &c.epoch, remains.Epoch, remains.Tail)
	}
	if c.served.Shard = s; err == nil {
		c.servedTail, err = c.openEpoch(checker, &c.served, remains.Served, remains.ServedTail)
	}
	for _, encoded := range remains.Trails {
		t, bad := frame.OpenTrail(ranking.CheckerOf(checker, ranking.EpochOf(encoded).Era), encoded)
		if err = cmp.Or(err, bad); t.Epoch.Shard == s {
			c.trails = append(c.trails, t)
		}
	}
	if err == nil && (ofReceipt != s || ofBeyond != s || c.epoch.Shard != s || c.served.Shard != s) {
		err = errors.New("it is of another shard")
	}
	c.missed = slices.DeleteFunc(ranking.LossyRestores(checker.Charter(), s), func(r *charter.Recovery) bool { return r.Era <= c.receipt.Era || r.Era > c.epoch.Era })
	return err
}

func (c *shardCopy) openRank(checker *charter.Checker, proof []byte) (charter.Shard, Base, error) {
	var e epoch.Epoch
	e.Read(wire.NewReader(proof)) // either kind of proof begins with its epoch
	c.provenIn = append(c.provenIn, e)
	s, rank, err := ranking.OpenRank(checker, proof)
	return s, Base{Rank: rank, Origin: ranking.EpochOf(proof), From: []*Manifest{c.in}, WholeUntil: ranking.WholeUntil(proof)}, err
}

// openEpoch decodes and checks an epoch, and returns the copy's tail there. Either may be left out.
func (c *shardCopy) openEpoch(checker *charter.Checker, e *epoch.Certified, encoded, tail []byte) (ranking.Tail, error) {
	if err := decode(encoded, e.Read); err != nil || len(encoded) == 0 {
		return nil, err
	}
	checker = ranking.CheckerOf(checker, e.Era)
	if err := e.Check(checker); err != nil || len(tail) == 0 {
		return nil, err
	}
	return ranking.OpenTail(checker, tail, e.Shard, e.Number, e.Seats.Servers())
}

// decode reads a field, unless it is left out.
func decode(field []byte, read func(*wire.Reader)) error {
	if len(field) == 0 {
		return nil
	}
	r := wire.NewReader(field)
	read(r)
	return r.Done()
}

func (s *stretch) read(r *wire.Reader) {
	s.after.Read(r)
	s.final.Read(r)
	p := s.final
	for _, digest := range r.Hashes(member.MaxTrail) {
		p = p.Next(digest)
		s.trail = append(s.trail, p)
	}
}

// recordsAt returns the copies that together can work out the records at a point of an era's ledger, or after it, given the newest receipt.
func recordsAt(copies []*shardCopy, receipt Base, era int, p reference.Point) (from []*Manifest, ok bool) {
	for p.Index > 0 && receipt.Point != p && (receipt.Era != era || receipt.Index < p.Index) {
		lowest, in := p, (*Manifest)(nil)
		for _, c := range copies {
			for _, s := range c.stretches {
				leadsThere := c.epoch.Era == era && s.final.Index >= p.Index && !c.mayHaveGivenUp(s, p) || s.final == p || slices.Contains(s.trail, p)
				if leadsThere && s.after.Index < lowest.Index {
					lowest, in = s.after, c.in
				}
			}
		}
		if in == nil {
			return nil, false
		}
		p, from = lowest, append(from, in)
	}
	return append(from, receipt.From...), true
}

// mayHaveGivenUp reports whether a stretch may have an entry at a point's index that a restore has given up.
// A copy can know the restore's era for a while before it finds that its own ledger is not that era's.
func (c *shardCopy) mayHaveGivenUp(s stretch, p reference.Point) bool {
	return s.final.Index <= c.receipt.Index && slices.ContainsFunc(c.missed, func(r *charter.Recovery) bool { return r.BaseIndex < p.Index })
}

// chooseBase begins at the newest receipt. It goes on to the base of the newest epoch, to stand-ins' receipts, and to members' tails,
// as far as the copies together have the records and the ledger. If the union is itself a successor, its own base is a floor too.
func chooseBase(union *charter.Charter, s charter.Shard, copies []*shardCopy, saidEra int) (base Base) {
	var newest epoch.Epoch
	for _, c := range copies {
		if c.receipt.Compare(base.Rank) > 0 {
			base = c.receipt
		}
		if cmp.Or(cmp.Compare(c.epoch.Era, newest.Era), cmp.Compare(c.epoch.Number, newest.Number)) > 0 { // a successor counts epochs afresh
			newest = c.epoch.Epoch
		}
	}
	receipt := base
	extend := func(to reference.Point, in uint64, from []*Manifest) {
		rank, origin := ranking.Rank{Era: newest.Era, Point: to}, charter.Origin{Era: newest.Era, Epoch: in}
		if rank.Compare(base.Rank) > 0 && len(from) > 0 {
			base = Base{Rank: rank, Origin: origin, From: from}
		} else if rank == base.Rank && origin.Compare(base.Origin) > 0 {
			base.Origin = origin
		}
	}
	if from, ok := recordsAt(copies, receipt, newest.Era, newest.Base); ok {
		extend(newest.Base, newest.Number, from)
	}
	for _, c := range copies {
		if from, ok := recordsAt(copies, receipt, newest.Era, c.beyond.Point); ok && c.beyond.Era == newest.Era {
			extend(c.beyond.Point, c.beyond.Origin.Epoch, from)
		}
		for _, t := range c.trails {
			for _, p := range t.Points() {
				if from, ok := recordsAt(copies, receipt, newest.Era, p); ok && t.Epoch.Era == newest.Era {
					extend(p, t.Epoch.Number-1, from)
				}
			}
		}
	}
	// A leader's word alone is taken only if no follower's disk is left, just as a survivor's would be.
	hasSurvivor := false
	for _, seconded := range [...]bool{true, false} {
		for _, t := range lastTails(copies, &newest, base.Index) {
			isOld := receipt.Era == newest.Era && t.Point().Index < receipt.Index
			if from, ok := recordsAt(copies, receipt, newest.Era, t.Point()); ok && !isOld && t.IsSeconded() == seconded {
				extend(t.Point(), t.Tail[0].Epoch, from)
				hasSurvivor = hasSurvivor || t.in.Kept
			}
		}
		if hasSurvivor {
			base.Origin.TrimsLeader = seconded && slices.ContainsFunc(lastTails(copies, &newest, receipt.Index), func(t shownTail) bool {
				return !t.IsSeconded() && t.Tail[0].Epoch == base.Origin.Epoch && t.Point().Index > base.Index
			})
			break
		}
	}
	if first := epoch.First(union, s); newest.Era < first.Era && base.Index < first.Base.Index {
		if from, ok := recordsAt(copies, receipt, receipt.Era, first.Base); ok {
			base = Base{Rank: ranking.Rank{Era: first.Era, Point: first.Base}, Origin: charter.Origin{Era: first.Era}, From: from}
		}
	}
	used, _ := usedRestore(union, s, copies, saidEra)
	if kept, ok := keptBase(union, used, copies, base); ok {
		return kept
	}
	base.IsWhole = hasSurvivor && isLast(union, &newest, copies)
	base.Origin.IsWhole = base.IsWhole
	return base
}

// isLast reports whether no epoch can have served after one. Any two members can close it without the third, so it takes
// the surviving disks of two that know of no later one. A `recover` needs neither of those.
func isLast(union *charter.Charter, e *epoch.Epoch, copies []*shardCopy) bool {
	present := *e
	if first := epoch.First(union, e.Shard); e.Era < first.Era {
		present = first
	}
	if r := union.NewestRecovery(e.Shard); r != nil && r.Era > present.Era && r.Epoch >= present.Number {
		return false
	}
	members := map[charter.ID]bool{}
	for _, c := range copies {
		isOwnDisk := c.in.Kept && c.in.Union == union.Union().String() // one that was never adopted knows of none of this union's epochs
		if isOwnDisk && c.tail != nil && c.epoch.Epoch == *e && present.Seats.Has(c.tail.Holder()) {
			members[c.tail.Holder()] = true
		}
	}
	return len(members) >= 2
}

type shownTail struct {
	ranking.Tail
	in *Manifest
}

// lastTails returns those of the newest epoch. But if nobody has reached its base, and one of its members is stranded, it has never served.
// They are then those of the last epoch that has. The tail of any earlier one may have been abandoned.
func lastTails(copies []*shardCopy, newest *epoch.Epoch, reached uint64) (tails []shownTail) {
	var served uint64
	neverServed := false
	for _, c := range copies {
		for _, e := range append([]epoch.Epoch{c.served.Epoch}, c.provenIn...) {
			if e.Era == newest.Era {
				served = max(served, e.Number)
			}
		}
		neverServed = neverServed || c.isStranded && c.epoch.Epoch == *newest && reached < newest.Base.Index
	}
	for _, c := range copies {
		if c.tail != nil && c.epoch.Epoch == *newest {
			tails = append(tails, shownTail{c.tail, c.in})
		}
		if c.servedTail != nil && neverServed && c.served.Number == served && c.served.Era == newest.Era {
			tails = append(tails, shownTail{c.servedTail, c.in})
		}
	}
	return tails
}
