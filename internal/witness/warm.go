package witness

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/thrift"
)

// Nothing here changes anything but speed: see [thrift.Warmer].

// ReplicaPaths returns what a step reads, from a path to a replica.
func ReplicaPaths(replica string) (paths []string) {
	for _, path := range [...]string{
		"kept.reads.first.reply", "kept.reads.next", "kept.writes.first", "kept.log.entries.last", "overlay.tags.first", "overlay.records.next",
		"node.prevHardSt.Term", "node.prevSoftSt", "node.raft.raftLog", "node.stepsOnAdvance.next", "table.sessions.clients.first",
	} {
		paths = append(paths, replica+"."+path)
	}
	return paths
}

type warmers struct{ hearing, replaying *thrift.Warmer[track] }

func newWarmers() warmers {
	return warmers{
		hearing: thrift.NewWarmer[track]("shard.live.0.first", "shard.live.1.first", "shard.live.2.first", "feed.next", "claims.next", "history.pieces.last"),
		replaying: thrift.NewWarmer[track](slices.Concat(ReplicaPaths("replica"), []string{
			"feed.first.input.Requests.first", "claims.first", "prints.next", "pledges.pledged.next", "shard.state",
			"history.pieces.last.links.open.next", "history.pieces.last.inputs.open.next",
			"outputs.0.next", "outputs.1.next", "outputs.2.next",
			"shard.own.0.last.message", "shard.own.1.last.message", "shard.own.2.last.message",
		})...),
	}
}

// warmFor fetches the tracks that a parcel names.
func (w *Witness) warmFor(p *frame.Parcel) {
	tracks := make([]*track, 0, 64)
	add := func(shard charter.Shard) {
		t := w.byName[chain.Stream{Server: p.Seal.Server, Incarnation: p.Seal.Incarnation, Shard: shard}]
		if len(tracks) < cap(tracks) && !slices.Contains(tracks, t) {
			tracks = append(tracks, t)
		}
	}
	for i := range p.Items {
		add(p.Seal.Points[i].Shard)
	}
	for i := range p.Feeds {
		add(p.Feeds[i].Shard)
	}
	for group := range slices.Chunk(tracks, thrift.Group) {
		w.hearing.Warm(group...)
	}
}
