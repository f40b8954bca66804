package evidence

import (
	"fmt"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// TimeLayout is how times are printed. They are in UTC.
const TimeLayout = "2006-01-02T15:04:05.000Z"

func describeMember(c *charter.Charter, id charter.ID) string {
	m := c.Member(id)
	if m == nil {
		return fmt.Sprint("unknown member ", id)
	}
	return fmt.Sprintf("%s of firm %s", m.Name, c.FirmName(m.Firm))
}

func describeSeats(c *charter.Charter, seats *epoch.Seats) (names [charter.Seats]string) {
	for i, p := range seats {
		names[i] = describeMember(c, p.Server)
	}
	return names
}

func describeEntry(v *epoch.Vouch) string {
	if v.Answer != nil {
		return fmt.Sprintf("a read after entry %d of shard %d, in epoch %d", v.Point.Index, v.Shard, v.Epoch)
	}
	return fmt.Sprintf("entry %d of shard %d, in epoch %d", v.Point.Index, v.Shard, v.Epoch)
}

func describeRoots(results wire.Hash, at reference.Checkpoint) string {
	return fmt.Sprintf("results with the root %s, and the state root %s at entry %d", results.Short(), at.Root.Short(), at.Index)
}

func describeAnswer(record wire.Hash) string {
	return "that a direct read finds the record with the hash " + record.Short()
}

// describeTrueAnswer says how a direct read with this result must be answered.
func describeTrueAnswer(q *reference.Request, p *reference.Result) string {
	switch {
	case p.Status != reference.OK:
		return fmt.Sprintf("no answer, as the read is refused (%s)", p.Status)
	case p.Ahead != 0:
		return "no answer, as a transaction was pending on the key"
	}
	return fmt.Sprintf("%s (%s)", describeAnswer(epoch.RecordHash(&p.Record)), describeResult(q, p))
}

// describeFew lists the first few of n things.
func describeFew(n int, each func(int) string) string {
	const few = 4
	var parts []string
	for i := range min(n, few) {
		parts = append(parts, each(i))
	}
	if n > few {
		parts = append(parts, fmt.Sprintf("and %d more", n-few))
	}
	return strings.Join(parts, "; ")
}

// DescribeRequest says in one line who asked for what.
func DescribeRequest(c *charter.Charter, q *reference.Request) string {
	text := fmt.Sprintf("%s %q", q.Op, q.Key)
	if q.Step != nil {
		text = describeStep(q.Step)
	}
	if q.Op == reference.Put {
		text += fmt.Sprintf(" (%d bytes)", q.Size)
	}
	return text + describeCondition(conditionOf(q)) + ", from " + describeMember(c, q.Client)
}

func conditionOf(q *reference.Request) *uint64 {
	if !q.If {
		return nil
	}
	return new(q.Expected())
}

func describeCondition(revision *uint64) string {
	switch {
	case revision == nil:
		return ""
	case *revision == 0:
		return ", if absent"
	}
	return fmt.Sprint(", if at revision ", *revision)
}

func describeResult(q *reference.Request, p *reference.Result) (text string) {
	switch {
	case p.Status == reference.Conflict && p.Before != 0:
		text = fmt.Sprint("conflict, as the key was at revision ", p.Before)
	case p.Status != reference.OK:
		text = p.Status.String()
	case p.Vote != nil && q.Step != nil && q.Step.Txn != nil:
		text = describeVerdict(q.Step.Txn, &p.Vote.Verdict)
	case p.Changed():
		text = fmt.Sprint("applied at revision ", p.Revision)
	case p.Heads.OfKey.Revision != 0:
		text = fmt.Sprint("the newest version is at revision ", p.Heads.OfKey.Revision)
	case q.Op == reference.GetClock || q.Step != nil:
		text = fmt.Sprint("the shard is settled through revision ", uint64(p.Settled))
	case p.Record.Exists():
		text = fmt.Sprintf("a value of %d bytes, at revision %d", p.Record.Size, p.Record.Revision)
	case q.IsRead():
		text = "absent"
	default:
		text = "nothing changed"
	}
	if p.Repeated {
		return "it did nothing itself, but repeats a write with its idempotency key, whose result was: " + text
	}
	return text
}
