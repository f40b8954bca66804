package rogue

import (
	"bytes"
	"encoding/binary"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// shirk vouches for no results and supplies nothing, while its reports have the flags that claim gives.
func (r *Rogue) shirk(claim func(closing.Flags) closing.Flags) conduct {
	report := rewrite(func(report *closing.Report) { report.Flags, r.struck = claim(report.Flags), true })
	vouch := rewrite(dropResults)
	return conduct{
		say:  func(to charter.ID, s epoch.Statement) epoch.Statement { return vouch(to, report(to, s)) },
		send: without[*frame.Supply],
	}
}

func falseFull(r *Rogue) conduct {
	return r.shirk(func(f closing.Flags) closing.Flags { return f | closing.Full | closing.Whole })
}

func falseStandIn(r *Rogue) conduct {
	return r.shirk(func(f closing.Flags) closing.Flags { return f &^ (closing.Full | closing.Whole) })
}

func lyingSupplier(r *Rogue) conduct {
	return conduct{send: func(_ transport.Peer, f frame.Frame) frame.Frame {
		s, ok := f.(*frame.Supply)
		if !ok {
			return f
		}
		lie := &frame.Supply{Shard: s.Shard, ID: s.ID, Urgent: s.Urgent, Bytes: r.spoil(s.Bytes)}
		for _, e := range s.Entries {
			lie.Entries = append(lie.Entries, &reference.Entry{Shard: e.Shard, Index: e.Index, Prev: e.Prev})
		}
		r.struck = true
		return lie
	}}
}

// spoil returns a copy of some bytes with one bit changed.
func (r *Rogue) spoil(b []byte) []byte {
	chance := r.randomHash()
	if b = bytes.Clone(b); len(b) > 0 {
		b[binary.BigEndian.Uint64(chance[:])%uint64(len(b))] ^= 1 << (chance[8] % 8)
	}
	return b
}

// inventedSnapshot answers from a state that never was, so far along that no true entry can be its rival for a long time.
func inventedSnapshot(r *Rogue) conduct {
	misread := func(a *reading) bool {
		a.Point = reference.Point{Index: a.Point.Index + 1<<30, Hash: r.randomHash()}
		a.Checkpoint = reference.Checkpoint{Index: a.Point.Index, Root: r.randomHash()}
		return a.invent()
	}
	return conduct{direct: r.misreadOnce(misread, nil), answer: func(a answer) bool {
		if r.struck || a.call == nil || !changeValue(&a) {
			return false
		}
		last := r.seats[a.call.Shard].led
		from := reference.Point{Index: last.entry.Index + 1<<30, Hash: r.randomHash()}
		v := r.invent(last, from, a.call).vouch
		v.Checkpoint = reference.Checkpoint{Index: from.Index, Root: r.randomHash()}
		r.reply(a, v, nil)
		return true
	}}
}
