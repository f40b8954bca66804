package store

import (
	"cmp"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A fill brings only each record's newest version. Every other version was replaced by one on the shard's
// chain. So the copy follows that chain back through the entries that it did not run, and takes what each
// version replaced, with its value if that has not expired.

// A versionGap is the part of the chain that is still to be followed: from a link back to the entry after above.
type versionGap struct {
	from  reference.Link
	above uint64
}

func (g *versionGap) append(b []byte) []byte { return wire.AppendUint(g.from.Append(b), g.above) }

func (g *versionGap) read(r *wire.Reader) {
	g.from.Read(r)
	g.above = r.Uint()
}

// A versionsWant asks for the part of a gap that has not expired.
type versionsWant struct {
	versionGap
	reference.Horizon
}

func (w *versionsWant) append(b []byte) []byte {
	return appendNumbers(w.versionGap.append(append(b, wantVersions)), w.Values, w.Versions)
}

func (w *versionsWant) read(r *wire.Reader) {
	w.versionGap.read(r)
	readNumbers(r, &w.Values, &w.Versions)
}

func (w *versionsWant) isOpen() bool { return w.from.Index > w.above && w.from.Revision >= w.Versions }

func (c *Copy) versionsWant() versionsWant {
	if c.missing == (versionGap{}) {
		return versionsWant{}
	}
	return versionsWant{c.missing, c.horizon().Max(c.passedOver)}
}

// missVersions notes a new gap. If an older one is still open, the new one reaches down to its end.
func (c *Copy) missVersions(from reference.Link, above uint64) {
	if w := c.versionsWant(); w.isOpen() {
		above = w.above
	}
	c.missing, c.followed = versionGap{from, above}, 0
}

// VersionsWant returns what to ask another server's [Copy.Supply] for, to get the old versions and values that
// a fill left out. It is nil if none is missing.
func (c *Copy) VersionsWant() []byte {
	if w := c.versionsWant(); w.isOpen() {
		return w.append(nil)
	}
	return nil
}

// NextMissing returns the version from which [Copy.VersionsWant] asks.
func (c *Copy) NextMissing() reference.Link { return c.missing.from }

// PassOver says that no server can answer [Copy.VersionsWant]. The copy then goes on without the values, and at the next call without
// the versions. It reports whether it does: only if they may have expired unrecorded, or are from before a revision at which the shard was recovered.
func (c *Copy) PassOver(recovered uint64) bool {
	w, gone := c.versionsWant(), c.doubted().Max(reference.Horizon{Values: recovered, Versions: recovered})
	switch next := w.from.Revision; {
	case w.Values <= next && next < gone.Values:
		c.passedOver.Values = next + 1
	case next < gone.Versions:
		c.passedOver.Versions = next + 1
	default:
		return false
	}
	w = c.versionsWant()
	c.noteExpiry(w)
	c.keepGap(w)
	return true
}

// keepGap stores how far the chain has been followed.
func (c *Copy) keepGap(w versionsWant) {
	if c.missing = w.versionGap; !w.isOpen() {
		c.missing = versionGap{} // or a longer history would open it again
	}
	c.touch()
}

// HasVersionsThrough reports whether the copy has every version that has not expired, up to an entry.
func (c *Copy) HasVersionsThrough(index uint64) bool {
	return c.ran.Index >= max(index, 1) && !c.diverged && c.VersionsWant() == nil
}

// A stint is as much of the chain as one reply has. Supplier and taker count it alike. But a supplier may stop after maxWanted steps.
type stint struct{ steps, replaced, bytes int }

func (s *stint) add(v *reference.Version, row versionRow) {
	if s.steps, s.bytes = s.steps+1, s.bytes+len(row); v.OfKey.Revision != 0 {
		s.replaced++
	}
}

// isOver leaves half of a reply for the rest, or [pieces.verdict] could find an honest one short.
func (s *stint) isOver() bool {
	const longestStep = reference.MaxVersion + reference.SaltSize
	return s.steps == maxSteps || s.replaced == maxWanted || s.bytes+longestStep+4*maxSteps > fullReply/2
}

// supplyVersions first follows the chain, whose rows lie together. What those replaced lies all over the disk.
func (c *Copy) supplyVersions(out *reply, w versionsWant, steps int) {
	var replaced []reference.Link
	var hasExpired []bool
	chain := lookBack{Copy: c}
	for s := new(stint); !s.isOver() && w.isOpen() && s.steps < steps; {
		v, row := chain.version(w.from)
		if v == nil {
			c.store.hasMissed = true
			break
		}
		out.add(true, row)
		s.add(v, row)
		if v.OfKey.Revision != 0 {
			replaced, hasExpired = append(replaced, v.OfKey), append(hasExpired, v.Revision < w.Values)
		}
		w.from = v.OfShard
	}
	c.supplyRecords(out, replaced, make([]address, len(replaced)), hasExpired)
}

// VersionsTake takes a reply to [Copy.VersionsWant], as [Copy.FillTake] does. The copy itself judges what has
// expired, so no supplier can make it pass over a version by withholding it. With no second opinion it stops at the first expired value.
func (c *Copy) VersionsTake(reply []byte, second *SecondOpinion) error {
	w := c.versionsWant()
	if !w.isOpen() {
		return nil
	}
	p, err := readReply(reply)
	if err != nil {
		return err
	}
	replaced := replacements{copy: c, index: c.stored.Index}
	var s stint
	awaitsOpinion := false
	for !s.isOver() && w.isOpen() {
		v, row := p.version(w.from)
		if v == nil {
			break
		}
		withValue := v.Revision >= w.Values
		if awaitsOpinion = !withValue && !second.covers(v.OfKey, s); awaitsOpinion || !c.takeReplaced(p, v.OfKey, withValue, second) {
			break
		}
		s.add(v, row)
		replaced.add(v.OfKey, v.Write.Key, 0, v.Revision)
		w.from, c.followed = v.OfShard, v.Revision
		c.noteExpiry(w)
	}
	replaced.flush()
	c.keepGap(w)
	return cmp.Or(c.store.err, p.verdict(awaitsOpinion || s.isOver() || s.steps >= maxWanted || !w.isOpen()))
}

// takeReplaced stores a version that was replaced, if there was one, and reports whether the reply has it.
func (c *Copy) takeReplaced(p *pieces, l reference.Link, withValue bool, second *SecondOpinion) bool {
	if l.Revision == 0 {
		return true
	}
	f, ok := p.fetch(l, withValue)
	if !ok {
		return false
	}
	if !withValue {
		f.row = second.judge(f)
	}
	c.fetchedClock = max(c.fetchedClock, l.Revision) // even if this copy has run it: that it was replaced is another's word
	if c.verifiedSlot(l) == 0 {
		c.writeFetched(f)
	}
	return true
}
