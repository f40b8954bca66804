package session

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
)

// Advice is what the firms should sign to recover the shards that nothing else can help.
type Advice struct {
	// Amendment has the arguments of `ledgerwatch charter amend FILE`, or is "".
	Amendment string
	// Later are those of the amendments that must follow it, if one is not enough for all the shards.
	Later []string
	// Revived are its shards in which writes return that an earlier `recover` has given up. No disk has the others without those.
	Revived []charter.Shard
	// InDoubt has each shard that it restores, with the time after which acknowledged writes may be lost. That is zero if any may be.
	InDoubt map[charter.Shard]time.Time
	// PassedOver are the servers that say that they have more than it keeps. They supply nobody, or are named as gone.
	PassedOver []charter.ID
	// Awaited are the servers that must answer, or be named as gone, before some other shard can be recovered.
	Awaited []charter.ID
}

// roomToRecover is how many bytes of an amendment the recoveries may take. The rest is for evictions and signatures.
const roomToRecover = charter.MaxAmendment - 32<<10

// bytesBesideArgument is more than a recovery's kind, time and lengths take.
const bytesBesideArgument = 40

// NeededAmendment returns the first amendment of [Status.Advise].
func (s *Status) NeededAmendment(c *charter.Charter, gone ...charter.ID) string {
	return s.Advise(c, gone...).Amendment
}

// Advise says how to recover the shards.
// A member that does not answer may yet return with its disk, so its shards are left out unless it is among those gone for good.
// So is a shard with no survivor, while any server at all does not answer, or its best disk may yet get more from another.
func (s *Status) Advise(c *charter.Charter, gone ...charter.ID) (a Advice) {
	a.InDoubt = map[charter.Shard]time.Time{}
	var parts [][]string
	var evicted []charter.ID
	recovered, room := map[charter.Shard]bool{}, 0
	for _, h := range s.Stopped() {
		p := s.rescue(c, h, gone)
		arg, awaited := p.argument()
		a.Awaited = append(a.Awaited, without(awaited, a.Awaited)...)
		if arg == "" {
			continue
		}
		if passed := p.passedOver(p.best().Base.Point); p.survivor() == 0 && len(passed) > 0 {
			arg += "/without:" + strings.Join(called(c, passed), ",")
			a.PassedOver = append(a.PassedOver, without(passed, a.PassedOver)...)
		}
		if room < len(arg)+bytesBesideArgument {
			parts, room = append(parts, []string{"recover"}), roomToRecover
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], arg)
		room, recovered[h.Shard] = room-len(arg)-bytesBesideArgument, true
		evicted = append(evicted, without(p.toEvict(), evicted)...)
		if p.survivor() == 0 {
			a.InDoubt[h.Shard] = p.best().WholeUntil
		}
		if best := p.best(); p.survivor() == 0 && best.Base.Era < h.Era && ranking.MayRevive(c.At(min(h.Era, c.Version())), h.Shard, best.Base, best.Epoch) {
			a.Revived = append(a.Revived, h.Shard)
		}
	}
	if names := s.evictable(c, evicted, recovered); len(names) > 0 {
		parts[len(parts)-1] = append(parts[len(parts)-1], "--evict", strings.Join(names, ","))
	}
	for i, words := range parts {
		if i == 0 {
			a.Amendment = strings.Join(words, " ")
		} else {
			a.Later = append(a.Later, strings.Join(words, " "))
		}
	}
	return a
}

// argument returns that of the shard's `recover`. If there is none for now, it returns any servers for which that waits.
func (p *rescue) argument() (arg string, awaited []charter.ID) {
	if !p.isNeeded() {
		return "", nil
	}
	if survivor := p.survivor(); survivor != 0 && p.awaitsDiscarding() {
		return "", nil
	} else if survivor != 0 {
		return fmt.Sprintf("%d/%d/%s", p.Shard, p.Epoch, p.charter.Called(survivor)), nil
	}
	if awaited = p.unheard(); len(awaited) > 0 || p.CheckGathered(p.charter) != nil || p.isUnderWay() {
		return "", awaited
	}
	if seats, base := p.reseat(); len(seats) == charter.Seats {
		arg = fmt.Sprintf("%d/%d/%s/%s", p.Shard, p.Epoch, strings.Join(seats, ","), base.Base())
	}
	return arg, nil
}

// unheard returns the servers that have not said what they have, and are not named as gone. Any that was once a member may have the last copy.
// So may one that is evicted, unless a later key answers for it.
func (p *rescue) unheard() (ids []charter.ID) {
	for _, s := range p.status.Servers {
		m := p.charter.Member(s.ID)
		hasHeir := m.Standing == charter.Evicted && p.charter.Replaces(p.charter.Named(m.Name).ID, s.ID)
		if (!s.Reachable || s.Starting) && !slices.Contains(p.gone, s.ID) && !hasHeir {
			ids = append(ids, s.ID)
		}
	}
	return append(ids, without(p.silenced(), ids)...)
}

// silenced returns the members that were evicted beside a `recover` which must be signed again, and are not named as gone now. They may be back unheard.
func (p *rescue) silenced() []charter.ID {
	r := p.charter.NewestRecovery(p.Shard)
	if r == nil || r.Survivor != 0 || r.Era <= p.Era || r.Epoch != p.Epoch {
		return nil
	}
	return slices.DeleteFunc(without(p.charter.At(r.Era).Evicts(), p.gone), func(id charter.ID) bool { return !slices.Contains(p.Members[:], id) })
}

// toEvict returns the members that are gone. For all that is known they still vouch in the epoch,
// and while they are its candidates no other server of their firms can be.
func (p *rescue) toEvict() []charter.ID {
	return slices.DeleteFunc(slices.Clone(p.Members[:]), func(id charter.ID) bool {
		return !p.isGone(id) || p.charter.Member(id).Standing == charter.Evicted
	})
}

// evictable returns the names of as many of some servers as the charter and the council will let go beside those recoveries.
// The union must keep enough firms, and each other shard two members.
func (s *Status) evictable(c *charter.Charter, servers []charter.ID, recovered map[charter.Shard]bool) (names []string) {
	a := &charter.Amendment{Number: c.Version() + 1}
	for _, id := range slices.Sorted(slices.Values(servers)) {
		a.Changes = append(a.Changes, charter.Change{Kind: charter.EvictServer, Name: c.Member(id).Name, Key: c.Member(id).Key.String()})
		next, err := c.Preview(a)
		isStranded := func(h ShardStatus) bool {
			isOtherEvicted := func(other charter.ID) bool { return other != id && next.Member(other).Standing == charter.Evicted }
			return !recovered[h.Shard] && slices.Contains(h.Members[:], id) && slices.ContainsFunc(h.Members[:], isOtherEvicted)
		}
		if err != nil || slices.ContainsFunc(s.Shards, isStranded) {
			a.Changes = a.Changes[:len(a.Changes)-1]
		} else {
			names = append(names, c.Called(id))
		}
	}
	slices.Sort(names)
	return names
}
