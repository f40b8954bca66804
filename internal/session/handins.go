package session

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Of the vouches that one firm's servers have brought, a session keeps keptHandIns, and sends resentHandIns again in each round.
const keptHandIns, resentHandIns = 1024, 64

// handIns are the vouches that ended in no result, and that no server of another firm than the signer's has judged yet.
//
// Attack: a member lies while the other two are cut off. Defence: the client sends the lie again for as long as they keep the ledger, after a restart too.
type handIns struct {
	byID    map[wire.Hash]*handIn
	inOrder []*handIn // oldest first; until the next round, also those that were judged
	brought map[charter.Firm]int
	roundAt time.Duration
	shelf   docket.Shelf
}

type handIn struct {
	epoch.SignedVouch
	read    *reference.Request // that it answers, or nil
	id      wire.Hash
	bringer charter.Firm

	keptAt, sentAt time.Duration
	isShelved      bool
}

func (h *handIn) sighting() frame.Sighting {
	return frame.Sighting{Said: &h.Vouch, By: h.By, Read: h.read}
}

// handIn gives vouches that ended in no result to their shard's members and home, who compare them with their own.
// It paces each bringer apart, so a rogue cannot use a client to flood the servers, or crowd out what another brings.
func (s *Session) handIn(bringer *peer, vouches []epoch.SignedVouch, now time.Duration) {
	for i := range vouches {
		s.handInOne(bringer, &vouches[i], nil, now)
	}
}

// handInOne hands in a vouch if it is genuine, with the read that it answers unless that is nil.
func (s *Session) handInOne(bringer *peer, v *epoch.SignedVouch, read *reference.Request, now time.Duration) {
	if bringer.handedIn > now+handInBurst {
		return
	}
	bringer.handedIn = max(bringer.handedIn, now) + handInEvery
	encoded, _ := frame.Encode(&frame.Sightings{Statements: []frame.Sighting{{Said: &v.Vouch, By: v.By, Read: read}}})
	for _, h := range s.decodeHandIns(encoded, now) { // which checks the vouch, and keeps no frame or call in memory
		s.keepHandIn(h, bringer.id)
		s.sendHandIn(h, now)
	}
}

// decodeHandIns returns those in an encoded [frame.Sightings], if they are genuine.
func (s *Session) decodeHandIns(encoded []byte, now time.Duration) (list []*handIn) {
	decoded, _ := frame.Decode(s.checker, s.signer.Member, encoded)
	f, ok := decoded.(*frame.Sightings)
	if !ok {
		return nil
	}
	for _, seen := range f.Statements {
		if v, ok := seen.Said.(*epoch.Vouch); ok {
			list = append(list, &handIn{SignedVouch: epoch.SignedVouch{Vouch: *v, By: seen.By}, read: seen.Read, id: seen.ID(), keptAt: now, sentAt: now})
		}
	}
	return list
}

func (s *Session) firmOf(id charter.ID) charter.Firm { return s.charter().Member(id).Firm }

func (s *Session) keepHandIn(h *handIn, bringer charter.ID) {
	k := &s.handIns
	if h.bringer = s.firmOf(bringer); k.byID[h.id] == nil && k.brought[h.bringer] < keptHandIns {
		k.byID[h.id], k.inOrder = h, append(k.inOrder, h)
		k.brought[h.bringer]++
	}
}

// sendHandIn sends one. An older server never says that it has judged it, so it is sent for the last time once such a server has been heard again.
func (s *Session) sendHandIn(h *handIn, now time.Duration) {
	members, home := s.membersOf(&s.shards[h.Shard]), s.charter().Home(h.Shard)
	to := slices.Concat(members[:], home[:])
	slices.Sort(to)
	for _, id := range slices.Compact(to) {
		if id == h.By.Seal.Server {
			continue
		}
		speaks := s.builds.Speaks(id, frame.ProtocolWithJudged)
		s.send(id, &frame.Sightings{Statements: []frame.Sighting{h.sighting()}, AreKept: speaks})
		if p := s.peer(id); !speaks && !p.down && p.heardAt > h.sentAt {
			s.takeJudged(id, h.id)
		}
	}
	h.sentAt = now
}

func (s *Session) takeJudged(by charter.ID, ids ...wire.Hash) {
	for _, id := range ids {
		if h := s.handIns.byID[id]; h != nil && s.firmOf(by) != s.firmOf(h.By.Seal.Server) {
			delete(s.handIns.byID, id)
		}
	}
}

// tickHandIns sends again those that are due, each half as often as before, and keeps on the shelf all that have needed that.
func (s *Session) tickHandIns(now time.Duration) {
	k := &s.handIns
	if now < k.roundAt || len(k.inOrder) == 0 {
		return
	}
	k.roundAt = now + handInAgain
	resent, hasChanged := map[charter.Firm]int{}, false
	k.inOrder = slices.DeleteFunc(k.inOrder, func(h *handIn) bool {
		if now-h.keptAt > max(s.charter().Limits().Retention, handInLast) || s.docket.IsExposed(h.By.Seal.Server) {
			delete(k.byID, h.id)
		}
		isDue := now-h.sentAt >= min(max(h.sentAt-h.keptAt, handInAgain), handInLast)
		if k.byID[h.id] == h && isDue && resent[h.bringer] < resentHandIns {
			resent[h.bringer]++
			s.sendHandIn(h, now)
		}
		isKept := k.byID[h.id] == h
		if belongs := isKept && (h.isShelved || isDue); belongs != h.isShelved {
			h.isShelved, hasChanged = belongs, true
		}
		if !isKept {
			k.brought[h.bringer]--
		}
		return !isKept
	})
	if hasChanged {
		s.shelveHandIns()
	}
}

// shelveHandIns writes a list of encoded [frame.Sightings].
func (s *Session) shelveHandIns() {
	var frames [][]byte
	for _, h := range s.handIns.inOrder {
		if h.isShelved {
			encoded, _ := frame.Encode(&frame.Sightings{Statements: []frame.Sighting{h.sighting()}})
			frames = append(frames, encoded)
		}
	}
	if len(frames) == 0 {
		s.handIns.shelf.Drop(docket.Unjudged)
	} else {
		s.handIns.shelf.Keep(docket.Label{Name: docket.Unjudged, Since: s.host.Wall()}, wire.AppendStrings(nil, frames))
	}
}

func (s *Session) restoreHandIns(shelf docket.Shelf) {
	s.handIns = handIns{byID: map[wire.Hash]*handIn{}, brought: map[charter.Firm]int{}, shelf: shelf}
	for _, encoded := range wire.NewReader(shelf.Load(docket.Unjudged)).Strings(charter.MaxFirms*keptHandIns, transport.MaxFrame) {
		for _, h := range s.decodeHandIns(encoded, s.host.Now()) {
			h.isShelved = true
			s.keepHandIn(h, h.By.Seal.Server)
		}
	}
}
