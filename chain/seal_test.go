package chain_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// seal returns parcels with those numbers of points, under one seal.
func seal(sizes ...int) []*chain.Parcel {
	var parcels []*chain.Parcel
	n := 0
	for _, size := range sizes {
		p := new(chain.Parcel)
		for range size {
			n++
			p.Points = append(p.Points, chain.Point{Shard: held[n%len(held)], Number: uint64(n), Position: uint64(100 * n), Prev: hash(2 * n), Digest: hash(2*n + 1)})
		}
		parcels = append(parcels, p)
	}
	server.Seal(incarnation, parcels)
	return parcels
}

// received returns what a receiver knows of a parcel.
func received(p *chain.Parcel) *chain.Parcel {
	return &chain.Parcel{
		Server: p.Server, Incarnation: p.Incarnation, Points: slices.Clone(p.Points),
		Path: chain.Path{Siblings: slices.Clone(p.Path.Siblings), Lefts: p.Path.Lefts}, Signature: p.Signature,
	}
}

// accept decodes and checks an authenticator, as a verifier does.
func accept(c *chain.Checker, b []byte) error {
	var a chain.Authenticator
	r := wire.NewReader(b)
	if a.Read(r); r.Done() != nil {
		return r.Err()
	}
	return a.Check(c)
}

func TestWhatAReceiverAcceptsItCanShow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		receiver, verifier := chain.NewChecker(union), chain.NewChecker(union)
		for _, sent := range seal(rapid.SliceOfN(rapid.IntRange(1, 20), 1, 9).Draw(t, "sizes")...) {
			p := received(sent)
			if err := p.Check(receiver); err != nil || !slices.Equal(p.Leaves(), sent.Leaves()) {
				t.Fatalf("the parcel is refused or has other leaves: %v", err)
			}
			for i, point := range p.Points {
				a := p.Authenticator(i)
				if a.Stream != (chain.Stream{Server: server.Member, Incarnation: incarnation, Shard: point.Shard, Number: point.Number}) || a.Position != point.Position || a.Hash() != point.Hash() {
					t.Fatalf("point %d is %v, but its authenticator is %v", i, point, a)
				}
				if err := accept(verifier, a.Append(nil)); err != nil {
					t.Fatalf("point %d: %v", i, err)
				}
			}
		}
	})
}

// A server chooses its own positions and paths. If a receiver accepted one that
// no evidence file can hold, the server could lie there for free.
func TestExtremeParcelsAreRefusedOrCanBeShown(t *testing.T) {
	c := chain.NewChecker(union)
	for _, test := range []struct {
		points, siblings int
		position, stray  uint64
		valid            bool
	}{
		{points: chain.MaxPoints, siblings: chain.MaxPath / 2, position: chain.MaxPosition - 1, valid: true},
		{points: chain.MaxPoints + 1, position: 1},
		{points: 1, siblings: chain.MaxPath + 1, position: 1},
		{points: 1, position: 0},
		{points: 1, position: chain.MaxPosition},
		{points: 1, siblings: 2, position: 1, stray: 1 << 2},
	} {
		point := chain.Point{Shard: held[0], Position: test.position}
		p := &chain.Parcel{Points: slices.Repeat([]chain.Point{point}, test.points)}
		server.Seal(incarnation, []*chain.Parcel{p})
		p.Path = chain.Path{Siblings: make([]wire.Hash, test.siblings), Lefts: test.stray}
		root := p.Path.Root(chain.NewTree(p.Leaves()).Root())
		p.Signature = server.Sign(keys.ForSeal, wire.Sum(slices.Concat([]byte{1}, incarnation[:], root[:])))

		if err := p.Check(c); err == nil {
			if err := accept(c, new(p.Authenticator(0)).Append(nil)); err != nil {
				t.Errorf("%+v: the parcel is accepted, but its authenticator is not: %v", test, err)
			}
		} else if test.valid {
			t.Errorf("%+v: %v", test, err)
		}
	}
	if (&chain.Parcel{Server: 1}).Check(c) == nil {
		t.Error("an empty parcel is accepted")
	}
}

func TestEveryBitOfAnAuthenticatorCounts(t *testing.T) {
	// The checker has seen the genuine one, so what it remembers is tested too.
	c := chain.NewChecker(union)
	genuine := new(seal(3, 5, 2)[1].Authenticator(2)).Append(nil)
	if err := accept(c, genuine); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(genuine) {
		b := slices.Clone(genuine)
		if b[bit/8] ^= 1 << (bit % 8); accept(c, b) == nil {
			t.Errorf("bit %d does not count", bit)
		}
	}
	for n := range genuine {
		if accept(c, genuine[:n]) == nil {
			t.Errorf("the first %d bytes are accepted", n)
		}
	}
}

func TestEveryPartOfAParcelCounts(t *testing.T) {
	c := chain.NewChecker(union)
	genuine := seal(2, 3, 4, 1)[1]
	changes := map[string]func(*chain.Parcel){
		"the server":      func(p *chain.Parcel) { p.Server++ },
		"the incarnation": func(p *chain.Parcel) { p.Incarnation[15]++ },
		"the signature":   func(p *chain.Parcel) { p.Signature[0]++ },
		"the order":       func(p *chain.Parcel) { slices.Reverse(p.Points) },
		"one point less":  func(p *chain.Parcel) { p.Points = p.Points[:2] },
		"one point twice": func(p *chain.Parcel) { p.Points = append(p.Points, p.Points[2]) },
		"a shorter path":  func(p *chain.Parcel) { p.Path.Siblings = p.Path.Siblings[:1] },
	}
	for i := range genuine.Points {
		changes[fmt.Sprint("shard ", i)] = func(p *chain.Parcel) { p.Points[i].Shard = held[0] }
		changes[fmt.Sprint("number ", i)] = func(p *chain.Parcel) { p.Points[i].Number++ }
		changes[fmt.Sprint("position ", i)] = func(p *chain.Parcel) { p.Points[i].Position++ }
		changes[fmt.Sprint("previous hash ", i)] = func(p *chain.Parcel) { p.Points[i].Prev[31]++ }
		changes[fmt.Sprint("digest ", i)] = func(p *chain.Parcel) { p.Points[i].Digest[31]++ }
	}
	for i := range genuine.Path.Siblings {
		changes[fmt.Sprint("sibling ", i)] = func(p *chain.Parcel) { p.Path.Siblings[i][31]++ }
		changes[fmt.Sprint("side ", i)] = func(p *chain.Parcel) { p.Path.Lefts ^= 1 << i }
	}
	for name, change := range changes {
		p := received(genuine)
		if err := p.Check(c); err != nil {
			t.Fatal(err)
		}
		if change(p); p.Check(c) == nil {
			t.Errorf("%s does not count", name)
		}
	}
}

func TestOnlyAShardsServersSealIt(t *testing.T) {
	c := chain.NewChecker(union)
	check := func(c *chain.Checker, s chain.Signer, stream chain.Stream) error {
		return new(s.Authenticate(stream, 1, wire.Hash{}, hash(0))).Check(c)
	}
	for id := range charter.ID(5) {
		s := signer(id + 1)
		for _, shard := range []charter.Shard{held[0], 300} {
			_, holds := union.SeatOf(shard, s.Member)
			p := &chain.Parcel{Points: []chain.Point{{Shard: shard, Position: 1}}}
			s.Seal(incarnation, []*chain.Parcel{p})
			if (check(c, s, chain.Stream{Server: s.Member, Shard: shard}) == nil) != holds || (p.Check(c) == nil) != holds {
				t.Errorf("member %d, shard %d: holding it is %v, but the checks differ", s.Member, shard, holds)
			}
		}
	}
	stream := chain.Stream{Server: server.Member, Shard: held[0]}
	if check(c, chain.Signer{Member: server.Member, Union: union.Union(), Key: private[2]}, stream) == nil {
		t.Error("one server signs for another")
	}
	twin, _ := chartertest.New(4, 4, 1, 300, func(d *charter.Draft) { d.Name = "twin" })
	if check(chain.NewChecker(twin), server, stream) == nil {
		t.Error("an authenticator holds in another union with the same keys")
	}
}

func TestWhatACheckerRemembersChangesNoAnswer(t *testing.T) {
	c := chain.NewChecker(union)
	var wg sync.WaitGroup
	for range 4 {
		wg.Go(func() {
			for n := range 20 {
				sig := server.Sign(keys.ForSeal, hash(n))
				if !c.Signed(1, keys.ForSeal, hash(n), sig) {
					t.Error("a good signature is refused")
				}
				if c.Signed(1, keys.ForLoss, hash(n), sig) || c.Signed(1, keys.ForSeal, hash(n+1), sig) || c.Signed(1, keys.ForSeal, hash(n), keys.Signature{}) {
					t.Error("a signature passes for another purpose, digest or signature")
				}
				if slices.ContainsFunc([]charter.ID{0, 2, 99}, func(id charter.ID) bool { return c.Signed(id, keys.ForSeal, hash(n), sig) }) {
					t.Error("a signature passes for another member's")
				}
			}
		})
	}
	wg.Wait()
}

// FuzzAuthenticator holds that there is one encoding, and that only what the
// server sealed is accepted.
func FuzzAuthenticator(f *testing.F) {
	sealed := map[string]bool{}
	for _, p := range slices.Concat(seal(1), seal(3, 1, 4)) {
		for i := range p.Points {
			b := new(p.Authenticator(i)).Append(nil)
			sealed[string(b)] = true
			f.Add(b)
		}
	}
	c := chain.NewChecker(union)
	f.Fuzz(func(t *testing.T, b []byte) {
		var a chain.Authenticator
		r := wire.NewReader(b)
		if a.Read(r); r.Done() != nil {
			return
		}
		if !bytes.Equal(a.Append(nil), b) {
			t.Fatalf("%x is a second spelling of %x", b, a.Append(nil))
		}
		if err := a.Check(c); (err == nil) != sealed[string(b)] {
			t.Fatalf("%x: %v, but sealed is %v", b, err, sealed[string(b)])
		}
	})
}
