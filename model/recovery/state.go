// Package recovery is a model of how the firms bring one shard back, and a search of all its states.
//
// It compares two procedures in one world. That has writes, a backup, members that die or are only cut off, disks that turn up late,
// a rogue that shows a receipt without its data and publishes whatever enough firms have signed, and a council that is lost.
//
//   - In the product, one amendment names a base. Members that can still close their epoch void it,
//     and the named servers begin no era while a better disk is in reach.
//   - In the fenced procedure, one amendment first stops the shard for good. New servers collect what is left, and a second,
//     which is final, names the base. It is not built: journal/one-recovery.md says why.
//
// An era's three members act as one, and every acknowledged write has its proof. So the model says nothing of tails, stand-ins or gaps,
// which the parent package has. It shares no code with the servers.
package recovery

import "math/bits"

// A ledger is a set of writes, which are numbered as they are made. One is a prefix of another if it is a subset.
type ledger uint8

func (l ledger) isWithin(other ledger) bool { return l&^other == 0 }

// A place is where a source is.
type place uint8

const (
	nowhere place = iota
	away          // it may turn up, or never
	inReach
	salvaged // its writes are in a file, and the copy is gone
)

// A source is a disk, a backup or an archive.
type source struct {
	ledger ledger
	era    uint8
	place  place
}

// isNewerThan orders sources. An era is numbered above its parent.
func (s source) isNewerThan(other source) bool {
	return s.era > other.era || s.era == other.era && bits.OnesCount8(uint8(s.ledger)) > bits.OnesCount8(uint8(other.ledger))
}

// A life is what an era's members are doing.
type life uint8

const (
	unborn  life = iota
	serving      // and they hear the council
	cutOff       // they serve whoever is on their side, until their leases end
	lapsed       // they are cut off, and have no lease
	stopped
	dead
)

// An ending names an epoch, and the amendment that is to end it.
type ending struct{ era, epoch, amendment uint8 }

// An era begins as a decision that some firms have signed. It may get no further.
type era struct {
	ends   ending
	parent uint8 // the era of the source that has its base
	base   ledger
	// isSigned says that enough have signed for the rogue to complete it. Otherwise only one has, and never will another.
	isSigned bool
	// isHollow says that only the rogue has claimed the base.
	isHollow bool

	isCertified bool
	// isKnown says that the firms' files have the certificate. One that the rogue has published may be only on lost disks.
	isKnown bool
	// hasBegun says that it has been the shard's era, whether or not it has served.
	hasBegun bool

	members life
	disk    source
}

// The search makes at most mostDecisions. The firms may need one more to finish.
const mostDecisions = 2

type state struct {
	eras      [1 + mostDecisions + 1]era
	decisions uint8
	backup    source

	// These are the council's.
	present, epoch, version uint8
	fence                   ending // the zero ending is none
	isCouncilLost           bool
	hasSuccessor            bool
	// areCouncillorsRunning says that those of a lost council still renew the leases of members that are cut off with them.
	areCouncillorsRunning bool

	signedFence ending
	isEvicted   bool // the rogue is

	writes  uint8
	givenUp ledger // what some era has served without
	broken  Property
}

func initial() (s state) {
	s.eras[0] = era{isCertified: true, isKnown: true, hasBegun: true, members: serving, disk: source{place: inReach}}
	return s
}

func (s *state) current() ending { return ending{s.present, s.epoch, s.version + 1} }

func (s *state) isCurrent(e ending) bool {
	return e.amendment != 0 && e.era == s.present && e.epoch == s.epoch
}

func (s *state) acknowledged() ledger { return 1<<s.writes - 1 }

func (s *state) sources() []*source {
	all := []*source{&s.backup}
	for i := range s.decisions + 1 {
		all = append(all, &s.eras[i].disk)
	}
	return all
}

// isOnPath reports whether a source has only writes that the decisions up to some era have kept.
func (s *state) isOnPath(from source, to uint8) bool {
	for ; to != from.era; to = s.eras[to].parent {
		if to == 0 || !from.ledger.isWithin(s.eras[to].base) {
			return false
		}
	}
	return true
}

// knownEra returns the newest that the firms' files, or a source in reach, show to have begun.
func (s *state) knownEra() (newest uint8) {
	if !s.isCouncilLost {
		return s.present
	}
	for i := range s.decisions + 1 {
		if s.eras[i].hasBegun && s.eras[i].isKnown {
			newest = i
		}
	}
	for _, from := range s.sources() {
		if from.place == inReach {
			newest = max(newest, from.era)
		}
	}
	return newest
}
