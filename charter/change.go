package charter

import (
	"quayside.example/ledgerwatch/wire"
)

// A Kind says what a [Change] does.
type Kind string

// The kinds of change, each with the fields that it takes.
const (
	AddServer    Kind = "add-server"    // Name, Firm, Key, Address
	DrainServer  Kind = "drain-server"  // Name, and Key to mean another than the newest of that name
	EvictServer  Kind = "evict-server"  // likewise
	AddClient    Kind = "add-client"    // Name, Firm, Key
	RevokeClient Kind = "revoke-client" // Name
	// RotateKey (Name, the new Key, perhaps a new Address) enrols a new ID, which
	// inherits the old one's name, firm, access and home seats.
	RotateKey     Kind = "rotate-key"
	SetAccess     Kind = "set-access"      // Rules, which replace all others
	AddFirm       Kind = "add-firm"        // Name, Key
	RemoveFirm    Kind = "remove-firm"     // Name
	RotateFirmKey Kind = "rotate-firm-key" // Name, the new Key
	// SetTerm gives one of the [Terms] (Name) a new value (Term).
	SetTerm Kind = "set-term"
	// WaiveGrant (Shard, Seats, Term, Name) reseats a shard by the firms' authority, and
	// accepts that it may lose writes. The roster's number is the version << 32.
	// It may keep a draining server, which could have the only copy.
	// Term is the number of the roster that it replaces, unless that is 0: see [Charter.CheckTimely].
	// Name may list, with commas, servers that have to bring a log of the shard: see [Charter.CountsOn].
	// Files and signatures keep the name that it first had: see [Kind.String].
	WaiveGrant Kind = "waive-voucher"
	// Restore is a waiver for every shard that the amendment has no other for, on the servers of its home.
	// Term is a time, after which the firms accept that acknowledged writes may be lost.
	Restore Kind = "restore"
)

const waiveGrantName = "waive-grant"

// String returns the name by which commands and messages know a kind.
func (k Kind) String() string {
	if k == WaiveGrant {
		return waiveGrantName
	}
	return string(k)
}

// KindNamed undoes [Kind.String]. It also accepts the name that a kind has in a file.
func KindNamed(name string) Kind {
	if name == waiveGrantName {
		return WaiveGrant
	}
	return Kind(name)
}

// Terms are what [SetTerm] can change. All are a [Duration], but for the version of the rules.
var Terms = []string{"retention", "grace", "patience", "absence", "history", "rules"}

// A Change is a part of an amendment. Keys are in lower-case
// hexadecimal, and fields that its kind does not take are empty.
type Change struct {
	Kind    Kind     `json:"change"`
	Name    string   `json:"name,omitempty"`
	Firm    string   `json:"firm,omitempty"`
	Key     string   `json:"key,omitempty"`
	Address string   `json:"address,omitempty"`
	Term    string   `json:"term,omitempty"`
	Rules   []Rule   `json:"rules,omitempty"`
	Shard   Shard    `json:"shard,omitzero"`
	Seats   []string `json:"seats,omitempty"` // servers, as [Charter.ServerCalled] takes them
}

func (ch *Change) texts() []*string {
	return []*string{(*string)(&ch.Kind), &ch.Name, &ch.Firm, &ch.Key, &ch.Address, &ch.Term}
}

func (ch *Change) append(b []byte) []byte {
	for _, s := range ch.texts() {
		b = appendText(s, b)
	}
	return appendTexts(wire.AppendUint(wire.AppendList(b, ch.Rules, (*Rule).append), ch.Shard), ch.Seats)
}

func (ch *Change) read(r *wire.Reader) {
	for _, s := range ch.texts() {
		readText(s, r)
	}
	ch.Rules, ch.Shard, ch.Seats = wire.ReadList(r, MaxRules, (*Rule).read), Shard(r.Uint32()), readTexts(r)
}
