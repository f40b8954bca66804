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
	parcelItems = 4096
	largeFeed   = 4 << 10 // counts towards that
)

// The outbox gathers what will leave with the next seal.
type outbox struct {
	parcels []*openParcel
	first   map[transport.Peer]*openParcel
	feeds   []dueFeed
	usual   [2]int // items in a parcel lately, to servers and to clients
	others  []frame.Outgoing
	secret  uint64 // that the feeds' salts come from
}

type openParcel struct {
	to    transport.Peer
	frame frame.Parcel
	bytes int
	last  *openParcel // in a receiver's first parcel: its newest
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
	p := &openParcel{to: to, frame: frame.Parcel{Seal: new(chain.Parcel)}}
	size := o.usual[min(to.Conn, 1)]
	p.frame.Seal.Points, p.frame.Items = make([]chain.Point, 0, size), make([]frame.Item, 0, size)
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
	if first.last.bytes >= parcelBytes || len(first.last.frame.Items) == parcelItems {
		first.last = o.open(to)
	}
	p := first.last
	p.bytes += item.Size()
	p.frame.Seal.Points, p.frame.Items = append(p.frame.Seal.Points, *point), append(p.frame.Items, item)
	return posted{p.frame.Seal, len(p.frame.Items) - 1, item}
}

// salt returns that of the feeds to a server.
func (o *outbox) salt(to charter.ID) uint32 {
	var b [12]byte
	sum := wire.Sum(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b[:0], o.secret), uint32(to)))
	return binary.BigEndian.Uint32(sum[:])
}

func (o *outbox) addFeed(to transport.Peer, feed frame.Feed) {
	if len(feed.Run) == 0 {
		return
	}
	first := o.firstFor(to)
	p := first // so that a feed is ahead of all that it explains
	if len(feed.Run) > largeFeed || len(first.frame.Feeds) == frame.MaxFeeds {
		if first.last.bytes >= parcelBytes || len(first.last.frame.Feeds) == frame.MaxFeeds {
			first.last = o.open(to)
		}
		p = first.last
		p.bytes += len(feed.Run)
	}
	if len(p.frame.Feeds) == 0 {
		p.frame.Salt = o.salt(to.Member)
	}
	p.frame.Feeds = append(p.frame.Feeds, feed)
}

// seal signs all the parcels at once, and empties the outbox. Servers' frames
// come before clients', so that a reply's feed is on its way before the reply.
func (o *outbox) seal(signer chain.Signer, incarnation chain.Incarnation) []frame.Outgoing {
	for _, due := range o.feeds {
		if due.peer.due { // or else its seat has moved since, or its stream has ended
			o.addFeed(due.peer.server.address(), due.shard.takeFeed(due.peer))
		}
	}
	var signed []*chain.Parcel
	frames := make([]frame.Outgoing, 0, len(o.parcels)+len(o.others))
	for _, toClients := range [...]bool{false, true} {
		for _, p := range o.parcels {
			if (p.to.Conn != 0) != toClients {
				continue
			}
			usual := &o.usual[min(p.to.Conn, 1)]
			*usual = min(64, (*usual+len(p.frame.Items)*3/2)/2+1)
			p.frame.Seal.Server, p.frame.Seal.Incarnation = signer.Member, incarnation
			if frames = append(frames, frame.Outgoing{To: p.to, Frame: &p.frame}); len(p.frame.Items) > 0 {
				signed = append(signed, p.frame.Seal)
			}
		}
	}
	if len(signed) > 0 {
		signer.Seal(incarnation, signed)
	}
	frames = append(frames, o.others...)
	clear(o.first)
	clear(o.parcels)
	o.parcels, o.feeds, o.others = o.parcels[:0], o.feeds[:0], nil
	return frames
}

// send queues a frame that needs no seal. It too waits for the batch's sync, as
// it may carry a signature on an entry of the batch.
func (n *Node) send(to transport.Peer, f frame.Frame) {
	n.outbox.others = append(n.outbox.others, frame.Outgoing{To: to, Frame: f})
}
