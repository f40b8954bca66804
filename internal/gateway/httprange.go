package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"unicode/utf8"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// The paths that concern many keys.
const (
	RangePath    = "/v1/range"
	WatchPath    = "/v1/watch"
	SnapshotPath = "/v1/snapshot"
)

const (
	defaultLimit = 1000
	// listingBytes is about the most that a page holds while it is read.
	listingBytes = 8 << 20
)

// A Value is in JSON as text if it is UTF-8, and otherwise in base64.
type Value struct {
	Text  *string `json:"value,omitempty"`
	Other []byte  `json:"value_base64,omitempty"`
}

// SpellValue returns some bytes as JSON is to have them.
func SpellValue(b []byte) Value {
	if utf8.Valid(b) {
		return Value{Text: new(string(b))}
	}
	return Value{Other: b}
}

// spellingCost returns at least the number of bytes by which JSON lengthens a value.
func spellingCost(b []byte) (extra int) {
	if !utf8.Valid(b) {
		return len(b) / 3
	}
	const beginsASeparator = 0xe2 // of lines or paragraphs, among other characters
	for _, c := range b {
		switch {
		case c == '"', c == '\\', c == '\n':
			extra++
		case c < ' ', c == '<', c == '>', c == '&', c == beginsASeparator:
			extra += len(`u0000`)
		}
	}
	return extra
}

// Bytes returns the value, or nil if there is none.
func (v Value) Bytes() []byte {
	if v.Text != nil {
		return append([]byte{}, *v.Text...)
	}
	return v.Other
}

// A Record is a key as one write has left it, in JSON.
type Record struct {
	KeyText  *string `json:"key,omitempty"`
	KeyOther []byte  `json:"key_base64,omitempty"`
	Value
	Deleted  bool   `json:"deleted,omitempty"`
	Revision uint64 `json:"revision,string"`
	Created  uint64 `json:"create_revision,string,omitempty"`
	Version  uint64 `json:"version,omitempty"`
	Writer   string `json:"writer"`
	Leased   bool   `json:"leased,omitempty"` // it was put with a lease; known only beside its value
}

// Key returns the record's key.
func (r *Record) Key() []byte { return Value{r.KeyText, r.KeyOther}.Bytes() }

// SpellRecord returns a record as JSON is to have it.
func SpellRecord(c *charter.Charter, r *client.Record, keyOnly bool) Record {
	key := SpellValue(r.Key)
	spelt := Record{KeyText: key.Text, KeyOther: key.Other, Deleted: r.Deleted(), Revision: r.Revision, Created: r.Created, Version: r.Version}
	if writer := c.Member(r.Writer); writer != nil {
		spelt.Writer = writer.Name
	}
	if !keyOnly && !r.Deleted() {
		spelt.Value, spelt.Leased = SpellValue(r.Value), session.LeaseIn(r.Salt) != 0
	}
	return spelt
}

// A Listing is a page of records in the order of their keys, as they were at a revision.
type Listing struct {
	Revision uint64   `json:"revision,string"`
	Records  []Record `json:"records"`
	More     bool     `json:"more"`
}

// A Snapshot is a revision that splits no transaction, and that no later write will fall below.
type Snapshot struct {
	Revision uint64 `json:"revision,string"`
}

var (
	errLimit      = Invalid.Because("give limit as a number from 1 to %d", client.MaxLimit)
	errLongPrefix = Invalid.Because("prefix and after may have %d bytes, as a key may", reference.MaxKey).WithCode(http.StatusRequestURITooLong)
	errOldIf      = Invalid.Because("a read at a revision takes no condition: compare its ETag")

	errOnlyDeleted = Refused.Because("the time ran out among deleted keys: follow the Location header, which goes on after them").WithCode(http.StatusTemporaryRedirect)
)

// revisionIn reads a parameter that is a revision, of at least least. It returns 0 if there is none.
func revisionIn(query url.Values, name string, least uint64) (uint64, *Problem) {
	revision, err := strconv.ParseUint(query.Get(name), 10, 64)
	if query.Has(name) && (err != nil || revision < least || revision >= reference.EndOfTime) {
		return 0, Invalid.Because("give %s in decimal digits, as a write, a listing, a watch or a snapshot has returned it", name)
	}
	return revision, nil
}

func wishIn(query url.Values, name string) (bool, *Problem) {
	wanted, understood := front.Wish(query[name])
	if !understood {
		return false, Invalid.Because("give %s as true or false", name)
	}
	return wanted, nil
}

func keyIn(query url.Values, name string) ([]byte, *Problem) {
	if len(query.Get(name)) > reference.MaxKey {
		return nil, errLongPrefix
	}
	return []byte(query.Get(name)), nil
}

func parseRange(r *http.Request) (client.Range, *Problem) {
	query, problem := front.Query(r, "prefix=", "after=", "limit", "revision", "keys_only", "readable")
	prefix, badPrefix := keyIn(query, "prefix")
	after, badAfter := keyIn(query, "after")
	revision, badRevision := revisionIn(query, "revision", 1)
	keysOnly, badKeysOnly := wishIn(query, "keys_only")
	readable, badReadable := wishIn(query, "readable")
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(defaultLimit)))
	if err != nil || limit < 1 || limit > client.MaxLimit {
		problem = errLimit
	}
	wanted := client.Range{Span: reference.Prefix(prefix), Revision: revision, Limit: limit, KeysOnly: keysOnly, Readable: readable}
	if len(after) > 0 {
		wanted.From = max(wanted.From, reference.Only(after).To)
	}
	return wanted, cmp.Or(problem, badPrefix, badAfter, badRevision, badKeysOnly, badReadable)
}

// roomFor returns what a page counts for while it is read. That also keeps one caller from filling the client's places for readings.
func roomFor(wanted client.Range) int {
	if wanted.IsOneKey() {
		return reference.MaxValue
	}
	return listingBytes
}

// A rangePage is a page, or as much of one as there was time for.
type rangePage struct {
	*client.Listing
	// passed is set if the time ran out among deleted keys, and is the last of those. More then says only that there may be a further record.
	passed []byte
}

// readRange reads a page for either door.
func (g *Gateway) readRange(ctx context.Context, by door, wanted client.Range) (*rangePage, *Problem) {
	ctx, cancel := context.WithTimeout(ctx, g.cfg.Timeout)
	defer cancel()
	listing, err := g.client.Range(ctx, wanted)
	page := &rangePage{Listing: listing}
	if unfinished, ok := errors.AsType[*client.UnfinishedError](err); ok {
		page = &rangePage{&unfinished.Listing, unfinished.Passed}
	} else if err != nil {
		problem := explain(client.Get, false, err)
		g.metrics.observeRange(by, problem.Outcome)
		return nil, problem
	}
	g.metrics.observeRange(by, OK)
	return page, nil
}

func (g *Gateway) serveRange(w http.ResponseWriter, r *http.Request) *Problem {
	wanted, problem := parseRange(r)
	if problem == nil {
		problem = g.permitRead(front.Account(w), wanted.Span)
	}
	if problem != nil {
		return problem
	} else if !front.Hold(w, roomFor(wanted)) {
		return front.ErrCrowded
	}
	page, problem := g.readRange(r.Context(), httpDoor, wanted)
	if problem != nil {
		return problem
	} else if page.passed != nil && len(page.Records) == 0 {
		return sendOn(w, r, page)
	}
	listing := Listing{Revision: page.Revision, Records: make([]Record, len(page.Records)), More: page.More}
	for i := range page.Records {
		if !front.Hold(w, spellingCost(page.Records[i].Key)+spellingCost(page.Records[i].Value)) {
			return front.ErrCrowded
		}
		listing.Records[i] = SpellRecord(g.charter(), &page.Records[i], wanted.KeysOnly)
	}
	return sendJSON(w, listing)
}

// sendOn redirects a caller past some deleted keys. It goes on after a page's last record, so an empty page would lead it nowhere.
func sendOn(w http.ResponseWriter, r *http.Request, page *rangePage) *Problem {
	query := r.URL.Query()
	query.Set("after", string(page.passed))
	query.Set("revision", strconv.FormatUint(page.Revision, 10))
	w.Header().Set("Location", "?"+query.Encode())
	return errOnlyDeleted
}

// serveOld reads a key as it was at a revision.
func (g *Gateway) serveOld(w http.ResponseWriter, r *http.Request, op client.Op) *Problem {
	revision, problem := revisionIn(r.URL.Query(), "revision", 1)
	if problem = cmp.Or(problem, check(op)); problem != nil {
		return problem
	} else if op.If {
		return errOldIf
	}
	wanted := client.Range{Span: reference.Only(op.Key), Revision: revision}
	if !front.Hold(w, roomFor(wanted)) {
		return front.ErrCrowded
	}
	page, problem := g.readRange(r.Context(), httpDoor, wanted)
	if problem != nil {
		return problem
	} else if len(page.Records) == 0 {
		return Absent.Because("the key was absent at revision %d", revision)
	}
	record := &page.Records[0]
	w.Header().Set("ETag", front.ETag(record.Revision))
	w.Header().Set(WriterHeader, SpellRecord(g.charter(), record, true).Writer)
	return send(w, "application/octet-stream", record.Value)
}

func (g *Gateway) serveSnapshot(w http.ResponseWriter, r *http.Request) *Problem {
	if _, problem := front.Query(r); problem != nil {
		return problem
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	revision, err := g.client.Snapshot(ctx)
	if err != nil {
		return explain(client.Get, false, err)
	}
	return sendJSON(w, Snapshot{revision})
}
