package server

import (
	"testing"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
)

// A witness that is shown a reply confirms it only if its own history of that key says the same.
func TestWitnessConfirmsOnlyAReplyThatItsHistoryAgreesWith(t *testing.T) {
	t.Parallel()
	u := bootUnion(t, longRetention, firstSeeds)
	key, replies := []byte(theKey), map[string]*replica.Reply{}
	for _, step := range []struct {
		name string
		op   session.Op
	}{
		{"read of nothing", readOfTheKey},
		{"delete of nothing", session.Op{Kind: replica.Delete, Key: key}},
		{"first put", session.Op{Kind: replica.Put, Key: key, Value: []byte("first")}},
		{"read", readOfTheKey},
		{"conflict", session.Op{Kind: replica.Put, Key: key, Value: []byte("never"), If: true}},
		{"delete", session.Op{Kind: replica.Delete, Key: key}},
		{"read after the delete", readOfTheKey},
		{"second put", session.Op{Kind: replica.Put, Key: key, Value: []byte("second"), If: true}},
	} {
		reply, err := replica.ParseReply(u.do(step.op).Signed().Entry)
		u.must(err)
		replies[step.name] = reply
	}
	u.writeMuch()
	verdict := func(reply *replica.Reply) frame.Verdict {
		report := &frame.Report{Streams: []frame.Sighting{{Stream: u.head(0).Stream, Reply: reply.Append(nil)}}}
		return u.node(2).witness.Report(u.client, report).Verdicts[0]
	}
	for name, reply := range replies {
		if got := verdict(reply); got != frame.Confirmed {
			t.Errorf("the %s gets the verdict %d", name, got)
		}
	}
	last := replies["second put"].Index
	for lie, c := range map[string]struct {
		of   string
		edit func(*replica.Reply)
	}{
		"another value":            {"read", func(p *replica.Reply) { p.Record.Value[0]++ }},
		"another writer":           {"read", func(p *replica.Reply) { p.Record.Writer++ }},
		"a replaced value":         {"read", func(p *replica.Reply) { p.Index = last }},
		"a value that is hidden":   {"read of nothing", func(p *replica.Reply) { p.Index = last }},
		"an index not committed":   {"read of nothing", func(p *replica.Reply) { p.Request.Key, p.Index = []byte("unused"), 1<<30 }},
		"a write of another value": {"first put", func(p *replica.Reply) { p.Request.Value[0]++ }},
		"a write at another index": {"first put", func(p *replica.Reply) { p.Index-- }},
		"a write that failed":      {"conflict", func(p *replica.Reply) { p.Status = replica.OK }},
		"a write that applied":     {"second put", func(p *replica.Reply) { p.Status, p.Index, p.Record.Revision = replica.Conflict, last+1, last }},
		"a delete that is dropped": {"delete of nothing", func(p *replica.Reply) { p.Index = last + 1 }},
	} {
		reply := *replies[c.of]
		if c.edit(&reply); verdict(&reply) != frame.Gone {
			t.Errorf("%s gets the verdict %d", lie, verdict(&reply))
		}
	}
}
