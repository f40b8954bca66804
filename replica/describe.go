package replica

import (
	"fmt"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// Describe says in plain words what an entry of one of the shard's streams is.
func Describe(c *charter.Charter, shard charter.Shard, entry []byte) string {
	d := describer{c, shard}
	switch kind := KindOf(entry); {
	case kind == KindMessage:
		if m, err := ParseMessage(entry); err == nil {
			return fmt.Sprintf("to %s, %s", d.receiver(m), d.message(m))
		}
	case kind == KindReply:
		if p, err := ParseReply(entry); err == nil {
			return d.reply(p)
		}
	case kind == KindCheckpoint:
		if k, err := parseCheckpoint(entry); err == nil {
			return fmt.Sprintf("a checkpoint (digest %s) of term %d, with commit index %d and state root %s",
				wire.Sum(entry).Short(), k.term, k.commit, k.root.Short())
		}
	case kind == KindRefusal && len(entry) == 2 && entry[1] >= byte(NotCurrent) && entry[1] <= byte(Unsound):
		return "a refusal of the message, as " + reasons[entry[1]]
	case kind.IsInput():
		if in, err := ParseInput(entry); err == nil {
			return d.input(in)
		}
	}
	return fmt.Sprintf("%d bytes that are no valid entry", len(entry))
}

var (
	reasons = [...]string{
		NotCurrent: "its sender has another stream", Misaddressed: "it is meant for another stream",
		NotJoined: "a join grant is missing", Unasked: "it answers nothing in this stream",
		BelowFloor: "the candidate is behind the floor", Barred: "its sender is barred", Unsound: "Raft could not take it safely",
		OtherRoster: "it is of another roster", Unverified: "it is not verified", Diverged: "it contradicts a committed entry",
	}
	localEvents = [...]string{
		Tick: "tick", Campaign: "campaign", Depose: "depose the leader", Forget: "forget the leader", Transfer: "hand over leadership",
		Reoffer: "offer the snapshot again", Install: "install the snapshot", Rejoin: "ask again to join", Checkpoint: "take a checkpoint",
		Condemn: "do without a replica that is proven guilty", Farewell: "say farewell", Canvass: "ask both followers",
	}
	statuses = [...]string{
		OK: "done", Conflict: "the condition does not hold", NotLeader: "refused, not the leader", Busy: "refused, busy",
		Waiting: "refused, waiting for a join grant", Unknown: "outcome unknown", Expired: "refused, the session has moved on",
		Denied: "refused by the access rules",
	}
)

// String says what the status means.
func (s Status) String() string {
	if s < OK || s > Denied {
		return "no status"
	}
	return statuses[s]
}

type describer struct {
	charter *charter.Charter
	shard   charter.Shard
}

func (d describer) member(id charter.ID) string {
	if m := d.charter.Member(id); m != nil {
		return m.Name
	}
	return fmt.Sprintf("unknown member %d", id)
}

func (d describer) receiver(m *Message) string {
	if roster, ok := d.charter.Numbered(d.shard, m.Roster); ok {
		return d.member(roster.Seats[m.Seat])
	}
	return fmt.Sprintf("seat %d of roster %d", m.Seat, m.Roster)
}

func (d describer) request(q *Request) string {
	text := fmt.Sprintf("%s's %s of key %q", d.member(q.Client), q.Op, q.Key)
	if q.Heads {
		text = fmt.Sprintf("%s's read of the history of key %q", d.member(q.Client), q.Key)
	}
	if q.Op == Put {
		text += fmt.Sprintf(" with value digest %s", q.Value.Short())
	}
	if q.If && IsStillAbsent(q.Expect) {
		text += fmt.Sprintf(" if it has been absent since revision %d", q.Expect-StillAbsent)
	} else if q.If {
		text += fmt.Sprintf(" if its revision is %d", q.Expect)
	}
	return text
}

func (d describer) requests(requests []Request) string {
	var parts []string
	for i := range requests[:min(len(requests), 3)] {
		parts = append(parts, d.request(&requests[i]))
	}
	if len(requests) > len(parts) {
		parts = append(parts, fmt.Sprintf("%d more", len(requests)-len(parts)))
	}
	return strings.Join(parts, "; ")
}

func (d describer) reply(p *Reply) string {
	text := "a reply to " + d.request(&p.Request) + ": "
	switch {
	case !p.Status.Succeeded():
		return text + p.Status.String()
	case p.Heads != nil:
		return text + fmt.Sprintf("newest version %s at revision %d, as of index %d", p.Heads.OfKey.Hash.Short(), p.Heads.OfKey.Revision, p.Index)
	case p.Found():
		return text + fmt.Sprintf("value digest %s, revision %d, written by %s, as of index %d",
			p.Record.Value.Short(), p.Record.Revision, d.member(charter.ID(p.Record.Writer)), p.Index)
	case p.Request.Op == Get:
		return text + fmt.Sprintf("absent, as of index %d", p.Index)
	}
	return text + fmt.Sprintf("%s, at index %d, over revision %d", p.Status, p.Index, p.Record.Revision)
}

func (d describer) message(m *Message) string {
	verdict := "granted"
	if m.Rejected {
		verdict = "rejected"
	}
	var text string
	switch m.Type {
	case Round:
		text = fmt.Sprintf("a quorum round with commit index %d", m.Commit)
	case RoundAck:
		text = fmt.Sprintf("an answer to the round at position %d", m.Answers)
	case Append:
		text = fmt.Sprintf("an append of %d entries after index %d [%s]", len(m.Entries), m.Index, d.requests(m.Writes()))
	case AppendAck:
		text = fmt.Sprintf("an acknowledgement of index %d, %s", m.Index, verdict)
	case PreVote, Vote:
		text = fmt.Sprintf("a request for a %s, with a log that ends at term %d, index %d", ballotName(m.Type), m.LogTerm, m.Index)
	case PreVoteAck, VoteAck:
		text = fmt.Sprintf("a %s, %s", ballotName(m.Type-1), verdict)
	case Offer:
		text = fmt.Sprintf("a snapshot at index %d with state root %s", m.Index, m.Root.Short())
	case TakeOver:
		text = "an order to campaign"
	case JoinRequest:
		return "a request to join"
	case JoinGrant:
		text = fmt.Sprintf("a join grant for stream %s, with a floor at term %d, index %d", m.To, m.LogTerm, m.Index)
	}
	if m.Results != (wire.Hash{}) {
		text += ", for the results with root " + m.Results.Short()
	}
	return fmt.Sprintf("in term %d, %s", m.Term, text)
}

func ballotName(t Type) string {
	if t == PreVote {
		return "pre-vote"
	}
	return "vote"
}

func (d describer) input(in *Input) string {
	switch in.Kind {
	case KindOpen:
		if in.Blank() {
			return fmt.Sprintf("the blank opening of stream %s", in.Stream)
		}
		text := fmt.Sprintf("the opening of stream %s, continuing %s", in.Stream, in.Continues)
		if in.GivesWay {
			text += ", and giving way to its leader's log"
		} else if in.Fallback != nil {
			text += ", and going back to the log that it had given up"
		}
		return text
	case KindRequests:
		return "the arrival of " + d.requests(in.Requests)
	case KindReceive:
		return fmt.Sprintf("the arrival from %s, %s", d.member(in.From), d.message(in.Message))
	case KindEdition:
		seats := in.Edition.Roster.Seats
		return fmt.Sprintf("the adoption of the charter with %d amendments, and of the roster %s, %s, %s",
			in.Edition.Version, d.member(seats[0]), d.member(seats[1]), d.member(seats[2]))
	case KindMove:
		return fmt.Sprintf("consent to move %s's seat to %s", d.member(in.Move.From.Seats[in.Move.Seat]), d.member(in.Move.To))
	}
	return "its own local event to " + localEvents[in.Event]
}
