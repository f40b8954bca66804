package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"strconv"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/trail"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// HistoryPath comes before a key in a URL, as [KeyPath] does.
const HistoryPath = "/v1/history/"

// NextHeader holds the query's from for the next page of a history, if the key had earlier versions.
const NextHeader = "Ledgerwatch-Next"

// A Page is a page of a history in JSON, for a reader who trusts the gateway.
type Page struct {
	Writes []Version `json:"versions"`       // newest first
	Next   string    `json:"next,omitempty"` // as in NextHeader
}

// A Version is a write, with the value that it left if that was asked for and is still kept.
type Version struct {
	evidence.SignedWrite
	Value
}

// A historian answers about past writes: a key's versions, the receipts that were kept (receipts.go), and where those two differ (missing.go).
type historian struct {
	trails  trail.Reader
	client  *client.Client
	self    charter.ID
	archive Archive // nil unless receipts are kept
	timeout time.Duration
	reads   chan struct{} // has a token for each read of the archive that is under way
}

// pageValueBytes is the size of values after which a [Page] ends.
const pageValueBytes = 1 << 20

var (
	errHistoryQuery = Invalid.Because("give limit as 1 to %d, from as the %s header of the page before, format as json, and values as true, with that format", evidence.MaxPage, NextHeader)
	errExpired      = Absent.Because("the shard's members do not keep the versions from there back: they have expired, unless `ledgerwatch status` shows members that are filling")
)

// FormatLink spells a link as the query's from takes it.
func FormatLink(l reference.Link) string { return base64.RawURLEncoding.EncodeToString(l.Append(nil)) }

func parseLink(text string) (l reference.Link, ok bool) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(encoded)
	l.Read(r)
	return l, err == nil && r.Done() == nil && l.Revision != 0
}

func parseHistoryQuery(r *http.Request) (options client.HistoryOptions, asJSON bool, problem *Problem) {
	query, problem := front.Query(r, "limit", "from", "format", "values")
	for name, values := range query {
		var ok bool
		switch name {
		case "limit":
			options.Limit, _ = strconv.Atoi(values[0])
			ok = options.Limit >= 1 && options.Limit <= evidence.MaxPage
		case "from":
			options.From, ok = parseLink(values[0])
		case "values":
			ok = values[0] == "true" && query.Has("format")
		case "format":
			ok = values[0] == "json"
		}
		if !ok {
			problem = errHistoryQuery
		}
	}
	return options, query.Has("format"), problem
}

// fetchHistory counts a long page towards its caller's share before fetching it. Most are short, and need no more than any call.
func (h *historian) fetchHistory(ctx context.Context, w http.ResponseWriter, key []byte, options client.HistoryOptions) (*evidence.History, error) {
	const short, versionBytes = 16, 1 << 10
	limit := cmp.Or(options.Limit, evidence.MaxPage)
	options.Limit = min(limit, short)
	history, err := h.client.History(ctx, key, options)
	switch {
	case err != nil || limit <= short || len(history.Versions) < short:
		return history, err
	case !front.Hold(w, limit*(versionBytes+len(key))):
		return nil, front.ErrCrowded
	}
	options.Limit = limit
	return h.client.History(ctx, key, options)
}

// fetchValues ends a history before its values are too many, and returns those. One that has expired is nil.
func (h *historian) fetchValues(ctx context.Context, w http.ResponseWriter, history *evidence.History) ([][]byte, *Problem) {
	bytes := 0
	for i, v := range history.Versions {
		if bytes >= pageValueBytes {
			history.Versions = history.Versions[:i]
			break
		}
		bytes += int(v.Write.Size)
	}
	if !front.Hold(w, bytes) {
		return nil, front.ErrCrowded
	}
	values, err := h.client.Values(ctx, history.Versions)
	if err != nil {
		return nil, explain(client.Get, false, err)
	}
	return values, nil
}

func (h *historian) serveHistory(w http.ResponseWriter, r *http.Request, key []byte) *Problem {
	options, asJSON, problem := parseHistoryQuery(r)
	if problem = cmp.Or(check(client.Op{Key: key}), problem); problem != nil {
		return problem
	}
	ctx, cancel := context.WithTimeout(r.Context(), h.timeout)
	defer cancel()
	history, err := h.fetchHistory(ctx, w, key, options)
	if errors.Is(err, client.ErrNotKept) {
		return errExpired
	} else if err != nil {
		return explain(client.Get, false, err)
	}
	var values [][]byte
	if r.URL.Query().Has("values") {
		if values, problem = h.fetchValues(ctx, w, history); problem != nil {
			return problem
		}
	}
	page := Page{Writes: []Version{}}
	if next := history.Next(); next.Revision != 0 {
		page.Next = FormatLink(next)
		w.Header().Set(NextHeader, page.Next)
	}
	if !asJSON {
		return send(w, "application/octet-stream", evidence.File(h.client.Charter(), history))
	}
	for _, v := range history.Versions {
		page.Writes = append(page.Writes, Version{SignedWrite: evidence.Show(h.client.Charter(), v)})
	}
	for i, value := range values {
		if value != nil {
			page.Writes[i].Value = SpellValue(value)
		}
	}
	return sendJSON(w, page)
}
