package server

import (
	"math"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
)

// Listings and exports read whole shards, and must hold up nobody. So a server reads one page at a time, off
// its own goroutine, and then rests: for as long as that took, and far longer if its processors are filling up.
// Firms take turns. The server keeps nothing for a walk between two pages.
type pages struct {
	waiting charter.PerFirm[[]pageAsk]
	turn    int
	reading bool
	readAt  time.Duration
}

type pageAsk struct {
	*frame.PageAsk
	from transport.Peer
	at   time.Duration
}

// maxPageAsks bounds a firm's asks that wait. More are dropped, and their askers try elsewhere.
const maxPageAsks = 64

func (n *Node) askedForPage(from transport.Peer, ask *frame.PageAsk) {
	asker := n.charter().Member(from.Member)
	if asker == nil || asker.Server || asker.Standing != charter.Active {
		return
	}
	if queue := n.pages.waiting.Of(asker.Firm); len(*queue) < maxPageAsks {
		*queue = append(*queue, pageAsk{ask, from, n.Host.Now()})
	}
	n.readPage(n.Host.Now())
}

// next takes the next firm's oldest ask whose sender may still be waiting.
func (p *pages) next(now time.Duration) (pageAsk, bool) {
	for range p.waiting {
		p.turn = (p.turn + 1) % len(p.waiting)
		for queue := p.waiting[p.turn]; len(*queue) > 0; {
			ask := (*queue)[0]
			if (*queue)[0], *queue = (pageAsk{}), (*queue)[1:]; now-ask.at < pageAskLasts {
				return ask, true
			}
		}
	}
	return pageAsk{}, false
}

// readPage answers the next ask, if there is one and it is time to.
func (n *Node) readPage(now time.Duration) {
	p := &n.pages
	if p.reading || now < p.readAt {
		return
	}
	ask, ok := p.next(now)
	if !ok {
		return
	}
	p.reading = true
	terms := n.charter()
	n.inBackground(loop.Own, func(view storage.Reader) func() {
		page := storage.ExportPage(view, ask.Shard, &ask.Ask, func(key []byte) bool { return terms.May(ask.from.Member, false, key) })
		answer := &frame.Page{ID: ask.ID, Page: page.Append(nil)}
		return func() {
			n.send(ask.from, answer)
			// Only a tick ends a rest, so what it comes late is made up for.
			ended := n.Host.Now()
			p.reading, p.readAt = false, max(p.readAt, now-TickEvery)+ended-now+n.restAfter(ended-now)
			n.readPage(ended)
		}
	})
}

// The rest grows by the same factor for each step of load between these.
const (
	roomyLoad, fullLoad = 0.5, 0.75
	fullRest            = 64 // times the reading
)

// restAfter returns how long to rest after reading for a time.
func (n *Node) restAfter(took time.Duration) time.Duration {
	if n.Load == nil {
		return took
	}
	fullness := min(max(n.Load()-roomyLoad, 0)/(fullLoad-roomyLoad), 1)
	return max(took, min(time.Duration(float64(took)*math.Pow(fullRest, fullness)), longPageRest))
}
