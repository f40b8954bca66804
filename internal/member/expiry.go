package member

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/reference"
)

// This file fetches the old versions that a fill has left out. The copy judges by the charter which have expired.
// But if an amendment has made a term longer, some that it wants were rightly dropped before that, and only others can say which.

// denials are the servers that have said that they cannot go on from one version.
type denials struct {
	at reference.Link
	by []charter.ID
}

func (f *filler) fetchVersions() {
	c := f.m.copy
	want := c.VersionsWant()
	if f.hasVersions = want == nil; f.hasVersions {
		return
	}
	if at := c.NextMissing(); at != f.denied.at {
		f.denied = denials{at: at}
	}
	from := f.source(false)
	f.fetch.Records(from, want, func(reply []byte) {
		err := c.VersionsTake(reply)
		if f.ended(err == nil); errors.Is(err, store.ErrShort) && c.NextMissing() == f.denied.at {
			f.takeDenial(from.Server)
		}
	})
}

// takeDenial has the copy pass over what nobody has.
//
// Attack: a rogue denies that it has a version, so that the last honest copy is deleted. Defence: each member and each
// home server must deny it, and every other server has had its turn.
func (f *filler) takeDenial(by charter.ID) {
	m := f.m
	if !slices.Contains(f.denied.by, by) {
		f.denied.by = append(f.denied.by, by)
	}
	members, home := m.epoch.Seats.Servers(), m.srv.Checker.Charter().Home(m.shard)
	mayHaveIt := func(id charter.ID) bool { return id != m.srv.Self.Server && !slices.Contains(f.denied.by, id) }
	if f.misses > 2*missesBeforeFill+f.sources && !slices.ContainsFunc(append(members[:], home[:]...), mayHaveIt) {
		m.copy.PassOverExpired()
		f.denied, f.turn, f.misses = denials{}, 0, 0
	}
}
