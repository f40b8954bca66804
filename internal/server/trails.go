package server

import (
	"bytes"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/transport"
)

// keptTrails is how many of a shard's trails a server has room for, and shownTrails how many a manifest has.
const keptTrails, shownTrails = 64, 4

func trailKey(s charter.Shard, epoch uint64) []byte {
	return append(numbered(rowTrail, uint32(s)), byte(epoch%keptTrails))
}

// trail returns the encoding of the one that has an epoch's place, and the number of its own epoch.
func (r *rows) trail(s charter.Shard, epoch uint64) (encoded []byte, of uint64, err error) {
	encoded, err = r.disk.Get(trailKey(s, epoch))
	return encoded, ranking.EpochOf(encoded).Epoch, err
}

// lastTrails returns the encodings of those that a manifest shows, given the newest epoch that it does.
func (r *rows) lastTrails(s charter.Shard, newest uint64) (trails [][]byte, _ error) {
	for back := range min(newest, shownTrails) {
		encoded, of, err := r.trail(s, newest-back)
		if err != nil {
			return nil, err
		} else if of == newest-back {
			trails = append(trails, bytes.Clone(encoded))
		}
	}
	return trails, nil
}

func (n *Node) trail(s charter.Shard, epoch uint64) *frame.Trail {
	encoded, of, err := n.rows.trail(s, epoch)
	if n.batcher.fail(err) != nil || of != epoch {
		return nil
	}
	if t, err := frame.OpenTrail(n.setup.Checker, encoded); err == nil {
		return t
	}
	return nil
}

func (h host) Trail(s charter.Shard, epoch uint64) *frame.Trail { return h.n.trail(s, epoch) }

// keepTrail lets no trail take the place of a newer or a longer one.
func (n *Node) keepTrail(t *frame.Trail) {
	s, epoch := t.Epoch.Shard, t.Epoch.Number
	if _, of, err := n.rows.trail(s, epoch); n.batcher.fail(err) != nil || of > epoch {
		return
	}
	if kept := n.trail(s, epoch); kept == nil || len(kept.Digests) < len(t.Digests) {
		n.rows.disk.Set(trailKey(s, epoch), t.Append(nil))
	}
}

func (n *Node) showTrail(to transport.Peer, ask *frame.TrailAsk) {
	if t := n.trail(ask.Shard, ask.Epoch); t != nil {
		n.setup.Send(to, t)
	}
}
