package sim

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// The observer keeps its own books, from the frames that pass and the disks as
// they are, so that no member is the judge of its own work.
type observer struct {
	receipts []*receipt
	byPlace  map[place][]*receipt
	reports  map[uint64]*frame.Report // by salt
	released map[chain.Stream]map[charter.Firm]uint64
	roots    map[shardIndex]wire.Hash
	showings map[showing]int
	// handed holds the honest witnesses to which a client has handed over a receipt.
	handed map[place][]handing
	// toldReleased holds how far witnesses have told a client that a stream is released.
	toldReleased map[clientOf]uint64
	quorums
	// discord holds, for a shard, the first sign that its replicas disagree.
	discord map[charter.Shard]mishap
	// majorityLost holds the shards of which a rogue wiped a second disk.
	majorityLost map[charter.Shard]bool
	// calmSince is when the promises first all held after the healing, or 0.
	calmSince time.Duration
	// encored holds the roster that a shard had when a client then read from it.
	encored map[seat]charter.Roster
	// ruptures say why a shard is beyond P1, if the firms or an exposure have put it there.
	ruptures     map[charter.Shard][]rupture
	waivers      map[charter.Shard][]rupture       // every one, as if a move had overtaken it
	repliedUnder map[wire.Hash][]uint64            // the last waiver that a replica knew, each time it gave a reply
	enactedAt    map[charter.Shard][]time.Duration // by version, from 1
	vacated      map[shardIndex]*charter.Move      // committed, by the number of the roster before
	certified    map[shardIndex]sighting           // by the number of the roster before
	// tenures holds, for each seat of a shard, those who have left it, in order.
	tenures map[shardIndex][]tenure
	// intervened holds the shards that the firms have reseated since the healing.
	intervened   map[charter.Shard]bool
	intervenedAt time.Duration
}

func newObserver() observer {
	return observer{
		byPlace: map[place][]*receipt{}, reports: map[uint64]*frame.Report{}, released: map[chain.Stream]map[charter.Firm]uint64{},
		roots: map[shardIndex]wire.Hash{}, discord: map[charter.Shard]mishap{}, showings: map[showing]int{},
		majorityLost: map[charter.Shard]bool{}, handed: map[place][]handing{}, quorums: newQuorums(), toldReleased: map[clientOf]uint64{},
		encored: map[seat]charter.Roster{}, ruptures: map[charter.Shard][]rupture{}, certified: map[shardIndex]sighting{},
		enactedAt: map[charter.Shard][]time.Duration{}, vacated: map[shardIndex]*charter.Move{}, intervened: map[charter.Shard]bool{},
		waivers: map[charter.Shard][]rupture{}, repliedUnder: map[wire.Hash][]uint64{}, tenures: map[shardIndex][]tenure{},
	}
}

// A mishap is something that befell a shard, and when.
type mishap struct {
	what string
	at   time.Duration
}

// keepFirst records a mishap, unless the shard has had an earlier one.
func keepFirst(byShard map[charter.Shard]mishap, shard charter.Shard, m mishap) {
	if first, had := byShard[shard]; !had || m.at < first.at {
		byShard[shard] = m
	}
}

type place struct {
	stream   chain.Stream
	position uint64
}

type clientOf struct {
	client *member
	stream chain.Stream
}

type handing struct {
	to *process
	at time.Duration
}

type shardIndex struct {
	shard charter.Shard
	index uint64
}

// A receipt is one that an honest client was given.
type receipt struct {
	place
	client    *member
	at        time.Duration  // when it was sent, which a stray frame is long before it arrives
	roster    charter.Roster // as the client then knew it
	seat      int            // and the server's seat, or its last
	confirmed []*member
}

func (w *world) sent(from *member, out frame.Outgoing) {
	switch f := out.Frame.(type) {
	case *frame.Requests:
		if from.rogue {
			hoard(w, &w.loot.requests, f)
		}
	case *frame.Parcel:
		w.acknowledging(from, out.To.Member, f)
	case *frame.Report:
		if !from.rogue {
			w.seen.reports[f.Salt] = f
		}
	case *frame.Evidence:
		if answer, ok := f.Item.(*evidence.Answer); ok && !from.rogue {
			w.count("answers: " + answerKind(answer))
			if answer.Segment != nil && w.healedAt != 0 && !w.member(out.To.Member).rogue {
				w.shown(showing{place{answer.Segment.End.Stream, answer.Segment.First()}, answer.Segment.End.Position, out.To.Member})
			}
		}
	}
}

// A showing is a full form that was sent to a member.
type showing struct {
	first place
	last  uint64
	to    charter.ID
}

// maxShowings allows for retries, relays and audits of one segment, but not for
// a witness that goes round in circles.
const maxShowings = 20

func (w *world) shown(s showing) {
	if w.seen.showings[s]++; w.seen.showings[s] > maxShowings && rogueFirms(w.result.Seed) == 0 {
		w.breach(noSpinning, "%s keeps fetching positions %d to %d of %v", w.member(s.to), s.first.position, s.last, s.first.stream)
	}
}

func answerKind(a *evidence.Answer) string {
	switch {
	case a.Logged != nil:
		return "logged"
	case a.BorneOut != nil:
		return "loss, borne out"
	case a.Loss != nil:
		return "loss"
	case a.Segment != nil:
		return "full form"
	}
	return "releases"
}

func (w *world) delivered(from, to *member, f frame.Frame, sentAt time.Duration) {
	if w.Frames {
		w.logFrame(from, to, f)
	}
	if to.rogue && !from.rogue {
		w.plunder(to, f)
	}
	switch f := f.(type) {
	case *frame.Parcel:
		if from.rogue && from.Server && !(to.rogue && to.Server) {
			w.accept(to, f, sentAt)
		}
		for i := range f.Items {
			if !to.Server && !to.rogue {
				r := &receipt{place: place{f.Seal.Stream(i), f.Seal.Points[i].Position}, client: to, at: sentAt}
				r.roster = to.process.checker.Charter().Roster(r.stream.Shard)
				r.seat, _ = to.process.checker.Charter().Held(r.stream.Shard, from.ID)
				w.seen.receipts, w.seen.byPlace[r.place] = append(w.seen.receipts, r), append(w.seen.byPlace[r.place], r)
			}
		}
	case *frame.Receipts:
		for _, r := range f.Receipts {
			if at := (place{r.Authenticator.Stream, r.Authenticator.Position}); !from.rogue && !to.rogue {
				w.seen.handed[at] = append(w.seen.handed[at], handing{to.process, w.now})
			}
		}
	case *frame.Age:
		w.seen.toldReleased[clientOf{to, f.Stream}] = max(w.seen.toldReleased[clientOf{to, f.Stream}], f.Released)
	case *frame.Verdicts:
		w.judged(from, to, f)
	case *frame.Releases:
		for _, l := range f.Releases {
			if w.seen.released[l.Stream] == nil {
				w.seen.released[l.Stream] = map[charter.Firm]uint64{}
			}
			byFirm, firm := w.seen.released[l.Stream], w.member(l.Member).Firm
			byFirm[firm] = max(byFirm[firm], l.Position)
		}
	case *frame.Evidence:
		if f.Guilt != nil && !w.member(f.Guilt.Stream.Server).rogue {
			w.breach(noFraming, "%s showed %s a proof against %s: %+v", from, to, w.member(f.Guilt.Stream.Server), *f.Guilt)
		}
	}
}

func (w *world) judged(by, client *member, f *frame.Verdicts) {
	report := w.seen.reports[f.Salt]
	if report == nil || len(report.Streams) != len(f.Verdicts) || client.process.shuns(by) {
		return
	}
	for i, s := range report.Streams {
		for _, position := range s.Positions {
			for _, r := range w.seen.byPlace[place{s.Stream, position}] {
				if f.Verdicts[i] == frame.Confirmed && r.client == client && !slices.Contains(r.confirmed, by) {
					r.confirmed = append(r.confirmed, by)
				}
			}
		}
	}
}

// stepped sees each step of an honest replica.
func (w *world) stepped(m *member, shard charter.Shard, r *replica.Replica, in *replica.Input, outputs []replica.Output) {
	if in.Prompt == replica.Install {
		w.count("snapshots installed")
	}
	if slices.ContainsFunc(outputs, func(o replica.Output) bool { return replica.KindOf(o.Entry) == replica.KindCheckpoint }) {
		w.count("checkpoints")
	}
	v := r.View()
	w.enacted(shard, v.Enacted)
	if w.vacating(r) {
		w.waylay(r.Vacating())
	}
	if spring := m.onVouched[shard]; spring != nil && !v.Waiting {
		delete(m.onVouched, shard)
		spring()
	}
	if v.RootIndex == 0 {
		return
	}
	at := shardIndex{shard, v.RootIndex}
	if root, known := w.seen.roots[at]; !known {
		w.seen.roots[at] = v.Root
		w.count("roots")
	} else if root != v.Root {
		keepFirst(w.seen.discord, shard, mishap{fmt.Sprintf("%s has another root at index %d than an honest replica had before", m, v.RootIndex), w.now})
	}
}

// ending checks a process that is about to end, or the last of a run.
func (w *world) ending(m *member) {
	if m.rogue {
		w.readLog(m, m.disk.Clone())
	} else if m.process != nil {
		w.checkNobodyFramed(m)
		w.checkTruncation(m)
	}
}

// logsOf returns a server's logs as its disk has them.
func (w *world) logsOf(m *member) map[charter.Shard]*storage.ShardLog {
	shards, byShard := w.charter.EverHeld(m.ID), map[charter.Shard]*storage.ShardLog{}
	_, logs, err := storage.OpenLog(m.disk.Clone(), shards)
	if err != nil {
		panic(fmt.Sprintf("the log of %s cannot be read: %v", m, err))
	}
	for i, log := range logs {
		byShard[shards[i]] = log
	}
	return byShard
}

// checkTruncation demands that what a disk has dropped, two firms released (R15).
func (w *world) checkTruncation(m *member) {
	shards := w.charter.EverHeld(m.ID)
	logs := w.logsOf(m)
	for _, s := range shards {
		log := logs[s]
		if len(log.Checkpoints) == 0 || log.Checkpoints[0].Position == 1 {
			continue
		}
		w.count("truncated logs")
		for i, o := range log.Openings {
			stream := chain.Stream{Server: m.ID, Incarnation: o.Incarnation, Shard: s}
			dropped, firms := min(log.Checkpoints[0].Position-1, log.LastOf(i).Position), 0
			for _, position := range w.seen.released[stream] {
				if position >= dropped {
					firms++
				}
			}
			if dropped >= o.Position() && firms < 2 {
				w.breach(released, "%s is dropped up to %d, which %d firms released", stream.Describe(w.charter), dropped, firms)
			}
		}
	}
}
