package charter

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"quayside.example/ledgerwatch/internal/strictjson"
	"quayside.example/ledgerwatch/internal/textfile"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// MaxFile is above the size of a charter's file with every list full.
const MaxFile = 64 << 20

// fileBounds limit the elements of all of a file's lists. Once decoded, a member, a change or the like takes up to eighty times the
// bytes of whatever stands in its place. Names take less, and [Draft.Encode] gives each a line of over twelve bytes.
var fileBounds = strictjson.Bounds{Others: 1 << 18, Strings: MaxFile / 12}

// A Draft is the content of a charter's file, which may still lack signatures
// or be invalid. Keys and signatures are in lower-case hexadecimal.
type Draft struct {
	Name        string        `json:"name"`
	Firms       []DraftFirm   `json:"firms"`
	Servers     []DraftMember `json:"servers"`
	Clients     []DraftMember `json:"clients,omitempty"`
	Councillors []DraftMember `json:"councillors"` // one for each firm
	Shards      int           `json:"shards"`
	// Scatter is about how many peers a server shares its shards with. It moves
	// in steps of up to four, and 0 means DefaultScatter.
	Scatter    int               `json:"scatter,omitzero"`
	Limits     DraftLimits       `json:"limits,omitzero"`
	Rules      uint16            `json:"rules,omitzero"` // the version that the union begins with; 0 means FirstRules
	Access     []Rule            `json:"access,omitempty"`
	Signatures map[string]string `json:"signatures,omitempty"` // by firm's name

	Amendments []Amendment `json:"amendments,omitempty"`
	// Pending is the next amendment, while it collects signatures and until the council has certified it. It has no effect.
	Pending *Amendment `json:"pending,omitempty"`
}

// A DraftFirm is a firm and the key with which it signs charters.
type DraftFirm struct {
	Name string `json:"name"`
	Key  string `json:"key"`
}

// A DraftMember is a server, a councillor, or a client, which has no address or site.
type DraftMember struct {
	Name    string `json:"name"`
	Firm    string `json:"firm"`
	Key     string `json:"key"`
	Address string `json:"address,omitempty"`
	Site    string `json:"site,omitempty"`
}

// DraftLimits are the [Limits] in a file. Zero means the default.
type DraftLimits struct {
	Retention Duration `json:"retention,omitzero"`
	Patience  Duration `json:"patience,omitzero"`
	Absence   Duration `json:"absence,omitzero"`
	History   Duration `json:"history,omitzero"`
	Lease     Duration `json:"lease,omitzero"`
}

// WithDefaults returns the limits with their defaults filled in.
func (l DraftLimits) WithDefaults() Limits {
	return Limits{
		Retention: cmp.Or(time.Duration(l.Retention), DefaultRetention),
		Patience:  cmp.Or(time.Duration(l.Patience), DefaultPatience),
		Absence:   cmp.Or(time.Duration(l.Absence), DefaultAbsence),
		History:   cmp.Or(time.Duration(l.History), DefaultHistory),
		Lease:     cmp.Or(time.Duration(l.Lease), DefaultLease),

		HistoryWindow: DefaultHistoryWindow,
	}
}

// A Duration is written like "1h30m", or with whole days first, like "30d" or "1d12h".
type Duration time.Duration

const day = 24 * time.Hour

var leadingDays = regexp.MustCompile(`^([0-9]{1,5})d([0-9.].*)?$`)

// String spells two or more whole days in days.
func (d Duration) String() string {
	if t := time.Duration(d); t > day && t%day == 0 && t/day < 100_000 {
		return fmt.Sprintf("%dd", int64(t/day))
	}
	return time.Duration(d).String()
}

// Set and Type make a Duration a command's flag.
func (d *Duration) Set(text string) error { return d.UnmarshalText([]byte(text)) }

// Type returns the name of such a flag's argument.
func (*Duration) Type() string { return "duration" }

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error {
	days, rest := 0, string(text)
	if m := leadingDays.FindStringSubmatch(rest); m != nil {
		days, _ = strconv.Atoi(m[1]) // it has five digits at most
		rest = cmp.Or(m[2], "0")
	}
	v, err := time.ParseDuration(rest)
	if err != nil || v > math.MaxInt64-time.Duration(days)*day {
		return fmt.Errorf("%q is not a time: write one like 5s, 1h30m or 30d", text)
	}
	*d = Duration(v + time.Duration(days)*day)
	return nil
}

// ParseDraft decodes a charter's file, without judging its terms or signatures.
func ParseDraft(file []byte) (*Draft, error) {
	d := new(Draft)
	err := strictjson.Decode(file, d, fileBounds)
	if d.Councillors == nil && isSecondDesign(file, err == nil) {
		return nil, ErrSecondDesign
	}
	if err != nil {
		return nil, fmt.Errorf("not a charter: %w; correct the file, or make one with `ledgerwatch charter`", err)
	}
	return d, nil
}

// ErrSecondDesign reports a signed charter from before unions had a council.
var ErrSecondDesign = errors.New("this charter has no councillors, so it is of Ledgerwatch's second design, which this program neither runs nor verifies: " +
	"use the build of commit 700a3bcd for that union and its evidence; to carry its records over, export them and import them into a new union")

// isSecondDesign reports whether a file has been signed but has no councillors. If it is not well formed by
// today's fields, it must also have one of the old ones: otherwise "councillors" may only be misspelt.
func isSecondDesign(file []byte, wellFormed bool) bool {
	var has struct {
		Signatures, Councillors, Moves, Unpublished json.RawMessage
		Limits                                      struct{ Grace json.RawMessage }
	}
	if json.Unmarshal(textfile.Decode(file), &has) != nil || has.Signatures == nil || has.Councillors != nil {
		return false
	}
	return wellFormed || has.Moves != nil || has.Unpublished != nil || has.Limits.Grace != nil
}

// ParseRules decodes a file that lists access rules, without judging them.
func ParseRules(file []byte) ([]Rule, error) {
	var rules []Rule
	if err := strictjson.Decode(file, &rules, fileBounds); err != nil {
		return nil, fmt.Errorf(`not a list of rules: %w; write it like [{"prefix": "acme/", "read": ["*"], "write": ["acme"]}]`, err)
	}
	return rules, nil
}

// Encode returns the draft as a file.
func (d *Draft) Encode() []byte {
	file, err := json.MarshalIndent(d, "", "  ")
	if err != nil {
		panic(err) // a draft holds only strings and numbers
	}
	return append(file, '\n')
}

// Validate checks the terms, but not the signatures.
func (d *Draft) Validate() error {
	_, err := d.Union()
	return err
}

// Union returns the hash of the terms, if they are valid: what a firm signs.
func (d *Draft) Union() (wire.Hash, error) {
	t, err := d.terms()
	if err != nil {
		return wire.Hash{}, err
	}
	return t.union, nil
}

// Preview returns what valid terms would found, for a firm to look at before it signs. The result has no authority.
func (d *Draft) Preview() (*Charter, error) {
	t, err := d.terms()
	if err != nil {
		return nil, err
	}
	return newCharter(t), nil
}

// Weight is about how many homes, recoveries and members the charter would hold, over all its versions.
// Each takes some hundred bytes, and a small file can stand for millions.
func (d *Draft) Weight() int {
	const memberWeight = 4 // it is in two maps as well
	members := len(d.Servers) + len(d.Clients) + len(d.Councillors)
	weight := d.Shards + memberWeight*members
	for _, a := range d.Amendments {
		members += len(a.Changes)
		weight += d.Shards + memberWeight*members
	}
	return weight
}

// Charter returns the charter, if the terms are valid, every signature is
// genuine and there is a quorum of them, and so for every amendment and its decision.
func (d *Draft) Charter() (*Charter, error) {
	t, err := d.terms()
	if err != nil {
		return nil, err
	}
	if err := t.agreed(d.Signatures, keys.ForCharter, wire.Hash{}, t.union); err != nil {
		return nil, err
	}
	c, founding := newCharter(t), *d
	founding.Amendments, founding.Pending = nil, nil
	c.founding = founding.Encode()
	for i := range d.Amendments {
		if d.Amendments[i].Number != i+1 {
			return nil, errors.New("the amendments are not numbered 1, 2, 3 and so on: get a whole copy with `ledgerwatch charter fetch`")
		}
		take := c.Adopt
		if d.Amendments[i].Succession != nil {
			take = c.Succeed
		}
		if c, err = take(&d.Amendments[i]); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Draft returns the content of the charter's file.
func (c *Charter) Draft() *Draft {
	d := new(Draft)
	if err := json.Unmarshal(c.founding, d); err != nil {
		panic(err) // Encode wrote it
	}
	d.Amendments = make([]Amendment, c.Version())
	for i := range d.Amendments {
		if err := d.Amendments[i].readCertified(c.At(i + 1).certified); err != nil {
			panic(err) // Certify wrote it
		}
		d.Amendments[i].Succession = c.At(i + 1).succession.clone()
	}
	return d
}

// File returns the charter with all its amendments, for [Parse].
func (c *Charter) File() []byte { return c.Draft().Encode() }

// unhex fills dst from text, which must be exactly its lower-case hexadecimal.
func unhex(dst []byte, text string) bool {
	b, _ := hex.DecodeString(text) // a failure shows in the comparison
	return copy(dst, b) == len(dst) && hex.EncodeToString(dst) == text
}
