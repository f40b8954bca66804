package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// dearFrames returns frames of every kind, as costly as we know how to make them for a member of seat 2's firm.
// The union has a large value and a long log, so that there is much to ask for.
func (u *union) dearFrames() []frame.Frame {
	large := []byte("large")
	u.put(string(large), string(make([]byte, replica.MaxValue)))
	u.writeMuch()
	old, found := u.longHistory(1)[0].Position, u.do(session.Op{Kind: replica.Get, Key: large})
	head, receipt, stream := u.head(0), u.receipt(), u.shard(0).stream()
	index, root := u.shard(0).state.Latest()
	heads := u.do(session.Op{Kind: replica.Get, Key: large, Heads: true}).Heads
	fetch, err := u.nodes[u.outside()].store.State(0)
	u.must(err)
	snapshot, err := fetch.Fetch(index, root)
	u.must(err)
	read := frame.Call{Request: replica.Request{Op: replica.Get, Client: u.clientOf(2), Key: large}}
	audit := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: head, From: old}}
	audit.Sign(u.node(2).signer)
	move := chartertest.Move(u.charter, 0, 0, u.outside())
	move.Signatures[1][0]++ // so that it is checked up to the last, and refused
	proposed := move
	proposed.Approver, proposed.Approval = 0, keys.Signature{}
	everything := frame.Summary{Charter: 1}
	for _, id := range u.charter.Servers() {
		everything.Servers = append(everything.Servers, frame.Standing{Server: id, Exposed: true, Suspected: true, Losses: 16})
	}
	feed := frame.FeedAsk{Stream: stream, From: old + 1, Inline: true}
	junk := make([]byte, 64<<10)
	segment := &evidence.Segment{End: u.head(2), Entries: [][]byte{junk}}
	return []frame.Frame{
		&frame.Requests{Calls: []frame.Call{read}},
		u.marks(2, 64, func(int) chain.Point { return u.shard(2).log.Last }),
		&frame.Busy{},
		&frame.Relay{Call: read},
		&frame.Relayed{Receipt: *receipt, Values: [][]byte{junk}},
		&frame.ValueAsk{Key: large, Revision: found.Revision, Digest: wire.Sum(found.Value)},
		&frame.Value{Value: junk},
		&frame.SnapshotAsk{Want: snapshot.Want()},
		&frame.SnapshotPart{Part: junk},
		&frame.StridesAsk{From: index},
		&frame.Strides{Strides: [][]byte{junk[:replica.StrideSize]}},
		&frame.AttestationAsk{},
		frame.Attest(u.node(2).signer, 0, 0, replica.Point{Index: index}),
		&frame.PointAsk{Point: replica.ShortPoint{Index: 1}, Detour: true},
		&frame.PointStatement{},
		&frame.PrintsAsk{From: index},
		&frame.Prints{Rows: [][]byte{junk[:replica.PrintRowSize]}},
		&frame.PointAnswer{},
		&frame.RosterAsk{Rosters: []frame.RosterNumber{{Number: 1}}},
		&frame.RosterAnswer{Rosters: []frame.RosterNumber{{}}},
		&frame.HoldingAsk{Newest: heads.OfShard},
		&frame.Holding{Lacks: heads.OfShard, Wants: true},
		&frame.VersionsAsk{From: heads.OfShard, Along: replica.AlongShard, Limit: frame.MaxVersions, Replaced: true},
		&frame.DiscardedAsk{},
		&frame.Versions{Versions: [][]byte{junk[:replica.MaxVersion]}},
		&frame.PageAsk{Ask: export.Ask{Root: heads.Root, Values: true}},
		&frame.Page{Page: junk},
		&frame.Report{Streams: slices.Repeat([]frame.Sighting{{Stream: u.shard(1).stream(), Positions: []uint64{old}}}, 64)},
		&frame.Verdicts{Version: 1, Verdicts: make([]frame.Verdict, frame.MaxSightings)},
		&frame.Receipts{Receipts: slices.Repeat([]evidence.Receipt{{Authenticator: u.head(1)}}, 64)},
		&frame.Tip{Why: frame.ToSpot, Authenticator: head},
		&frame.HeadAsk{Server: u.seats[0]},
		&frame.Certificates{Certificates: u.shard(0).certificates.list},
		&frame.Reminder{Authenticator: head},
		&feed,
		&frame.SegmentAsk{Stream: stream, Need: old},
		&frame.Segment{Segment: segment},
		&frame.BackfillAsk{FeedAsk: feed, Start: true},
		&frame.Backfill{From: 1, Run: junk, End: u.head(2)},
		&frame.TrailAsk{Stream: u.shard(1).stream()},
		&frame.Trail{Ask: frame.TrailAsk{Stream: u.shard(1).stream()}, Awaited: u.seats[:], Part: evidence.TrailOf(u.head(1))},
		&frame.Evidence{Item: audit},
		&frame.Evidence{Item: u.challengeToRead(u.clientOf(2), 0)},
		&everything,
		&frame.Want{Summary: everything},
		&frame.CharterAsk{Version: 1, Mutual: true},
		&frame.News{Moves: slices.Repeat([]charter.Move{move}, frame.MaxMoves)},
		&frame.Invite{Index: index, Root: root},
		&frame.Progress{Ready: true},
		&frame.Consent{Move: proposed},
		&frame.MoveAsk{},
		&frame.MoveAnswer{},
		&frame.ApprovalAsk{Move: proposed},
		&frame.Ping{Incarnation: u.node(2).incarnation, Hears: true, Charter: 1},
		&frame.StatusAsk{},
		&frame.Status{Summary: everything},
	}
}

// frameTypes returns the names of all the types of frame, by what decoding makes of each first byte.
func (u *union) frameTypes() (names []string) {
	for kind := range byte(255) {
		if _, err := frame.Decode(u.checkers[u.client], u.seats[0], u.client, []byte{kind}); strings.HasPrefix(err.Error(), "*frame.") {
			name, _, _ := strings.Cut(err.Error(), ":")
			names = append(names, name)
		}
	}
	return names
}

// One firm sends every kind of frame, a batch of each, from a server and from a client, to a leader, an outside witness and a
// client. A new kind fails this test until it is in the list. It is not parallel, as it counts the memory of the whole process.
func TestNoKindOfFrameCostsWithoutBound(t *testing.T) {
	const copies, mostJobs, mostKept, mostLogged = 128, 8, 32 << 20, 4
	u := newUnion(t, longRetention)
	frames, untried := u.dearFrames(), u.frameTypes()
	for _, from := range []charter.ID{u.seats[2], u.clientOf(2)} {
		for _, f := range frames {
			name := fmt.Sprintf("%T", f)
			for _, to := range []charter.ID{u.seats[0], u.outside(), u.client} {
				encoded, _ := frame.Encode(u.checkers[to], f)
				if _, err := frame.Decode(u.checkers[to], from, to, encoded); err != nil || to == u.client && from != u.seats[2] {
					continue // it would not be handled
				}
				untried = slices.DeleteFunc(untried, func(other string) bool { return other == name })
				sent, memory, position, jobs := 0, liveBytes(), u.head(0).Position, len(u.jobs)
				u.observe(func(sender, _ charter.ID, f frame.Frame) {
					if sender == to {
						encoded, _ := frame.Encode(u.checkers[to], f)
						sent += len(encoded)
					}
				})
				u.lose(func(_, receiver charter.ID, _ frame.Frame) bool { return receiver == u.clientOf(2) })
				began := tuning.ProcessorTime()
				for range copies {
					u.deliver(from, to, f)
				}
				took := tuning.ProcessorTime() - began
				jobs = len(u.jobs) - jobs
				u.run(5 * moment)
				u.intercept = nil
				kept, logged := liveBytes()-memory, int(u.head(0).Position-position)
				u.run(3 * time.Second) // for what is still queued
				report := t.Logf
				if sent > mostForOneFirm || jobs > mostJobs || kept > mostKept || logged > mostLogged*copies {
					report = t.Errorf
				}
				report("%-20s %d to %d: %6d B each, %9v to handle; in all %6d kB sent, %d jobs, %5d kB kept, %d entries logged",
					name, from, to, len(encoded), took/copies, sent>>10, jobs, kept>>10, logged)
			}
		}
	}
	if len(untried) > 0 {
		t.Errorf("no %v is tried", untried)
	}
	u.expectHealth()
}
