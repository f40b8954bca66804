package witness

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// auditedAt says that a stream was audited up to a position at a time on this
// witness's own clock. No server's clock has any say in a release (R15).
type auditedAt struct {
	position uint64
	at       time.Duration
}

// releasedTo returns how far the stream is released, by this witness or by any two.
// Its server may have dropped that much, so nothing there can be compared any more.
func (t *track) releasedTo() uint64 { return max(t.horizon, t.released) }

// presence keeps a witness that has been paused or cut off from releasing the very
// history for which clients have kept receipts all that while.
type presence struct {
	inTouchAt, releaseFrom time.Duration
}

// notePresence holds releases back until a while after an absence, for reports to come.
func (w *Witness) notePresence(now time.Duration) {
	if w.inTouchAt != 0 && now-w.inTouchAt > max(stuckFor, w.Checker.Charter().Limits().Retention/4) {
		w.releaseFrom = now + 2*w.Docket.Patience()
	}
	c := w.Checker.Charter()
	shards := c.ShardsOf(w.Signer.Member)
	if len(shards) == 0 || slices.ContainsFunc(shards, func(id charter.Shard) bool {
		seats := c.Seats(id)
		return slices.ContainsFunc(seats[:], w.Reachable)
	}) {
		w.inTouchAt = now
	}
}

// releaseSteps is in how many steps a retention's worth of history is released.
const releaseSteps = 8

// release releases what was audited long enough ago: retention for a resident
// witness, and grace for an outside one that stands in.
func (t *track) release(now time.Duration, batch *releaseBatch) {
	limits := t.w.Checker.Charter().Limits()
	wait := limits.Retention
	// A stream that can never be founded by comparison must not be kept for ever either.
	if t.shard == nil || t.parent != nil {
		wait = limits.Grace
	}
	if t.parent != nil && !t.beyondComparison() || len(t.disputed) > 0 || slices.ContainsFunc(t.old, func(c claim) bool { return c.weighty() }) || t.refused != 0 {
		return
	}
	last := auditedAt{position: t.released, at: now - limits.Retention}
	if n := len(t.audited); n > 0 {
		last = t.audited[n-1]
	}
	position := max(t.confirmed.position, t.horizon)
	if t.lost {
		position = max(position, t.printed)
	}
	if len(t.owed) > 0 {
		// A release would answer the challenge that stands for what was lost.
		position = min(position, t.kept)
		for i := range t.audited {
			t.audited[i].position = max(t.released, min(t.audited[i].position, t.kept))
		}
	}
	if position > last.position && t.stream.Shard.HadTurn(limits.Retention/releaseSteps, last.at, now) {
		t.audited = append(t.audited, auditedAt{position, now})
	}
	before := t.released
	for len(t.audited) > 0 && now-t.audited[0].at >= wait && now >= t.w.releaseFrom {
		t.released, t.audited = t.audited[0].position, t.audited[1:]
	}
	if t.released > before {
		if t.dropPrints(before); !t.w.independent(t.stream) {
			return // its word would spoil the whole frame
		}
		release := evidence.NewRelease(t.w.Signer, t.stream, t.released)
		if batch.add(t.stream.Server, release); t.shard != nil {
			t.w.lodgeOutside(release, batch)
		}
	}
}

// dropPrints deletes the rows that a release beyond from has made useless.
func (t *track) dropPrints(from uint64) {
	err := t.w.Disk.Scan(t.printsRow(from), t.printsRow(t.released+1), func(key, _ []byte) bool {
		t.w.Disk.Delete(key)
		return true
	})
	if err != nil {
		t.w.Fail(err)
	}
}

type releaseBatch struct {
	servers []charter.ID
	frames  []*frame.Releases
}

func (b *releaseBatch) add(to charter.ID, release evidence.Release) {
	i := slices.Index(b.servers, to)
	if i < 0 || len(b.frames[i].Releases) == frame.MaxReleases {
		i, b.servers, b.frames = len(b.servers), append(b.servers, to), append(b.frames, new(frame.Releases))
	}
	b.frames[i].Releases = append(b.frames[i].Releases, release)
}

func (b *releaseBatch) send(world dispute.World) {
	for i, server := range b.servers {
		world.Send(transport.Peer{Member: server}, b.frames[i])
	}
}

// standIn answers a server whose releases are overdue. A resident has perhaps
// missed the end of the stream, or its release was lost. An outside witness
// audits the stream from the full form, and will release it after grace, so that
// no single firm can fill an honest server's disk.
func (w *Witness) standIn(a *chain.Authenticator) {
	if w.shards[a.Stream.Shard] == nil && !w.isOutside(a.Stream.Shard) {
		return
	}
	t := w.track(a.Stream)
	if t == nil {
		return
	}
	t.expect(claimOf(a, nil, w.World.Now()))
	if t.released > 0 && w.independent(t.stream) {
		release := evidence.NewRelease(w.Signer, t.stream, t.released)
		w.World.Send(transport.Peer{Member: a.Stream.Server}, &frame.Releases{Releases: []evidence.Release{release}})
	}
}

func (w *Witness) isOutside(id charter.Shard) bool {
	return slices.Contains(w.Checker.Charter().Outside(id), w.Signer.Member)
}

// A server that has lost its disk has lost its releases, and can be challenged for a
// reply of any age; by then a resident may have lost its own disk too. So residents
// lodge their releases with outside witnesses, who hand them back when asked.

func (w *Witness) lodgeOutside(release evidence.Release, batch *releaseBatch) {
	outside := w.Checker.Charter().Outside(release.Stream.Shard)
	for _, id := range outside[:min(len(outside), dispute.OutsideRelays)] {
		batch.add(id, release)
	}
}

// Lodge keeps the furthest genuine release of each of a stream's residents.
func (w *Witness) Lodge(releases []evidence.Release) {
	for _, release := range releases {
		id := release.Stream.Shard
		if _, resident := w.Checker.Charter().Held(id, release.Member); !resident {
			continue
		}
		if release.Member != w.Signer.Member && (w.shards[id] != nil || !w.isOutside(id)) {
			continue
		}
		if t := w.track(release.Stream); t != nil && release.Position > t.lodgedBy(release.Member) {
			others := slices.DeleteFunc(slices.Clone(t.lodged), func(l evidence.Release) bool { return l.Member == release.Member })
			t.lodged = append(others, release)
		}
	}
}

func (t *track) lodgedBy(member charter.ID) uint64 {
	for _, release := range t.lodged {
		if release.Member == member {
			return release.Position
		}
	}
	return 0
}

// lodgedSum changes whenever what is lodged does.
func (t *track) lodgedSum() (sum uint64) {
	for _, release := range t.lodged {
		sum += release.Position
	}
	return sum
}

// Remind hands back the releases that cover a reply which is to be borne out.
func (w *Witness) Remind(owed *evidence.Receipt) {
	if t := w.known(owed.Authenticator.Stream); t != nil && t.shard == nil {
		for _, release := range t.lodged {
			if owed.Authenticator.Position <= release.Position {
				w.World.Send(transport.Peer{Member: release.Member}, &frame.Releases{Releases: []evidence.Release{release}})
			}
		}
	}
}
