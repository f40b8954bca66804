package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/keys"
)

// ErrNeededCopy reports an amendment that does without a server whose copy of a shard may be the best that is left.
var ErrNeededCopy = errors.New("its copy may be the only whole one")

// surveyEvery is how often the servers are asked again, until they and the client know the same charter.
const surveyEvery = 250 * time.Millisecond

// NeedsCheck reports whether an amendment can do harm that only the running servers can tell of.
func NeedsCheck(a charter.Amendment) bool {
	return slices.ContainsFunc(a.Changes, func(ch charter.Change) bool {
		switchesRules := ch.Kind == charter.SetTerm && ch.Name == "rules"
		return switchesRules || ch.Kind == charter.WaiveGrant || ch.Kind == charter.Restore || ch.Kind == charter.EvictServer
	})
}

// StartingCharter returns what a member goes by when it is started on a file, of which whole is the charter. A member spreads
// all that it has, so this ends before the first unpublished amendment that needs a check. It learns that from the servers once they have it.
//
// The exception is an amendment that enrols the member. That is safe with it, since no server that lacks that amendment will speak to it.
// A restore is left out too. A server takes that from the file only if its disk is prepared for one.
func StartingCharter(file *charter.Draft, whole *charter.Charter, key *keys.Private) *charter.Charter {
	for _, a := range file.Amendments[file.Published():] {
		if before := whole.At(a.Number - 1); NeedsCheck(a) && before.Owner(key) != nil {
			start, _ := before.Moved(whole.AllMoves()...) // those that follow a waiver are of no use before it
			return start
		}
	}
	return whole
}

// CheckReady asks the servers whether the amendments of a charter that they lack are safe to spread. It refuses
//
//   - a switch to rules that some server is not known to have, as such a server would stop;
//   - a waiver for a shard that has moved since it was proposed ([charter.ErrLate]);
//   - and last, to evict or unseat a server that a shard cannot yet do without ([ErrNeededCopy]).
//
// It waits until ctx ends for servers that do not answer. No server's word shows that an amendment
// is spreading already: only its arrival does.
func (c *Client) CheckReady(ctx context.Context, next *charter.Charter) error {
	amendments := next.Draft().Amendments
	unknown := func(live *charter.Charter) []charter.Amendment {
		if known := next.At(live.Version()); known == nil || known.Hash() != live.Hash() {
			return nil // nothing is new, or the two conflict and nothing will be learnt
		}
		return amendments[live.Version():]
	}
	if !slices.ContainsFunc(unknown(c.Charter()), NeedsCheck) {
		return nil
	}
	s := c.survey(ctx, next)
	fresh := unknown(s.live)
	if !slices.ContainsFunc(fresh, NeedsCheck) {
		return nil
	}
	for _, check := range []func() error{s.checkRules, s.checkHeard, func() error { return s.checkTimely(fresh) }, s.checkCopies} {
		if err := check(); err != nil {
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
	}
	return nil
}

// A survey is what the servers have said, the charter that they go by, and the one that they are to be given.
type survey struct {
	servers    []ServerStatus
	live, next *charter.Charter
}

// survey polls the servers until the client has the amendments and moves of all that matter, or ctx ends.
func (c *Client) survey(ctx context.Context, next *charter.Charter) *survey {
	s := &survey{live: c.Charter(), next: next}
	var first uint64
	c.call(func() { first = c.session.Poll() })
	lagging := func(server ServerStatus) bool {
		return !s.gone(server) && (!server.Reachable || server.Digest != s.live.Digest())
	}
	for {
		round, cancel := context.WithTimeout(ctx, surveyEvery)
		c.Poll(round)
		c.call(func() { s.servers, s.live = c.status(first).Servers, c.Charter() })
		if ctx.Err() != nil || !slices.ContainsFunc(s.servers, lagging) {
			cancel()
			return s
		}
		<-round.Done()
		cancel()
	}
}

func exposed(server ServerStatus) bool { return server.State == dispute.Exposed.String() }

// gone reports whether a server will have no part in the union.
func (s *survey) gone(server ServerStatus) bool {
	m := s.next.Member(server.ID)
	return m == nil || m.Standing == charter.Evicted || s.next.Retired(m.ID) && s.live.Retired(m.ID) || exposed(server)
}

func (s *survey) checkRules() error {
	if s.next.Rules() <= s.live.Rules() {
		return nil
	}
	var unready []string
	for _, server := range s.servers {
		switch {
		case s.gone(server):
		case !server.Reachable:
			unready = append(unready, server.Name+" does not answer")
		case server.Build.Rules < s.next.Rules():
			unready = append(unready, fmt.Sprintf("%s knows them only up to %d", server.Name, server.Build.Rules))
		}
	}
	if len(unready) == 0 {
		return nil
	}
	const most = 8
	return fmt.Errorf("%d servers are not ready for version %d of the rules (%s): have their firms upgrade and start them, or evict them in the same amendment",
		len(unready), s.next.Rules(), strings.Join(unready[:min(len(unready), most)], ", "))
}

// checkHeard demands answers from two firms, since one could keep a move to itself.
func (s *survey) checkHeard() error {
	firms := map[string]bool{}
	for _, server := range s.servers {
		if server.Reachable && !exposed(server) {
			firms[server.Firm] = true
		}
	}
	if len(firms) < 2 {
		return fmt.Errorf("servers of %d firms have answered, and it takes two to tell who holds the shards now: check that they run, and that they know this client", len(firms))
	}
	return nil
}

func (s *survey) checkTimely(amendments []charter.Amendment) (err error) {
	c, moves := s.live, s.next.AllMoves()
	for i := range amendments {
		c, _ = c.Moved(moves...) // those that follow a waiver are of no use before it
		if err := c.CheckTimely(&amendments[i]); err != nil {
			return fmt.Errorf("%w. Have every firm destroy this file, fetch the charter into an earlier one, and propose it anew if the shard still needs it", err)
		}
		if c, err = c.Preview(&amendments[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkCopies looks at each server that is to be evicted or unseated. A proven liar's copy is not worth keeping.
func (s *survey) checkCopies() error {
	byID := map[charter.ID]ServerStatus{}
	for _, server := range s.servers {
		byID[server.ID] = server
	}
	for _, server := range s.servers {
		for _, shard := range s.live.EverHeld(server.ID) {
			if lacking, needed := s.needs(shard, server, byID); needed && !exposed(server) {
				return fmt.Errorf("shard %d cannot do without %s yet, as %w: these are to go too, are exposed, have not caught up, have no leader, or do not answer: %s",
					shard, server.Name, ErrNeededCopy, strings.Join(lacking, ", "))
			}
			if unsure := s.unsureWithout(shard, server, byID); len(unsure) > 0 {
				return fmt.Errorf("shard %d cannot do without %s yet, as %w: these are to go too, do not answer, still wait for a holder that a waiver left out, "+
					"or have not caught up since a reboot or a lost disk: %s", shard, server.Name, ErrNeededCopy, strings.Join(unsure, ", "))
			}
			if s.needsVersions(shard, server, byID) {
				return fmt.Errorf("shard %d cannot do without %s yet, as %w: it says that it keeps older versions, and no two holders say that they have them all",
					shard, server.Name, ErrNeededCopy)
			}
		}
	}
	return nil
}

// unsureWithout names the holders that keep a server from being evicted, as it may have the last honest copy of a confirmed write.
// That is so of any that has held the shard, until two other holders are sure that they have every such write. Beside a proven liar one will do.
func (s *survey) unsureWithout(shard charter.Shard, server ServerStatus, byID map[charter.ID]ServerStatus) (unsure []string) {
	if !s.evicts(server.ID) || exposed(server) {
		return nil
	}
	sure, wanted := 0, 2
	for _, id := range s.live.Seats(shard) {
		switch holder := byID[id]; {
		case id == server.ID:
		case exposed(holder):
			wanted = 1
		case slices.Contains(holder.Intact, shard) && s.next.Member(id).Standing != charter.Evicted:
			sure++
		default:
			unsure = append(unsure, holder.Name)
		}
	}
	if sure >= wanted {
		return nil
	}
	return unsure
}

// needsVersions reports whether a server that is to be evicted may have the only copy of some of a shard's history. Nobody would ask it again.
func (s *survey) needsVersions(shard charter.Shard, server ServerStatus, byID map[charter.ID]ServerStatus) bool {
	complete, gaps := 0, false
	for _, id := range s.live.Seats(shard) {
		switch holder := byID[id]; {
		case s.gone(holder):
		case slices.Contains(holder.Gaps, shard):
			gaps = true
		case slices.Contains(holder.Whole, shard):
			complete++
		}
	}
	keeps := slices.Contains(server.Spares, shard) || slices.Contains(server.Kept, shard)
	_, seated := s.live.SeatOf(shard, server.ID)
	isEmpty := slices.ContainsFunc(server.Empty, func(e EmptyLog) bool { return e.Shard == shard })
	holds := gaps && seated && server.Reachable && !isEmpty && !exposed(server) // one that is catching up still has its versions
	return (keeps || holds) && complete < 2 && s.evicts(server.ID)
}

func (s *survey) evicts(id charter.ID) bool {
	return s.next.Member(id).Standing == charter.Evicted && s.live.Member(id).Standing != charter.Evicted
}

// needs reports whether a shard cannot do without a server, and names the other holders that cannot stand in for it.
func (s *survey) needs(shard charter.Shard, server ServerStatus, byID map[charter.ID]ServerStatus) (lacking []string, needed bool) {
	isWhole := func(id charter.ID) bool { // an evicted leader may never learn that its term has ended
		return slices.Contains(byID[id].Whole, shard) && !exposed(byID[id]) && s.live.Member(id).Standing != charter.Evicted
	}
	isSound := func(id charter.ID) bool { return slices.Contains(byID[id].Sound, shard) && !exposed(byID[id]) }
	waived := s.next.Roster(shard).Waiver() > uint64(s.live.Version())
	stays := func(id charter.ID) bool {
		_, seated := s.next.SeatOf(shard, id)
		return s.next.Member(id).Standing != charter.Evicted && (seated || !waived)
	}
	whole, staying, soundStays := 0, 0, false
	for _, id := range s.live.Seats(shard) {
		if stays(id) && !exposed(byID[id]) {
			staying++
		}
		soundStays = soundStays || isSound(id) && stays(id)
		if isWhole(id) && stays(id) {
			whole++
		} else if id != server.ID {
			lacking = append(lacking, s.live.Member(id).Name)
		}
	}
	_, holds := s.live.SeatOf(shard, server.ID)
	switch evicted := s.evicts(server.ID); {
	case evicted && holds && !waived && staying < 2: // no seat could move, whether it is gone or only answers late
		return lacking, true
	case evicted && isWhole(server.ID): // one other's word that it is whole is not enough
		return lacking, whole < 2
	case waived && !soundStays && (evicted || isSound(server.ID) && !stays(server.ID)): // without a leader nobody is whole
		return lacking, true
	case waived: // it passes over a better copy
		return lacking, !stays(server.ID) && isWhole(server.ID) && whole == 0
	default: // nothing can ever seat it again, and a waiver may yet want to
		return lacking, evicted && whole == 0
	}
}
