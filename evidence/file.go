// Package evidence defines what can be shown against a server, or in its defence, and gives the
// verdict on each. Only this code convicts, whoever runs it. It does no I/O.
//
// There are two kinds of proof. A fork is two things that one process has signed, and that cannot lie on
// one hash chain: a [LedgerFork], a [ClaimFork] or a [SealFork]. A deviation is something that it has signed against the
// rules: a [WrongResult], a [FalseClaim], a [ShortBase], a [LateVouch] or a [Retreat]. Every byte that bears on a verdict is bound by the
// accused's own signature or by the charter. No proof rests on another server's word, or on an epoch's
// certificate. Anything missing makes the proof invalid, and never the server guilty.
//
// The other items are genuine or not, but prove no guilt.
//
// In the shapes of package wire:
//
//	file = "ledgerwatch evidence 3\n" union[32] ['5' or '6'] tag item check[4]
//
// The tag is a byte for the item's type, whose comment gives its encoding. The check begins the SHA-256 of all
// between it and the first line. It proves nothing, but tells a damaged file from one that needs a newer charter.
package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

const (
	title     = "ledgerwatch evidence 3\n"
	checkSize = 4
)

// MaxFile bounds an evidence file. Any item fits in it: see [MaxSegment].
const MaxFile = MaxSegment + 1<<20

// Why a file can have no verdict from this program.
var (
	ErrSecondDesign = errors.New("this file is of the second design, which this program does not read: " +
		"the reproducible build of ledgerwatch-verify at commit 700a3bcd checks it, with the charter of that time")
	ErrUnknownItem = errors.New("the file holds a kind of evidence that this program does not know: use a later release")
)

// A Kind says what a file holds.
type Kind byte

// The kinds of file.
const (
	KindFork Kind = 1 + iota
	KindDeviation
	KindReceipt
	KindChallenge
	KindAnswer
	KindLoss
	KindHistory
)

// String returns the kind's name, as the gateway lists it.
func (k Kind) String() string {
	if k < KindFork || k > KindHistory {
		return "unknown"
	}
	return [...]string{"fork", "deviation", "receipt", "challenge", "answer", "loss", "history"}[k-1]
}

// An Item is what a file holds.
type Item interface {
	Kind() Kind
	Append(b []byte) []byte
	Read(r *wire.Reader)
	tag() byte
}

func (*LedgerFork) tag() byte      { return 'F' }
func (*ClaimFork) tag() byte       { return 'G' }
func (*Opening) tag() byte         { return 'O' }
func (*SealFork) tag() byte        { return 'Z' }
func (*WrongResult) tag() byte     { return 'W' }
func (*FalseClaim) tag() byte      { return 'Q' }
func (*ShortBase) tag() byte       { return 'B' }
func (*LateVouch) tag() byte       { return 'V' }
func (*Retreat) tag() byte         { return 'T' }
func (*TxnReceipt) tag() byte      { return 'X' }
func (*PartialReceipt) tag() byte  { return 'E' }
func (*Snapshot) tag() byte        { return 'S' }
func (*History) tag() byte         { return 'H' }
func (*ArchivedHistory) tag() byte { return 'Y' }
func (*Challenge) tag() byte       { return 'C' }
func (*Answer) tag() byte          { return 'A' }
func (*Loss) tag() byte            { return 'L' }
func (*Summons) tag() byte         { return 'U' }
func (*Acknowledgement) tag() byte { return 'K' }

func (p *Receipt) tag() byte {
	if p.Direct {
		return 'D'
	}
	if result, err := reference.ParseResult(p.Result); err == nil && result.IsBound {
		return boundTag
	}
	return 'R'
}

// boundTag is that of a receipt whose result older verifiers cannot read. By an unknown tag they give no verdict, where they would say that it is invalid.
const boundTag = 'P'

// rulesOf returns the rules whose number goes before an item's tag for the same reason, or 0. It bears on no verdict of this program.
func rulesOf(item Item, encoded []byte) int {
	r := wire.NewReader(encoded)
	if p, is := item.(*Receipt); !is || p.Vouches == nil {
		newItem(item.tag()).Read(r)
	} else if slices.ContainsFunc(p.Vouches[:], func(v epoch.SignedVouch) bool { return v.By.Seal.Stamp != 0 }) { // receipts are too many to decode again
		return charter.FifthRules
	}
	return r.Rules()
}

func readTag(r *wire.Reader) byte {
	if tag := r.Byte(); tag != '5' && tag != '6' {
		return tag
	}
	return r.Byte()
}

// newItem returns an empty item of the type with that tag, or nil.
func newItem(tag byte) Item {
	if tag == boundTag {
		return new(Receipt)
	}
	for _, fresh := range itemTypes {
		if item := fresh(); item.tag() == tag {
			return item
		}
	}
	return nil
}

var itemTypes = []func() Item{
	func() Item { return new(Receipt) },
	func() Item { return new(TxnReceipt) },
	func() Item { return &Receipt{Direct: true} },
	func() Item { return new(PartialReceipt) },
	func() Item { return new(Snapshot) },
	func() Item { return new(History) },
	func() Item { return new(ArchivedHistory) },
	func() Item { return new(LedgerFork) },
	func() Item { return new(SealFork) },
	func() Item { return new(ClaimFork) },
	func() Item { return new(WrongResult) },
	func() Item { return new(FalseClaim) },
	func() Item { return new(ShortBase) },
	func() Item { return new(LateVouch) },
	func() Item { return new(Retreat) },
	func() Item { return new(Challenge) },
	func() Item { return new(Answer) },
	func() Item { return new(Opening) },
	func() Item { return new(Loss) },
	func() Item { return new(Summons) },
	func() Item { return new(Acknowledgement) },
}

// File returns the file that holds an item of c's union.
func File(c *charter.Charter, item Item) []byte { return Encode(c.Union(), item) }

// Encode returns the file that holds an item.
func Encode(union wire.Hash, item Item) []byte {
	const usual = 2688 // has room for the receipt of eight firms
	b := append(append(make([]byte, 0, usual), title...), union[:]...)
	tagAt := len(b)
	b = item.Append(append(b, item.tag()))
	if rules := rulesOf(item, b[tagAt+1:]); rules != 0 {
		b = slices.Insert(b, tagAt, '0'+byte(rules))
	}
	check := wire.Sum(b[len(title):])
	return append(b, check[:checkSize]...)
}

// checkedBody returns what lies between a file's first line and its check, or nil if the check fails.
func checkedBody(file []byte) []byte {
	end := len(file) - checkSize
	if end <= len(title)+len(wire.Hash{}) {
		return nil
	}
	if check := wire.Sum(file[len(title):end]); !bytes.Equal(check[:checkSize], file[end:]) {
		return nil
	}
	return file[len(title):end]
}

// KindOf returns what a file claims to hold, or 0.
func KindOf(file []byte) Kind {
	if at := len(title) + len(wire.Hash{}); len(file) > at && bytes.HasPrefix(file, []byte(title)) {
		if item := newItem(readTag(wire.NewReader(file[at:]))); item != nil {
			return item.Kind()
		}
	}
	return 0
}

// IsSecondDesign reports whether a file is evidence, an export or an imported history from before this design.
func IsSecondDesign(file []byte) bool {
	for _, old := range []string{"ledgerwatch evidence 2\n", "ledgerwatch export 2\n", "ledgerwatch imported history 2\n"} {
		if bytes.HasPrefix(file, []byte(old)) {
			return checkedBody(file) == nil // or else only its first line is damaged
		}
	}
	return false
}

// Open is Decode for a file of c's union, or of one that c succeeds. It also returns that union's charter.
func Open(c *charter.Charter, file []byte) (Item, *charter.Charter, error) {
	r := wire.NewReader(file)
	r.Fixed(len(title))
	c = cmp.Or(c.Of(r.Hash()), c)
	item, err := Decode(c.Union(), file)
	return item, c, err
}

// Decode returns the item in a file of that union. It checks no signature.
func Decode(union wire.Hash, file []byte) (Item, error) {
	switch {
	case IsSecondDesign(file):
		return nil, ErrSecondDesign
	case !bytes.HasPrefix(file, []byte(title)):
		return nil, errors.New("this is not a Ledgerwatch evidence file")
	case len(file) > MaxFile:
		return nil, errors.New("the file is larger than any evidence can be")
	}
	r := wire.NewReader(checkedBody(file))
	other, tag := r.Hash(), readTag(r)
	item := newItem(tag)
	switch {
	case r.Err() != nil:
		return nil, errors.New("the file is damaged or cut short")
	case other != union:
		return nil, fmt.Errorf("the file is from union %s, but the charter is of union %s", other.Short(), union.Short())
	case item == nil:
		return nil, ErrUnknownItem
	}
	if item.Read(r); r.Done() != nil {
		return nil, fmt.Errorf("the file is damaged: %w", r.Err())
	}
	if item.tag() != tag {
		return nil, errors.New("the file is damaged: it has the tag of another kind of receipt")
	}
	return item, nil
}
