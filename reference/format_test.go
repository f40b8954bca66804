package reference_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// sample has every kind of request, and so leaves every kind of item.
func sample() (*reference.Entry, *reference.Outcome) {
	r, c, key := newRig(founded), referencetest.NewClient(founded, "c1", 7), keyOf("a")
	e := r.ledger.Append(hour, c.Put(key, "100", referencetest.If(0), referencetest.Idempotent("x")), c.Get(key), c.Delete(key), c.Get(key), c.Heads(key))
	return e, must(r.Run(e))
}

// Old evidence verifies only while this root stays. It commits to the entry's hash and to the state.
func TestGoldenOutcome(t *testing.T) {
	const want = "8cac93082ad6097f49178f1ebec7782160a6c02c5b4530d35a08d719bf5537a0"
	if _, o := sample(); !o.IsCheckpoint() || o.Root.String() != want {
		t.Fatalf("root %s, want %s", o.Root, want)
	}
}

func TestEveryByteOfAnEntryAndItsValuesCounts(t *testing.T) {
	e, _ := sample()
	whole := e.AppendWhole(nil)
	for i := range whole {
		changed := slices.Clone(whole)
		changed[i] ^= 1
		other, r := new(reference.Entry), wire.NewReader(changed)
		if other.ReadWhole(r); r.Done() == nil && other.Point() == e.Point() {
			t.Errorf("byte %d can change", i)
		}
	}
}

func TestTheLargestEncodingsKeepTheirBounds(t *testing.T) {
	const most = math.MaxUint64
	link := reference.Link{Revision: most, Index: most, Position: math.MaxUint32}
	q := reference.Request{
		Op: reference.Put, Client: math.MaxUint32, Era: math.MaxInt32, Key: make([]byte, reference.MaxKey), Time: most, Session: most, Seq: most,
		If: true, Expect: most, Size: reference.MaxValue, Idempotency: reference.NewIdempotency(""),
	}
	reference.SignWrites(referencetest.NewClient(founded, "c1", 0).Signer, slices.Repeat([]*reference.Request{&q}, 512))
	v := reference.Version{Revision: most, Index: most, Position: math.MaxUint32, Created: most, Count: most, OfKey: link, OfShard: link, Write: q}
	p := reference.Result{Clock: most, Era: math.MaxInt32, Record: v.Record()}
	if len(q.Append(nil)) > reference.MaxRequest || len(v.Append(nil)) > reference.MaxVersion || len(p.Append(nil)) > reference.MaxResult {
		t.Errorf("a request has %d bytes, a version %d and a result %d", len(q.Append(nil)), len(v.Append(nil)), len(p.Append(nil)))
	}
}

func TestEveryWallTimeHasATime(t *testing.T) {
	now := time.Date(2031, 2, 3, 4, 5, 6, 7, time.UTC)
	if !reference.TimeOf(now).Wall().Equal(now) || reference.TimeOf(time.Time{}) != 1 || reference.TimeOf(now.AddDate(900, 0, 0)) != reference.EndOfTime-1 {
		t.Fail()
	}
}

func checkOneSpelling[T any](t *testing.T, b []byte, read func(*T, *wire.Reader), write func(*T, []byte) []byte) *T {
	t.Helper()
	v, r := new(T), wire.NewReader(b)
	if read(v, r); r.Done() != nil {
		return nil
	}
	if !bytes.Equal(write(v, nil), b) {
		t.Fatalf("a second encoding of a %T was accepted", v)
	}
	return v
}

// FuzzDecode also runs whatever decodes as an entry: every one has a meaning.
func FuzzDecode(f *testing.F) {
	e, o := sample()
	for _, b := range [][]byte{e.Append(nil), e.AppendWhole(nil), e.AppendAbridged(nil), o.Changes[1].Version, o.Encoded(0), o.Encoded(1), o.Encoded(4)} {
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		checkOneSpelling(t, b, (*reference.Result).Read, (*reference.Result).Append)
		checkOneSpelling(t, b, (*reference.Version).Read, (*reference.Version).Append)
		checkOneSpelling(t, b, (*reference.Entry).ReadWhole, (*reference.Entry).AppendWhole)
		checkOneSpelling(t, b, (*reference.Entry).ReadAbridged, (*reference.Entry).AppendAbridged)
		if e := checkOneSpelling(t, b, (*reference.Entry).Read, (*reference.Entry).Append); e != nil && e.KnownTo(founded) {
			e.Index, e.Prev = 1, wire.Hash{}
			if o, err := newRig(founded).Run(e); err != nil || len(o.Results) != len(e.Requests) {
				t.Fatalf("the entry gives %+v, %v", o, err)
			}
		}
	})
}
