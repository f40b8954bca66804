package docket

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
)

// A firm is the share of this member's attention that one firm's members have together. A rogue can use up only its own firm's.
type firm struct {
	id       charter.Firm
	pullAt   time.Duration // when it may next be asked
	supplied time.Duration // when the pace will have covered all that it was sent
	waiting  []trial       // the first is under way
	bytes    int
}

type trial struct {
	bytes int
	job   func() func()
}

func (d *Docket) firmOf(member charter.ID) *firm {
	id := d.charter().Member(member).Firm
	if d.firms[id] == nil {
		d.firms[id] = &firm{id: id}
	}
	return d.firms[id]
}

// try has a worker judge a file that a member has sent, in its firm's turn. If too much waits, the file is dropped.
func (d *Docket) try(from charter.ID, t trial) {
	f := d.firmOf(from)
	if len(f.waiting) >= mostWaiting || f.bytes+t.bytes > waitingBytes {
		return
	}
	if f.waiting, f.bytes = append(f.waiting, t), f.bytes+t.bytes; len(f.waiting) == 1 {
		d.tryNext(f)
	}
}

func (d *Docket) tryNext(f *firm) {
	t := f.waiting[0]
	d.cfg.Go(loop.ForFirm(f.id), func() func() {
		then := t.job()
		return func() {
			if f.waiting, f.bytes = slices.Delete(f.waiting, 0, 1), f.bytes-t.bytes; len(f.waiting) > 0 {
				d.tryNext(f)
			}
			if then != nil {
				then()
			}
		}
	})
}

func (d *Docket) hearEvidence(from transport.Peer, file []byte) {
	d.try(from.Member, trial{len(file), func() func() {
		e, err := judge(d.cfg.Checker, file)
		if err != nil {
			return nil
		}
		return func() { d.keep(e, file) }
	}})
}

// Show lists this member's evidence to another, if it has any.
func (d *Docket) Show(to transport.Peer) {
	var topics []frame.Topic
	for _, e := range d.exhibits {
		if !e.Answered {
			topics = append(topics, e.topic)
		}
	}
	for some := range slices.Chunk(topics, frame.MaxTopics) {
		d.cfg.Send(to, &frame.Docket{Topics: some})
	}
}

func (d *Docket) announce(t frame.Topic) {
	news := &frame.Docket{Topics: []frame.Topic{t}}
	for _, id := range d.charter().Servers() {
		if d.mayAccuse(id) {
			d.cfg.Send(transport.Peer{Member: id}, news)
		}
	}
}

func (d *Docket) gossip() {
	for _, id := range d.nextServers(d.charter().Servers(), 1, d.cfg.Signer.Member) {
		d.Show(transport.Peer{Member: id})
	}
}

// nextServers returns up to n servers in turn, of other firms than a member's, that are neither exposed nor evicted.
func (d *Docket) nextServers(servers []charter.ID, n int, apartFrom charter.ID) (ids []charter.ID) {
	c := d.charter()
	for tries := 0; tries < len(servers) && len(ids) < n; tries++ {
		d.turn++
		if id := servers[d.turn%len(servers)]; d.mayAccuse(id) && c.Member(id).Firm != c.Member(apartFrom).Firm {
			ids = append(ids, id)
		}
	}
	return ids
}

// pull asks a member for what it has listed and this one lacks.
func (d *Docket) pull(from transport.Peer, listed []frame.Topic) {
	d.noteNotices(from.Member, listed)
	f, now := d.firmOf(from.Member), d.cfg.Now()
	if now < f.pullAt {
		return
	}
	var wanted []frame.Topic
	for _, t := range listed {
		if len(wanted) < mostWanted && d.lacks(t) {
			wanted = append(wanted, t)
		}
	}
	if len(wanted) > 0 {
		f.pullAt = now + pullEvery
		d.cfg.Send(from, &frame.Docket{Wants: true, Topics: wanted})
	}
}

func (d *Docket) supply(to transport.Peer, wanted []frame.Topic) {
	if len(wanted) > mostWanted || d.charter().Member(to.Member).Standing == charter.Revoked {
		return
	}
	f, now := d.firmOf(to.Member), d.cfg.Now()
	for _, e := range d.exhibits {
		if e.Answered || f.supplied > now+supplyBurst || !slices.Contains(wanted, e.topic) || !d.mayShow(to.Member, e.secret) {
			continue
		}
		file := d.cfg.Shelf.Load(e.ID)
		f.supplied = max(f.supplied, now) + time.Duration(len(file))*byteTakes
		if e.Kind == evidence.KindChallenge {
			d.cfg.Send(to, &frame.Demand{File: file})
		} else {
			d.cfg.Send(to, &frame.Evidence{File: file})
		}
	}
}
