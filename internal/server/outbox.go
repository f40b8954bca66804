package server

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A parcel is closed at either size, well within what a frame may hold.
const (
	parcelBytes = 4 << 20
	parcelItems = frame.MaxItems
	largeFeed   = 4 << 10 // counts towards that
)

// The outbox gathers what will leave with the next seal.
type outbox struct {
	parcels []*openParcel
	first   map[transport.Peer]*openParcel
	feeds   []dueFeed
	others  []frame.Outgoing
	values  map[valueAccount]int // their bytes
	secret  uint64               // that the feeds' salts come from
}

type openParcel struct {
	to    transport.Peer
	frame *frame.Parcel
	// The frame gets copies of these when it is sealed, of just the right size.
	points []chain.Point
	items  []frame.Item
	feeds  []frame.Feed
	bytes  int
	last   *openParcel // in a receiver's first parcel: its newest
}

func (p *openParcel) close() {
	p.frame.Seal.Points, p.frame.Items, p.frame.Feeds = takeAll(&p.points), takeAll(&p.items), takeAll(&p.feeds)
}

// The memory of so many parcels, of so many items, is used again by the next seal.
const keptParcels, keptItems = 64, 256

// takeAll empties a list, and returns a copy of what it held.
func takeAll[T any](list *[]T) []T {
	all := append([]T(nil), *list...)
	if clear(*list); cap(*list) > keptItems {
		*list = nil
	}
	*list = (*list)[:0]
	return all
}

type dueFeed struct {
	shard *shard
	peer  *peerReplica
}

// posted says where in the outbox an item went. Its authenticator exists once
// the outbox is sealed.
type posted struct {
	seal  *chain.Parcel
	index int
	item  frame.Item
}

func (o *outbox) empty() bool { return len(o.parcels)+len(o.feeds)+len(o.others) == 0 }

func (o *outbox) open(to transport.Peer) *openParcel {
	var p *openParcel
	if n := len(o.parcels); n < cap(o.parcels) {
		p = o.parcels[:n+1][n] // of an earlier seal
	}
	if p == nil {
		p = new(openParcel)
	}
	*p = openParcel{to: to, frame: &frame.Parcel{Seal: new(chain.Parcel)}, points: p.points[:0], items: p.items[:0], feeds: p.feeds[:0]}
	o.parcels = append(o.parcels, p)
	return p
}

func (o *outbox) firstFor(to transport.Peer) *openParcel {
	p := o.first[to]
	if p == nil {
		if o.first == nil {
			o.first = map[transport.Peer]*openParcel{}
		}
		p = o.open(to)
		o.first[to], p.last = p, p
	}
	return p
}

func (o *outbox) add(to transport.Peer, point *chain.Point, item frame.Item) posted {
	first := o.firstFor(to)
	if first.last.bytes >= parcelBytes || len(first.last.items) == parcelItems {
		first.last = o.open(to)
	}
	p := first.last
	p.bytes += item.Size()
	p.points, p.items = append(p.points, *point), append(p.items, item)
	return posted{p.frame.Seal, len(p.items) - 1, item}
}

// salt returns that of the feeds to a server.
func (o *outbox) salt(to charter.ID) uint32 {
	var b [12]byte
	sum := wire.Sum(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b[:0], o.secret), uint32(to)))
	return binary.BigEndian.Uint32(sum[:])
}

// takeFeed moves a witness's feed so far into the outbox.
func (o *outbox) takeFeed(s *shard, peer *peerReplica) {
	salted := peer.pending.Salted()
	peer.due = false
	o.addFeed(peer.server.address(), frame.Feed{Shard: s.id, Number: s.log.Last.Number, Run: peer.pending.Take()}, salted)
}

func (o *outbox) addFeed(to transport.Peer, feed frame.Feed, salted bool) {
	if len(feed.Run) == 0 {
		return
	}
	first := o.firstFor(to)
	p := first // so that a feed is ahead of all that it explains
	if len(feed.Run) > largeFeed || len(first.feeds) == frame.MaxFeeds {
		if first.last.bytes >= parcelBytes || len(first.last.feeds) == frame.MaxFeeds {
			first.last = o.open(to)
		}
		p = first.last
		p.bytes += len(feed.Run)
	}
	if salted && p.frame.Salt == 0 {
		p.frame.Salt = o.salt(to.Member)
	}
	p.feeds = append(p.feeds, feed)
}

// seal signs all the parcels at once, and empties the outbox. Servers' frames
// come before clients', so that a reply's feed is on its way before the reply.
func (o *outbox) seal(signer chain.Signer, incarnation chain.Incarnation) []frame.Outgoing {
	for _, due := range o.feeds {
		if due.peer.due { // or else its seat has moved since, or its stream has ended
			o.takeFeed(due.shard, due.peer)
		}
	}
	var signed []*chain.Parcel
	frames := make([]frame.Outgoing, 0, len(o.parcels)+len(o.others))
	for _, toClients := range [...]bool{false, true} {
		for _, p := range o.parcels {
			if (p.to.Conn != 0) != toClients {
				continue
			}
			p.close()
			p.frame.Seal.Server, p.frame.Seal.Incarnation = signer.Member, incarnation
			if frames = append(frames, frame.Outgoing{To: p.to, Frame: p.frame}); len(p.frame.Items) > 0 {
				signed = append(signed, p.frame.Seal)
			}
		}
	}
	if len(signed) > 0 {
		signer.Seal(incarnation, signed)
	}
	frames = append(frames, o.others...)
	clear(o.first)
	clear(o.values)
	for _, p := range o.parcels {
		p.frame = nil
	}
	clear(o.parcels[min(len(o.parcels), keptParcels):])
	o.parcels, o.feeds, o.others = o.parcels[:0], o.feeds[:0], nil
	return frames
}

// send queues a frame that needs no seal. It too waits for the batch's sync, as
// it may carry a signature on an entry of the batch.
func (n *Node) send(to transport.Peer, f frame.Frame) {
	n.outbox.others = append(n.outbox.others, frame.Outgoing{To: to, Frame: f})
}
