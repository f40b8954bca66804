package charter

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Draft is the content of a charter's file, which may still lack signatures
// or be invalid. Keys and signatures are in lower-case hexadecimal.
type Draft struct {
	Name    string        `json:"name"`
	Firms   []DraftFirm   `json:"firms"`
	Servers []DraftMember `json:"servers"`
	Clients []DraftMember `json:"clients,omitempty"`
	Shards  int           `json:"shards"`
	// Scatter is about how many peers a server shares its shards with. It moves
	// in steps of up to four, and 0 means DefaultScatter.
	Scatter    int               `json:"scatter,omitzero"`
	Limits     DraftLimits       `json:"limits,omitzero"`
	Signatures map[string]string `json:"signatures,omitempty"` // by firm's name
}

// A DraftFirm is a firm and the key with which it signs charters.
type DraftFirm struct {
	Name string `json:"name"`
	Key  string `json:"key"`
}

// A DraftMember is a server, or a client, which has no address.
type DraftMember struct {
	Name    string `json:"name"`
	Firm    string `json:"firm"`
	Key     string `json:"key"`
	Address string `json:"address,omitempty"`
}

// DraftLimits are the [Limits] in a file. Zero means the default.
type DraftLimits struct {
	Retention Duration `json:"retention,omitzero"`
	Grace     Duration `json:"grace,omitzero"`
	Patience  Duration `json:"patience,omitzero"`
}

// A Duration is written like "1h30m".
type Duration time.Duration

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error {
	v, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a time: write one like 5s or 1h30m", text)
	}
	*d = Duration(v)
	return nil
}

// ParseDraft decodes a charter's file, without judging its terms or signatures.
func ParseDraft(file []byte) (*Draft, error) {
	d := new(Draft)
	dec := json.NewDecoder(bytes.NewReader(file))
	dec.DisallowUnknownFields()
	if err := dec.Decode(d); err != nil {
		return nil, fmt.Errorf("not a charter: %w; correct the file, or make one with `ledgerwatch charter`", err)
	}
	if !json.Valid(file) {
		return nil, errors.New("the charter is followed by other text: remove it")
	}
	if err := checkFields(json.NewDecoder(bytes.NewReader(file))); err != nil {
		return nil, err
	}
	return d, nil
}

// checkFields refuses a JSON value that spells a field twice or oddly. The
// decoder would take the last one, in any case, so a firm could be led to sign
// terms other than those it read.
func checkFields(dec *json.Decoder) error {
	open, err := dec.Token()
	if err != nil || (open != json.Delim('{') && open != json.Delim('[')) {
		return err
	}
	seen := map[string]bool{}
	for dec.More() {
		if open == json.Delim('{') {
			token, err := dec.Token()
			if err != nil {
				return err
			}
			field, _ := token.(string)
			if seen[field] || !plainName.MatchString(field) {
				return fmt.Errorf("field %q is repeated or oddly spelt: write each field once, in lower case", field)
			}
			seen[field] = true
		}
		if err := checkFields(dec); err != nil {
			return err
		}
	}
	_, err = dec.Token()
	return err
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

// Quorum returns how many firms must sign: more than two thirds.
func (d *Draft) Quorum() int { return 2*len(d.Firms)/3 + 1 }

// Sign adds the signatures of the firms that hold the given keys. Changing the
// terms afterwards voids them.
func (d *Draft) Sign(firmKeys ...*keys.Private) error {
	union, err := d.Union()
	if err != nil {
		return err
	}
	for _, key := range firmKeys {
		public := key.Public().String()
		i := slices.IndexFunc(d.Firms, func(f DraftFirm) bool { return f.Key == public })
		if i < 0 {
			return fmt.Errorf("no firm in the charter has the key %s: sign with your firm's key, not a server's or client's", public)
		}
		if d.Signatures == nil {
			d.Signatures = map[string]string{}
		}
		sig := key.Sign(keys.ForCharter, wire.Hash{}, union)
		d.Signatures[d.Firms[i].Name] = hex.EncodeToString(sig[:])
	}
	return nil
}

// Charter returns the charter, if the terms are valid, every signature is
// genuine and there is a quorum of them.
func (d *Draft) Charter() (*Charter, error) {
	t, err := d.terms()
	if err != nil {
		return nil, err
	}
	var missing []string
	for _, f := range t.firms {
		text, signed := d.Signatures[f.name]
		if !signed {
			missing = append(missing, f.name)
			continue
		}
		var sig keys.Signature
		if !unhex(sig[:], text) || !f.key.Verify(keys.ForCharter, wire.Hash{}, t.union, sig) {
			return nil, fmt.Errorf("the signature of firm %s is not on these terms: if they were changed, remove it and have the firm sign again", f.name)
		}
	}
	signed := len(t.firms) - len(missing)
	if signed != len(d.Signatures) {
		return nil, errors.New("the charter has a signature under a name that is not one of its firms: remove it")
	}
	if signed < d.Quorum() {
		return nil, fmt.Errorf("the charter has %d of the %d signatures that it needs: have more of %v sign it with `ledgerwatch charter`", signed, d.Quorum(), missing)
	}
	return newCharter(t), nil
}

// unhex fills dst from text, which must be exactly its lower-case hexadecimal.
func unhex(dst []byte, text string) bool {
	b, _ := hex.DecodeString(text) // a failure shows in the comparison
	return copy(dst, b) == len(dst) && hex.EncodeToString(dst) == text
}
