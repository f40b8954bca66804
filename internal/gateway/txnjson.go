package gateway

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/strictjson"
)

// A txnText is a transaction as people and programs write it. openapi.yaml describes it as Txn.
//
// No field may be null, which is what a script writes for an unset variable: a guard or a floor would be lost.
type txnText struct {
	If   []compareText `json:"if" strict:"nonnull"`
	Then []actionText  `json:"then" strict:"nonnull"`
	Else []actionText  `json:"else" strict:"nonnull"`

	Consents []plain `json:"consents" strict:"nonnull"`
}

type compareText struct {
	Key         plain   `json:"key"`
	KeyBase64   encoded `json:"key_base64"`
	Is          plain   `json:"is"`
	Created     decimal `json:"create_revision"`
	Revision    decimal `json:"mod_revision"`
	Version     decimal `json:"version"`
	Value       plain   `json:"value"`
	ValueBase64 encoded `json:"value_base64"`
}

type actionText struct {
	Get          plain   `json:"get"`
	GetBase64    encoded `json:"get_base64"`
	Put          plain   `json:"put"`
	PutBase64    encoded `json:"put_base64"`
	Value        plain   `json:"value"`
	ValueBase64  encoded `json:"value_base64"`
	Delete       plain   `json:"delete"`
	DeleteBase64 encoded `json:"delete_base64"`
	Add          plain   `json:"add"`
	AddBase64    encoded `json:"add_base64"`
	By           decimal `json:"by"`
	Floor        decimal `json:"floor"`
}

// These are fields that are written as strings. Each is nil inside if it was left out.
type (
	plain   struct{ bytes []byte }
	encoded struct{ bytes []byte }
	decimal struct{ number *int64 }
)

// UnmarshalJSON implements [json.Unmarshaler].
func (p *plain) UnmarshalJSON(b []byte) error {
	var text string
	if b[0] != '"' || json.Unmarshal(b, &text) != nil {
		return fmt.Errorf("%.40s is not a string: keys, values, amounts and revisions all go in double quotes", b)
	}
	p.bytes = append([]byte{}, text...)
	return nil
}

// UnmarshalJSON implements [json.Unmarshaler].
func (e *encoded) UnmarshalJSON(b []byte) (err error) {
	var text plain
	if err := text.UnmarshalJSON(b); err != nil {
		return err
	}
	if e.bytes, err = base64.StdEncoding.AppendDecode([]byte{}, text.bytes); err != nil {
		return fmt.Errorf("%.40s is not in base64: use its standard alphabet, with padding", b)
	}
	return nil
}

// UnmarshalJSON implements [json.Unmarshaler].
func (d *decimal) UnmarshalJSON(b []byte) error {
	var text plain
	if err := text.UnmarshalJSON(b); err != nil {
		return err
	}
	n, err := strconv.ParseInt(string(text.bytes), 10, 64)
	if err != nil {
		return fmt.Errorf(`%.40s is not a whole number of 64 bits: write only a sign and digits, like "-100", and count money in its smallest unit`, b)
	}
	d.number = &n
	return nil
}

// parseTxnText decodes the body of a request to [TxnPath].
func parseTxnText(body []byte) (txn client.Txn, err error) {
	var text txnText
	if len(bytes.TrimSpace(body)) > 0 {
		// The bound leaves room for a transaction that is somewhat too long, so that its Check can name the limit.
		err = strictjson.Decode(body, &text, strictjson.Bounds{Others: 8 * client.MaxTxnKeys})
	}
	if err != nil {
		return txn, err
	}
	if len(text.If)+len(text.Then)+len(text.Else) == 0 {
		return txn, errors.New(`the transaction is empty: give it "if", "then" or "else"`)
	}
	var errs [4]error
	txn.If, errs[0] = parseEach("if", text.If, (*compareText).parse)
	txn.Then, errs[1] = parseEach("then", text.Then, (*actionText).parse)
	txn.Else, errs[2] = parseEach("else", text.Else, (*actionText).parse)
	txn.Consents, errs[3] = parseEach("consents", text.Consents, parseConsent)
	return txn, cmp.Or(errs[:]...)
}

func parseEach[Text, Part any](name string, texts []Text, parse func(*Text) (Part, error)) (parts []Part, err error) {
	parts = make([]Part, len(texts))
	for i := range texts {
		if parts[i], err = parse(&texts[i]); err != nil {
			return nil, fmt.Errorf("item %d of %q %w", i+1, name, err)
		}
	}
	return parts, nil
}

func parseConsent(text *plain) (c client.Consent, err error) {
	if c.UnmarshalText(text.bytes) != nil {
		err = errors.New(`is not a consent: give the whole text that the consenting firm got as "consent"`)
	}
	return c, err
}

// twin returns whichever of a field and its twin in base64 was given, and how many of them were.
func twin(p plain, e encoded) (given []byte, count int) {
	for _, b := range [...][]byte{p.bytes, e.bytes} {
		if b != nil {
			given, count = b, count+1
		}
	}
	return given, count
}

var relations = map[string]client.Relation{"=": client.Equal, "!=": client.NotEqual, "<": client.Less, ">": client.Greater}

func (t *compareText) parse() (c client.Compare, err error) {
	var keys, targets int
	c.Key, keys = twin(t.Key, t.KeyBase64)
	c.Value, targets = twin(t.Value, t.ValueBase64)
	c.Target, c.Relation = client.Value, client.Equal
	for target, d := range [...]decimal{client.CreateRevision: t.Created, client.ModRevision: t.Revision, client.Version: t.Version} {
		if d.number != nil {
			c.Target, c.Number, targets = client.Target(target), *d.number, targets+1
		}
	}
	isRelation := true
	if t.Is.bytes != nil {
		c.Relation, isRelation = relations[string(t.Is.bytes)]
	}
	switch {
	case keys != 1:
		err = errors.New(`needs one key: give "key" or "key_base64"`)
	case targets != 1:
		err = errors.New(`must compare one thing: give "create_revision", "mod_revision", "version", "value" or "value_base64"`)
	case !isRelation:
		err = fmt.Errorf(`cannot compare by %.10q: "is" takes "=", "!=", "<" or ">"`, t.Is.bytes)
	}
	return c, err
}

func (t *actionText) parse() (a client.Action, err error) {
	var keys, values int
	name := func(kind client.Kind, p plain, e encoded) {
		if key, count := twin(p, e); count > 0 {
			a.Kind, a.Key, keys = kind, key, keys+count
		}
	}
	name(client.Get, t.Get, t.GetBase64)
	name(client.Put, t.Put, t.PutBase64)
	name(client.Delete, t.Delete, t.DeleteBase64)
	name(client.Add, t.Add, t.AddBase64)
	a.Value, values = twin(t.Value, t.ValueBase64)
	switch {
	case keys != 1:
		err = errors.New(`must do one thing: give "get", "put", "delete" or "add", with the key`)
	case a.Kind == client.Put && values != 1:
		err = errors.New(`needs one value: give "value" or "value_base64"`)
	case a.Kind != client.Put && values != 0:
		err = errors.New("has a value, and only a put takes one")
	case a.Kind != client.Add && (t.By.number != nil || t.Floor.number != nil):
		err = errors.New(`has "by" or "floor", and only an add takes those`)
	case a.Kind == client.Add && t.By.number == nil:
		err = errors.New(`needs an amount: give "by", like "-100"`)
	case a.Kind == client.Add:
		a.By, a.Floor = *t.By.number, *cmp.Or(t.Floor.number, new(int64(client.NoFloor)))
	}
	return a, err
}
