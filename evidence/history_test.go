package evidence_test

import (
	"bytes"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// disputed returns the history of a key that was put, deleted and put again, among writes that changed nothing.
func disputed(t testing.TB) (*evidence.History, *evidence.Timeline) {
	h := union.Elected(t, 0)
	key := h.Key(0, 0)
	deletion := func(seq uint64) replica.Request {
		return replica.Request{Op: replica.Delete, Client: h.Client(1), Key: key, Session: 1, Seq: seq}
	}
	create := func(value string) replica.Request {
		q := h.Put(key, value)
		q.If = true
		return q
	}
	for _, q := range []replica.Request{deletion(0), create("a"), create("in conflict"), deletion(1), deletion(2), create("b")} {
		h.Apply(q)
	}
	page := h.History(key)
	v, err := evidence.Judge(union.Charter(), encode(union, page), nil)
	if err != nil {
		t.Fatal(err)
	}
	return page, v.Timeline
}

func TestAHistoryHasTheWritesThatChangedItsKey(t *testing.T) {
	_, timeline := disputed(t)
	var ops []string
	for _, w := range timeline.Writes {
		ops = append(ops, w.Writer+" "+w.Op)
	}
	if !slices.Equal(ops, []string{"c1 put", "c2 delete", "c1 put"}) || timeline.Earlier != 0 {
		t.Fatalf("it shows %q, and lacks revision %d", ops, timeline.Earlier)
	}
	if at := timeline.Holding([]byte("b")); len(at) != 1 || at[0] != timeline.Writes[2].Revision || timeline.Holding([]byte("in conflict")) != nil {
		t.Fatalf("the last value is found at %v", at)
	}
}

func TestNoChangedOrCutHistoryIsGenuine(t *testing.T) {
	page, _ := disputed(t)
	file := encode(union, page)
	for i := range file {
		damaged := bytes.Clone(file)
		damaged[i] ^= 1 << (i % 8)
		for _, damaged := range [][]byte{damaged, file[:i]} {
			if _, err := evidence.Judge(union.Charter(), damaged, nil); err == nil {
				t.Fatalf("it passes with byte %d of %d changed, or cut there", i, len(file))
			}
		}
	}
}

func TestTheLargestPageIsNoLargerThanAProof(t *testing.T) {
	const far = 1<<62 - 1
	link := replica.Link{Revision: far - 1}
	v := &replica.Version{Revision: far, OfKey: link, OfShard: link, Write: replica.Request{
		Op: replica.Put, Client: 1<<32 - 1, Key: make([]byte, replica.MaxKey), Session: far, Seq: far, Done: far - 255, If: true, Expect: 1<<64 - 1, Size: replica.MaxValue,
		Signature: make([]byte, 323),
	}}
	v.Write.SetTime(1<<63 - 1)
	if _, err := replica.ParseVersion(v.Append(nil)); err != nil {
		t.Fatal(err)
	}
	if size := len(v.Append(nil)); size > replica.MaxVersion || size*evidence.MaxPage > replicatest.MaxProof-1<<20 {
		t.Fatalf("a version can take %d bytes", size)
	}
}

// Whatever passes for this history shows its last few versions, and says if it lacks any.
func FuzzHistory(f *testing.F) {
	page, truth := disputed(f)
	first, second := &evidence.History{Receipt: page.Receipt, Versions: page.Versions[:1]}, &evidence.History{Versions: page.Versions[1:]}
	f.Add(encode(union, page), []byte{})
	f.Add(encode(union, first), encode(union, second))
	f.Fuzz(func(t *testing.T, file, next []byte) {
		if len(next) == 0 {
			next = nil
		}
		v, err := frugally(t, file, next)
		if err != nil || v.Timeline == nil {
			return
		}
		shown := v.Timeline.Writes
		lacking := len(truth.Writes) - len(shown)
		same := func(a, b evidence.SignedWrite) bool { return a.Revision == b.Revision && a.String() == b.String() }
		if lacking < 0 || !slices.EqualFunc(shown, truth.Writes[lacking:], same) || (lacking > 0) != (v.Timeline.Earlier != 0) {
			t.Fatalf("it passes as\n%s", v.Text)
		}
	})
}
