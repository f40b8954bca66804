package wire_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/wire"
)

// A sample has one field of every shape.
type sample struct {
	number  uint64
	small   uint32
	flag    bool
	tag     byte
	hash    wire.Hash
	text    []byte
	strings [][]byte
	hashes  []wire.Hash
}

func (s *sample) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, s.number), s.small), s.flag)
	b = wire.AppendBytes(append(append(b, s.tag), s.hash[:]...), s.text)
	return wire.AppendHashes(wire.AppendStrings(b, s.strings), s.hashes)
}

func parse(b []byte) (sample, error) {
	r := wire.NewReader(b)
	s := sample{r.Uint(), r.Uint32(), r.Bool(), r.Byte(), r.Hash(), r.Bytes(200), r.Strings(4, 8), r.Hashes(3)}
	return s, r.Done()
}

func TestRoundTripAndNothingShorterOrLonger(t *testing.T) {
	hash := rapid.Map(rapid.SliceOf(rapid.Byte()), wire.Sum)
	rapid.Check(t, func(t *rapid.T) {
		want := sample{
			rapid.Uint64().Draw(t, "number"), rapid.Uint32().Draw(t, "small"), rapid.Bool().Draw(t, "flag"), rapid.Byte().Draw(t, "tag"),
			hash.Draw(t, "hash"), rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "text"),
			rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 8), 0, 4).Draw(t, "strings"), rapid.SliceOfN(hash, 0, 3).Draw(t, "hashes"),
		}
		b := want.append(nil)
		got, err := parse(b)
		if err != nil || got.number != want.number || got.small != want.small || got.flag != want.flag || got.tag != want.tag || got.hash != want.hash ||
			!bytes.Equal(got.text, want.text) || !slices.EqualFunc(got.strings, want.strings, bytes.Equal) || !slices.Equal(got.hashes, want.hashes) {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
		for n := range b {
			if _, err := parse(b[:n]); !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("the first %d bytes: %v", n, err)
			}
		}
		if _, err := parse(append(b, 0)); !errors.Is(err, wire.ErrMalformed) {
			t.Fatalf("one more byte: %v", err)
		}
	})
}

func TestVectors(t *testing.T) {
	for want, got := range map[string][]byte{
		"00":                   wire.AppendUint(nil, uint64(0)),
		"7f":                   wire.AppendUint(nil, uint32(127)),
		"8001":                 wire.AppendCount(nil, 128),
		"ffffffffffffffffff01": wire.AppendUint(nil, uint64(math.MaxUint64)),
		"01":                   wire.AppendBool(nil, true),
		"026869":               wire.AppendBytes(nil, []byte("hi")),
		"02016100":             wire.AppendStrings(nil, [][]byte{{'a'}, nil}),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
	if h := wire.Sum([]byte("abc")); h.String() != "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad" || h.Short() != h.String()[:16] {
		t.Errorf("the digest of abc is %s, or %s", h, h.Short())
	}
}

func TestOtherSpellingsAreRefused(t *testing.T) {
	number := func(r *wire.Reader) { r.Uint() }
	for name, test := range map[string]struct {
		hex  string
		read func(*wire.Reader)
	}{
		"a padded zero":            {"8000", number},
		"a padded number":          {"ff8000", number},
		"65 bits":                  {"ffffffffffffffffff02", number},
		"eleven bytes":             {"8080808080808080808001", number},
		"33 bits":                  {"8080808010", func(r *wire.Reader) { r.Uint32() }},
		"a number at its limit":    {"05", func(r *wire.Reader) { r.UintBelow(5) }},
		"a flag of 2":              {"02", func(r *wire.Reader) { r.Bool() }},
		"a padded length":          {"810061", func(r *wire.Reader) { r.Bytes(9) }},
		"a string over its limit":  {"026869", func(r *wire.Reader) { r.Bytes(1) }},
		"a list over its limit":    {"020000", func(r *wire.Reader) { r.Strings(1, 1) }},
		"a length that would wrap": {"ffffffffffffffffff01", func(r *wire.Reader) { r.Bytes(math.MaxInt) }},
	} {
		b, _ := hex.DecodeString(test.hex)
		r := wire.NewReader(b)
		if test.read(r); !errors.Is(r.Err(), wire.ErrMalformed) {
			t.Errorf("%s: %v", name, r.Err())
		}
	}
}

func TestTheFirstErrorStands(t *testing.T) {
	r := wire.NewReader(bytes.Repeat([]byte{1}, 100))
	r.Fail("first")
	first := r.Err()
	if r.Uint() != 0 || r.Byte() != 0 || r.Bool() || r.Hash() != (wire.Hash{}) || len(r.Bytes(9)) != 0 || r.Hashes(9) != nil || len(r.Rest()) != 0 {
		t.Error("a reader went on after an error")
	}
	if r.Fail("second"); !errors.Is(r.Done(), first) {
		t.Errorf("got %v, want %v", r.Done(), first)
	}
}

func TestAppendingToAFieldSparesTheNext(t *testing.T) {
	r := wire.NewReader([]byte{1, 'a', 7})
	_ = append(r.Bytes(1), 9)
	if next := r.Byte(); next != 7 {
		t.Errorf("the next field became %d", next)
	}
}

func TestAClaimedLengthAllocatesLittle(t *testing.T) {
	const claimed = 1 << 20
	input := append(wire.AppendCount(nil, claimed), bytes.Repeat([]byte{2}, claimed)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	list := wire.ReadList(wire.NewReader(input), claimed, func(_ *[1024]byte, r *wire.Reader) { r.Bool() })
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; list != nil || spent > claimed {
		t.Errorf("a list whose first element is malformed gave %d elements for %d bytes", len(list), spent)
	}
}

// FuzzOneEncoding holds that whatever is accepted is the only spelling of its value.
func FuzzOneEncoding(f *testing.F) {
	f.Add(new(sample).append(nil))
	f.Add((&sample{number: 1 << 63, small: 300, flag: true, text: []byte("x"), strings: [][]byte{{1}, nil}, hashes: make([]wire.Hash, 2)}).append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := parse(b); err == nil && !bytes.Equal(s.append(nil), b) {
			t.Fatalf("%x is a second spelling of %x", b, s.append(nil))
		}
	})
}
