package session

import (
	"fmt"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A Cause says why a shard does not serve.
type Cause string

// The causes. Where several hold, the first is given, as it must be mended first.
const (
	GoneBack    Cause = "gone back"     // it has lost entries that this client knows to be final
	Frozen      Cause = "frozen"        // a member has set its copy aside, as that has final writes which the shard may lack
	DisksLost   Cause = "disks lost"    // two members have lost their disks
	MembersAway Cause = "members away"  // fewer than two members that have their disks answer
	NoCouncil   Cause = "no council"    // it needs a new epoch, and the council cannot decide; or its members lack leases
	NoThirdFirm Cause = "no third firm" // no server can take the third seat
	CutOff      Cause = "cut off"       // no two members hear each other
	Filling     Cause = "filling"       // fewer than two servers have its records
	Changing    Cause = "changing"      // it needs a new epoch, and nothing is known to be in the way
	Slow        Cause = "slow"          // its members are all at work, and give no results
)

// The states of a [frame.SeatStatus] that matter here.
const seatOpen, seatLost, seatFrozen = frame.SeatOpen, frame.SeatLost, frame.SeatFrozen

// A survey is what the members that answer have said.
type survey struct {
	charter *charter.Charter
	reports map[charter.ID]*report
	frozen  map[charter.Shard][]charter.ID
	// These are the councillors that cannot decide, and those of them that do not answer.
	notVoting, silentCouncillors []charter.ID
}

func (v *survey) add(server charter.ID, r *report) {
	v.reports[server] = r
	for shard, seat := range r.seats {
		if seat.State == seatFrozen {
			v.frozen[shard] = append(v.frozen[shard], server)
		}
	}
}

// hearsVote reports whether servers of two firms say that a councillor can decide.
func (v *survey) hearsVote(councillor charter.ID) bool {
	return v.firms(v.where(v.charter.Servers(), func(r *report) bool { return slices.Contains(r.Councillors, councillor) })) >= 2
}

// where returns those of the servers that answer, and whose reports pass a test.
func (v *survey) where(servers []charter.ID, test func(*report) bool) (list []charter.ID) {
	for _, id := range servers {
		if r := v.reports[id]; r != nil && test(r) && !slices.Contains(list, id) {
			list = append(list, id)
		}
	}
	return list
}

func (v *survey) answering(servers []charter.ID) []charter.ID {
	return v.where(servers, func(*report) bool { return true })
}

func without(list, others []charter.ID) []charter.ID {
	return slices.DeleteFunc(slices.Clone(list), func(id charter.ID) bool { return slices.Contains(others, id) })
}

func (v *survey) firms(servers []charter.ID) int {
	firms := map[charter.Firm]bool{}
	for _, id := range servers {
		firms[v.charter.Member(id).Firm] = true
	}
	return len(firms)
}

func called(c *charter.Charter, members []charter.ID) (names []string) {
	for _, id := range members {
		names = append(names, c.Called(id))
	}
	return names
}

func (v *survey) names(members []charter.ID) string {
	return strings.Join(called(v.charter, members), ", ")
}

func (v *survey) describe(h *shard, members [charter.Seats]charter.ID) ShardStatus {
	home := v.charter.Home(h.id)
	status := ShardStatus{
		Shard: h.id, Epoch: h.newest(), Era: max(h.mark.Era, v.charter.Founding().Version()), Members: members, AtHome: members == home, Frozen: v.frozen[h.id],
		StandIns: v.where(members[:], func(r *report) bool { return !r.seat(h.id).Full }),
		Filling:  v.where(append(members[:], home[:]...), func(r *report) bool { return r.seat(h.id).Filling }),
	}
	switch {
	case h.mark.Alarm != "":
		status.Cause = GoneBack
		status.Reason = h.mark.Alarm + ": keep every disk of its servers, and have the firms sign a `recover`"
	case h.epoch() != nil && v.serves(&status):
		status.Serving = true
	default:
		status.Cause, status.Reason = v.diagnose(&status)
	}
	return status
}

// serves goes by the leader's word, unless both followers deny it. If this client cannot reach the leader, both must affirm it.
func (v *survey) serves(h *ShardStatus) bool {
	leader, followers := h.Members[0], h.Members[1:]
	content := v.where(followers, func(r *report) bool {
		seat := r.seat(h.Shard)
		return !r.Starting && seat.State == seatOpen && seat.Stalled == 0 && !slices.Contains(r.Silent, leader)
	})
	if r := v.reports[leader]; r != nil {
		return r.serving[h.Shard] && len(without(v.answering(followers), content)) < 2
	}
	return len(content) == 2
}

// diagnose says why a shard does not serve, and what to do. It advises a `recover`, which may lose writes, only where nothing else can help.
func (v *survey) diagnose(h *ShardStatus) (Cause, string) {
	members := h.Members[:]
	present := v.answering(members)
	lost := v.lost(h)
	away, closers := without(members, present), without(present, lost)
	atWork := v.where(members, func(r *report) bool {
		seat := r.seat(h.Shard)
		return !r.Starting && seat.State == seatOpen && len(seat.Complains) == 0
	})
	candidates := v.charter.Candidates(h.Shard)
	voting := len(v.charter.Councillors()) - len(v.notVoting)
	frozen := v.where(members, func(r *report) bool { return r.seat(h.Shard).State == seatFrozen })
	unleased := v.where(members, func(r *report) bool { return r.LeaseLeft != nil && *r.LeaseLeft <= 0 })
	const pastARefuser = "see their logs; if one refuses, have the firms sign the `recover` that `ledgerwatch charter disks --gone` prints for that one"
	switch {
	case len(frozen) > 0 && len(without(closers, slices.Concat(frozen, h.StandIns))) < 2:
		return Frozen, fmt.Sprintf("the copies at %s have final writes that its ledger may lack, and may have its last records: have the firms sign any `recover` that "+
			"`ledgerwatch charter disks` prints; only if that neither prints one nor waits for a server, back up those disks and run `ledgerwatch discard` on them", v.names(frozen))
	case len(frozen) > 0:
		return Frozen, fmt.Sprintf("the copies at %s have final writes that its ledger may lack, and will be salvaged: only if this lasts for minutes, see their logs, back up those disks, and run `ledgerwatch discard` on them, one server at a time", v.names(frozen))
	case len(lost) >= 2:
		return DisksLost, fmt.Sprintf("%s have empty or old disks: start them on their newest disks, archives or backups; if that does not help, have the firms sign the `recover` that `ledgerwatch charter disks` prints", v.names(lost))
	case len(closers) < 2:
		return MembersAway, fmt.Sprintf("it needs two members that have their disks, and there is no answer from %s: start or reconnect %d of those; "+
			"only if they are gone for good, have the firms sign the `recover` that `ledgerwatch charter disks --gone` prints", v.names(away), 2-len(closers))
	case len(unleased) > 0:
		return NoCouncil, fmt.Sprintf("the leases of %s have run out: see that %d councillors run, and that these servers reach them", v.names(unleased), v.charter.LeaseQuorum())
	case len(atWork) == charter.Seats && h.Epoch > 0 && len(h.StandIns) < 2:
		return Slow, fmt.Sprintf("%s all run, and have lately given no result: look at their load and their disks", v.names(members))
	case voting < v.charter.Quorum():
		return NoCouncil, fmt.Sprintf("it needs a new epoch, and the council has %d of the %d votes that it needs: start or reconnect %s",
			voting, v.charter.Quorum(), v.names(v.absentCouncillors()))
	case v.firms(v.answering(slices.Concat(members, candidates))) < charter.Seats:
		return NoThirdFirm, "it needs a server of a third firm: start or reconnect one of " + v.names(without(candidates, v.answering(candidates)))
	case !v.anyPairHears(closers):
		reason := v.names(closers) + " run, but no two of them hear each other: mend the network between them"
		if len(lost) == 1 { // One may only feign it, and the third cannot help.
			reason += "; if that is sound, " + pastARefuser
		}
		return CutOff, reason
	case v.hasOnlyStandIns(h):
		return Filling, fmt.Sprintf("none of %s has its records: if that lasts, start each server on its newest disk, archive or backup, and see whether `ledgerwatch charter disks` prints a `recover`",
			v.names(closers))
	case len(without(closers, h.StandIns)) < 2 && len(h.Filling) > 0:
		return Filling, fmt.Sprintf("it needs two servers that have its records, and waits for %s to fetch them: nothing need be done", v.names(h.Filling))
	case len(lost) == 1:
		return Changing, fmt.Sprintf("%s has an empty or old disk, so both of %s must sign its next epoch: if that lasts, %s", v.names(lost), v.names(closers), pastARefuser)
	}
	return Changing, fmt.Sprintf("it is between epochs: if that lasts, see the logs of %s, and whether its candidates have room", v.names(closers))
}

// spareLastRecords rewords the remedy if the best disk is a frozen one.
func (v *survey) spareLastRecords(h *ShardStatus) {
	best := h.left().Best()
	if h.Cause != Frozen || best.State != seatFrozen || h.hasFullSurvivor() {
		return
	}
	h.Reason = fmt.Sprintf("the frozen copy at %s has its last records, so keep that: have the firms sign the `recover` that `ledgerwatch charter disks` prints", v.charter.Called(best.Server))
	if others := without(h.Frozen, []charter.ID{best.Server}); len(others) > 0 {
		h.Reason += fmt.Sprintf("; only while that neither prints one nor waits for a server, take a backup and run `ledgerwatch discard` at one of %s", v.names(others))
	}
}

// absentCouncillors names those that keep the council from deciding. Without a quorum nobody votes, so the silent ones come first.
func (v *survey) absentCouncillors() []charter.ID {
	if len(v.silentCouncillors) > 0 {
		return v.silentCouncillors
	}
	return v.notVoting
}

func (v *survey) anyPairHears(servers []charter.ID) bool {
	for i, a := range servers {
		for _, b := range servers[:i] {
			if !slices.Contains(v.reports[a].Silent, b) && !slices.Contains(v.reports[b].Silent, a) {
				return true
			}
		}
	}
	return false
}
