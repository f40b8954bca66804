package replica_test

import (
	"bytes"
	"testing"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// FuzzDecoders holds every parser to one accepted encoding (R6).
func FuzzDecoders(f *testing.F) {
	h := union.Elected(f, 0)
	s := h.Servers[0]
	s.Serve(h.Put([]byte("a"), "one"), h.Sign(replica.Request{Op: replica.Delete, Client: h.Client(1), Key: []byte("b"), Session: 1, If: true}))
	h.Settle()
	s.Serve(h.Get([]byte("a")), h.Put([]byte("a"), "two"))
	h.Deliver(h.Forge(1, replica.Message{Type: replica.Offer, Term: 2, LogTerm: 2, Index: replica.RootEvery, Table: table(6, 2, 2, 2, 5)}))
	s.LogEvent(replica.Checkpoint, 0)
	h.Settle()
	for _, e := range s.Entries {
		f.Add(e.Bytes)
	}
	f.Add(table(6, 2, 2, 2, 5))
	f.Add(new(h.Put([]byte("a"), "one")).Append(nil))

	f.Fuzz(func(t *testing.T, b []byte) {
		same := func(what string, again []byte) {
			if !bytes.Equal(again, b) {
				t.Fatalf("%s %x encodes as %x", what, b, again)
			}
		}
		if in, err := replica.ParseInput(b); err == nil {
			same("input", in.Append(nil))
			_ = h.Gate(0).Input(in)
		}
		if m, err := replica.ParseMessage(b); err == nil {
			same("message", m.Append(nil))
		}
		if p, err := replica.ParseReply(b); err == nil {
			same("reply", p.Append(nil))
		}
		if q, err := replica.ParseWrite(b); err == nil {
			same("write", q.Append(nil))
		}
		if again, err := replica.RecodeCheckpoint(b); err == nil {
			same("checkpoint", again)
		}
		if again, err := replica.RecodeSessions(b); err == nil {
			same("table", again)
		}
		_ = replica.CheckRules(b)
		if text := replica.Describe(h.Charter(), 0, b); text == "" || bytes.ContainsAny([]byte(text), "\n\r\x1b") {
			t.Fatalf("%x is described as %q, which could pass for more of a verdict", b, text)
		}
	})
}

func TestGate(t *testing.T) {
	u := replicatest.NewUnion("test", 4)
	h := u.New(t, 0)
	key := h.Key(0, 0)
	edit := func(q replica.Request, change func(*replica.Request)) replica.Request { change(&q); return q }
	put := h.Put(key, "one")
	large := h.Sign(edit(put, func(q *replica.Request) { q.Size = replica.MaxValue }))
	for name, requests := range map[string][]replica.Request{
		"":                       {put, h.Get(key), large, large, large},
		"another value":          {edit(put, func(q *replica.Request) { q.Value[0]++ })},
		"another number":         {edit(put, func(q *replica.Request) { q.Seq++ })},
		"another condition":      {edit(put, func(q *replica.Request) { q.If = true })},
		"another client":         {edit(put, func(q *replica.Request) { q.Client++ })},
		"no signature":           {edit(put, func(q *replica.Request) { q.Signature = nil })},
		"a padded signature":     {edit(put, func(q *replica.Request) { q.Signature = append(bytes.Clone(q.Signature), 0) })},
		"a server as the client": {h.Sign(edit(put, func(q *replica.Request) { q.Client = 1 }))},
		"another union":          {replicatest.NewUnion("other", 4).Sign(put)},
		"another shard":          {h.Put(u.New(t, 1).Key(0, 0), "one")},
		"a long key":             {h.Put(h.Key(0, replica.MaxKey+1), "one")},
		"too much together":      {large, large, large, large, put},
	} {
		m := replica.Message{Type: replica.Append}
		for _, q := range requests {
			if q.Op != replica.Get {
				m.Entries = append(m.Entries, replica.LogEntry{Write: q.Append(nil)})
			}
		}
		for _, in := range []*replica.Input{{Kind: replica.KindRequests, Requests: requests}, h.Forge(1, m).Input} {
			if _, err := h.Gate(0).Admit(in.Append(nil)); (err == nil) != (name == "") {
				t.Errorf("%q in an input of kind %d: %v", name, in.Kind, err)
			}
		}
	}
	nobody := h.Forge(1, replica.Message{Type: replica.Round})
	nobody.Stream.Number = 0
	for name, in := range map[string]*replica.Input{
		"no requests":       {Kind: replica.KindRequests},
		"from itself":       h.Forge(0, replica.Message{Type: replica.Round}).Input,
		"to its own seat":   h.Forge(1, replica.Message{Type: replica.Round, Seat: 1}).Input,
		"from no stream":    nobody.Input,
		"a read in the log": h.Forge(1, replica.Message{Type: replica.Append, Entries: []replica.LogEntry{{Write: new(h.Get(key)).Append(nil)}}}).Input,
	} {
		if _, err := h.Gate(0).Admit(in.Append(nil)); err == nil {
			t.Errorf("the gate admits an input: %s", name)
		}
	}
}

// The gate goes by no roster, so it is the reference that must refuse these.
func TestMessageOutsideTheRosterIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(h *replicatest.Shard, in *replica.Input){
		"to another seat":       func(_ *replicatest.Shard, in *replica.Input) { in.Message.Seat = 2 },
		"of another roster":     func(_ *replicatest.Shard, in *replica.Input) { in.Message.Roster++ },
		"from the third's seat": func(h *replicatest.Shard, in *replica.Input) { in.From = h.Servers[2].Member },
	} {
		h := union.Elected(t, 0)
		s := h.Servers[0]
		in := h.Forge(1, replica.Message{Type: replica.Round, Term: 50}).Input
		spoil(h, in)
		out, err := s.Step(nil, in)
		if err != nil || len(out) != 1 || !bytes.Equal(out[0].Entry, []byte{byte(replica.KindRefusal), byte(replica.OtherRoster)}) || s.View().Term == 50 {
			t.Errorf("a message %s gives %v, %v", name, out, err)
		}
	}
}
