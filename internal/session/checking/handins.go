package checking

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

// handIns are the statements that have gone to their shard's witnesses, and that no server of another firm than the signer's has judged.
//
// Attack: a member lies while the other two are cut off. Defence: the client sends the lie again for as long as they keep the ledger,
// after a restart too.
//
// Attack: it hides the lie in a flood of its own vouches. Defence: all wait their turn, a server that has a backlog is not listened to,
// and what was seen contradicted waits behind nothing that was not.
type handIns struct {
	byID    map[wire.Hash]*handIn
	inOrder []*handIn // oldest first; until the next round, also those that were judged
	counts  map[lane]int
	inShard map[charter.Shard]int
	waiting []*backlog // that are not empty
	roundAt time.Duration
}

func newHandIns() handIns {
	return handIns{byID: map[wire.Hash]*handIn{}, counts: map[lane]int{}, inShard: map[charter.Shard]int{}}
}

// A ground is why a statement is handed in.
type ground uint8

const (
	suspect      ground = iota // a vouch that nothing has confirmed
	contradicted               // a vouch that another server contradicts
	disputed                   // a claim that another server contradicts
)

// room returns how many hand-ins a lane keeps before they make room for others.
func (g ground) room() int {
	return [...]int{suspect: keptStrays, contradicted: mostAnswers, disputed: keptDisputes}[g]
}

// mostRepeats returns how many a lane sends again in one round, whatever the reason. That goes through all in repeatEvery, or nearly so.
func (g ground) mostRepeats() int { return min(g.room(), keptStrays) / int(repeatEvery/handInRound) }

// A lane has the hand-ins that one firm's servers have brought on one ground. No lane takes another's room or repeats.
type lane struct {
	firm   charter.Firm
	ground ground
}

type handIn struct {
	lane
	id      wire.Hash
	shard   charter.Shard
	signer  charter.ID
	frame   frame.Frame
	encoded []byte

	rival     charter.ID   // whose claim contradicts this one, or 0
	witnesses []charter.ID // besides the shard's present ones

	keptAt, sentAt time.Duration
	offers         int
	isUnsent       bool
	isShelved      bool
}

// A backlog has the vouches that one server has brought on one ground, and that wait for their pace.
// So a rogue cannot use a client to flood the servers, or crowd out what another brings.
type backlog struct {
	lane
	waiting []*doubt // oldest first
	pace    pace
}

// Strays hands in vouches that a server has brought, and that have ended in no result. They need not be genuine.
func (q *Queue) Strays(bringer charter.ID, vouches []epoch.SignedVouch) {
	for i := range vouches {
		if len(q.server(bringer).backlogs[suspect].waiting) < waitingStrays {
			q.line(bringer, suspect, &doubt{Vouch: Vouch{SignedVouch: vouches[i]}}, q.client.Now())
		}
	}
}

// HandIn hands in an answer that nothing contradicts.
func (q *Queue) HandIn(v Vouch) { q.line(v.signer(), suspect, &doubt{Vouch: v}, q.client.Now()) }

// HasBacklog reports whether an answer of a server's would have to wait to be handed in.
func (q *Queue) HasBacklog(id charter.ID) bool {
	return len(q.server(id).backlogs[suspect].waiting) > 0
}

// Sample hands in an answer that is most likely true, if the small budget for those allows it. If not, it has to be doubted.
func (q *Queue) Sample(v Vouch) (isHandedIn bool) {
	if !q.server(v.signer()).samples.take(sampleEvery, sampleBurst, q.client.Now()) {
		return false
	}
	q.HandIn(v)
	return true
}

// Contradicted hands in an answer that another server's contradicts.
func (q *Queue) Contradicted(v Vouch) {
	q.line(v.signer(), contradicted, &doubt{Vouch: v}, q.client.Now())
}

// Dispute hands in a genuine claim that the server rival contradicts. Only the others can tell which of the two is false,
// so the caller disputes both. The members of the claim's epoch get it too.
func (q *Queue) Dispute(f *frame.Dispute, rival charter.ID, members []charter.ID) {
	now, accused := q.client.Now(), f.Claim.By.Seal.Server
	l := lane{q.firmOf(accused), disputed}
	if q.handIns.byID[f.ID()] != nil || q.client.IsExposed(accused) {
		return
	}
	mayGo := q.server(accused).disputes.take(disputeEvery, 1, now)
	if !mayGo && q.handIns.counts[l] >= keptDisputes {
		return
	}
	encoded, _ := frame.Encode(f)
	if h := q.decode(encoded, now); h != nil {
		h.lane, h.rival, h.witnesses, h.isUnsent = l, rival, members, true
		q.keep(h)
		if mayGo {
			q.send(h, now)
		}
	}
}

// line hands a vouch in now, or in its turn.
func (q *Queue) line(bringer charter.ID, g ground, d *doubt, now time.Duration) {
	b := &q.server(bringer).backlogs[g]
	if len(b.waiting) >= mostAnswers {
		return
	}
	b.lane, b.waiting = lane{q.firmOf(bringer), g}, append(b.waiting, d)
	if len(b.waiting) == 1 && !q.drain(b, now) {
		q.handIns.waiting = append(q.handIns.waiting, b)
	}
}

// drain hands in as much of a backlog as its pace allows, and reports whether that is all.
func (q *Queue) drain(b *backlog, now time.Duration) (isDone bool) {
	for ; len(b.waiting) > 0; b.waiting = b.waiting[1:] {
		d := b.waiting[0]
		if d.isTrue { // by an answer that has come late
			continue
		}
		if !b.pace.take(handInEvery, handInBurst, now) {
			return false
		}
		encoded, _ := frame.Encode(&frame.Sightings{Statements: []frame.Sighting{d.sighting()}, AreKept: b.ground == contradicted})
		if h := q.decode(encoded, now); h != nil && q.handIns.byID[h.id] == nil {
			h.lane = b.lane
			q.keep(h)
			q.send(h, now)
		}
	}
	b.waiting = nil
	return true
}

func (q *Queue) keep(h *handIn) {
	k, room := &q.handIns, h.ground.room()
	if seen, ok := h.frame.(*frame.Sightings); ok && seen.Statements[0].Read != nil {
		room = mostAnswers
	}
	if k.byID[h.id] == nil && k.counts[h.lane] < room {
		k.byID[h.id], k.inOrder = h, append(k.inOrder, h)
		k.counts[h.lane]++
		k.inShard[h.shard]++
	}
}

func (q *Queue) witnessesOf(h *handIn) []charter.ID {
	all := append(q.client.Witnesses(h.shard), h.witnesses...)
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(id charter.ID) bool { return id == h.signer })
}

func (q *Queue) send(h *handIn, now time.Duration) {
	isOffered := false
	for _, id := range q.witnessesOf(h) {
		q.client.Send(id, h.frame)
		s, heardAt := q.server(id), q.client.HeardAt(id)
		if s.hasClosedSince(heardAt) { // it is still away, so this copy may be lost too
			s.closedAt = now
		}
		isInReach := heardAt > max(h.sentAt, s.closedAt)
		isOffered = isOffered || isInReach && q.firmOf(id) != q.firmOf(h.signer)
	}
	if isOffered {
		h.offers++
	}
	h.sentAt, h.isUnsent = now, false
}

// Judged takes a server's word that it has judged some statements.
func (q *Queue) Judged(by charter.ID, ids []wire.Hash) {
	for _, id := range ids {
		if h := q.handIns.byID[id]; h != nil && q.firmOf(by) != q.firmOf(h.signer) {
			delete(q.handIns.byID, id)
		}
	}
}

func (q *Queue) tickHandIns(now time.Duration) {
	k := &q.handIns
	k.waiting = slices.DeleteFunc(k.waiting, func(b *backlog) bool { return q.drain(b, now) })
	if now < k.roundAt || len(k.inOrder) == 0 {
		return
	}
	k.roundAt = now + handInRound
	hasChanged := false
	k.inOrder = slices.DeleteFunc(k.inOrder, func(h *handIn) bool {
		if q.hasEnded(h, now) {
			delete(k.byID, h.id)
		}
		isKept := k.byID[h.id] == h
		if belongs := isKept && (h.isShelved || h.ground != suspect || now-h.keptAt >= handInRound); belongs != h.isShelved {
			h.isShelved, hasChanged = belongs, true
		}
		if !isKept {
			k.counts[h.lane]--
			k.inShard[h.shard]--
		}
		return !isKept
	})
	q.repeat(now)
	if hasChanged {
		q.shelve()
	}
}

// hasEnded reports whether a hand-in is of no more use, or has to make room.
func (q *Queue) hasEnded(h *handIn, now time.Duration) bool {
	if q.handIns.byID[h.id] != h {
		return false
	}
	makesRoom := h.offers >= oftenOffered && q.handIns.counts[h.lane] > h.ground.room()-h.ground.mostRepeats()
	isProven := q.client.IsExposed(h.signer) || h.rival != 0 && h.offers > 0 && q.client.IsExposed(h.rival)
	return makesRoom || isProven || now-h.keptAt > max(q.checker.Charter().Limits().Retention, repeatEvery)
}

// repeat sends again the hand-ins that seem lost, or have waited for repeatEvery. With what is left of the round, it sends a few
// of those that are merely late, each half as often as before. So a lone loss that shows no sign is soon made good.
func (q *Queue) repeat(now time.Duration) {
	sent := map[lane]int{}
	pass := func(most int, isDue func(*handIn) bool) {
		for _, h := range q.handIns.inOrder {
			if sent[h.lane] < min(most, h.ground.mostRepeats()) && isDue(h) {
				sent[h.lane]++
				q.send(h, now)
			}
		}
	}
	pass(keptStrays, func(h *handIn) bool { return h.isUnsent || now-h.sentAt >= repeatEvery || q.seemsLost(h) })
	pass(earlyRepeats, func(h *handIn) bool { return now-h.sentAt >= max(h.sentAt-h.keptAt, handInRound) })
}

// seemsLost reports whether a witness is back, whose connection has broken since a hand-in was sent.
func (q *Queue) seemsLost(h *handIn) bool {
	return slices.ContainsFunc(q.witnessesOf(h), func(id charter.ID) bool {
		s := q.server(id)
		return s.hasClosedSince(h.sentAt) && q.client.HeardAt(id) > s.closedAt
	})
}
