package main

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

const disputedValue = "f2 owes f3 EUR 250"

// histories adds those of a key that is put, put again, deleted by another client and put once more.
func (s *suite) histories() {
	type history = evidence.History
	h := s.Elected(s.t, s.ID) // a shard of its own, so that the other cases keep their positions
	key := h.Key(7, 0)
	h.Apply(h.Put(key, "f2 owes f3 EUR 25"))
	h.Apply(h.Put(h.Key(8, 0), "between them"))
	correction := h.Put(key, disputedValue)
	correction.If, correction.Expect = true, h.Versions[0].Revision
	h.Apply(correction)
	h.Apply(replica.Request{Op: replica.Delete, Client: h.Client(1), Key: key, Session: 1})
	h.Apply(h.Put(key, ""))
	whole := func() *history { return h.History(key) }
	v := whole().Versions
	with := func(versions ...*replica.Version) []byte {
		return s.file(&history{Receipt: whole().Receipt, Versions: versions})
	}
	edited := func(i int, change func(*replica.Version)) []byte {
		return with(slices.Replace(slices.Clone(v), i, i+1, changed(new(*v[i]), change))...)
	}
	genuine := func(says string) outcome { return outcome{"genuine", s.leader.Name(), says} }
	const moved = "removed, added or moved"

	s.add("history", s.file(whole()), genuine("c2 of firm f2 deleted it"), "a put, a put with a condition, another client's delete, and an empty value")
	s.add("history-never-written", s.file(h.History(h.Key(9, 0))), genuine("never been written"), "of a key that has never been written")
	s.add("history-first-page", with(v[:2]...), genuine("INCOMPLETE"), "the newest two versions, which shows that there were earlier ones")
	s.files["history-second-page.evidence"], s.files["history-skipping-page.evidence"] = s.file(&history{Versions: v[2:]}), s.file(&history{Versions: v[3:]})
	s.again("history-first-page", founding, genuine("COMPLETE: these are all the versions that"), "with the page that follows it").Answer = "history-second-page.evidence"
	s.again("history-first-page", founding, invalid(moved), "with a page that leaves out a version").Answer = "history-skipping-page.evidence"
	s.again("history-second-page", founding, invalid("later page"), "a later page alone")
	s.add("history-version-removed", with(v[0], v[2], v[3]), invalid(moved), "without the delete")
	s.add("history-newest-removed", with(v[1:]...), invalid(moved), "without the newest version")
	s.add("history-all-removed", with(), invalid("has been removed"), "without any version")
	s.add("history-reordered", with(v[0], v[2], v[1], v[3]), invalid(moved), "two versions have changed places")
	s.add("history-version-added", with(append(slices.Clone(v), v[3])...), invalid("before the first"), "a version follows the key's first")
	s.add("history-relinked", edited(1, func(v *replica.Version) { v.OfKey = replica.Link{} }), invalid("has been changed"), "the delete is made to look like the first version")
	s.add("history-backdated", edited(1, func(v *replica.Version) { v.Write = h.Sign(*changed(&v.Write, func(q *replica.Request) { q.Time-- })) }),
		invalid("has been changed"), "the delete's own writer has signed it again, with another time")
	s.add("history-one-signature", s.file(changed(whole(), func(p *history) { p.Receipt.Ack = nil })), invalid("two firms"), "only the leader has signed")
	s.add("history-plain-read", s.file(&history{Receipt: h.Apply(h.Get(key)), Versions: v}), invalid("two firms"), "it begins with the receipt of an ordinary read")
	s.add("receipt-heads", s.file(whole().Receipt), genuine("read of the history"), "a read of heads")

	// Two firms can sign for any link, but not for a client.
	colluding := func(v *replica.Version) []byte {
		page := whole()
		reply := must(replica.ParseReply(page.Receipt.Entry))
		reply.Heads.OfKey = v.Link()
		return s.file(&history{Receipt: resigned(h, page.Receipt, reply.Append(nil)), Versions: []*replica.Version{v}})
	}
	s.add("history-invented", colluding(changed(new(*v[3]), func(v *replica.Version) { v.Write.Value[0]++ })), invalid("not signed by its writer"), "both servers sign for a value that no client did")
	s.add("history-other-key", colluding(h.Versions[1]), invalid("another key"), "both servers sign for a version of another key")
}

// resigned returns a receipt whose two servers have signed for another reply.
func resigned(h *replicatest.Shard, p *evidence.Receipt, entry []byte) *evidence.Receipt {
	ack := changed(must(replica.ParseMessage(p.Ack.Entry)), func(m *replica.Message) { m.Results = replica.ResultLeaf(entry) }).Append(nil)
	leader, follower := p.Authenticator.Stream, p.Ack.Authenticator.Stream
	return &evidence.Receipt{
		Authenticator: h.Signer(leader.Server).Authenticate(leader, 1000, wire.Hash{}, wire.Sum(entry)), Entry: entry,
		Ack: &evidence.Ack{Authenticator: h.Signer(follower.Server).Authenticate(follower, 1000, wire.Hash{}, wire.Sum(ack)), Entry: ack},
	}
}

func TestAValueIsFoundInAHistory(t *testing.T) {
	for _, c := range []struct {
		evidence, value, says string
		exit                  int
	}{
		{"history", disputedValue, "was put at revision 4", exitGenuine},
		{"history", disputedValue + "\n", "NONE of these", exitGenuine},
		{"history-reordered", disputedValue, "INVALID", exitInvalid},
		{"receipt", disputedValue, "goes with a history", exitNoVerdict},
	} {
		path := filepath.Join(t.TempDir(), "value")
		must(0, os.WriteFile(path, []byte(c.value), 0o600))
		var out bytes.Buffer
		exit := run([]string{"--json", "--charter", filepath.Join(vectorsDir, founding), filepath.Join(vectorsDir, c.evidence+".evidence"), "--value", path}, &out, io.Discard)
		if exit != c.exit || !strings.Contains(out.String(), c.says) {
			t.Errorf("%+v: exit %d and %s", c, exit, &out)
		}
	}
}
