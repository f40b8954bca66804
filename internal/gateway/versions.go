package gateway

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/replica"
)

// HistoryPath comes before a key in a URL, as [KeyPath] does.
const HistoryPath = "/v1/history/"

// NextHeader holds the query's from for the next page of a history, if the key had earlier versions.
const NextHeader = "Ledgerwatch-Next"

// A Page is a page of a history in JSON, for a reader who trusts the gateway.
type Page struct {
	Writes []evidence.SignedWrite `json:"versions"`       // newest first
	Next   string                 `json:"next,omitempty"` // as in NextHeader
}

var errHistoryQuery = Invalid.Because("a history takes only limit (1 to %d), from (the %s header of the page before) and format=json: write a question mark in a key as %%3F",
	evidence.MaxPage, NextHeader)

func formatLink(l replica.Link) string { return fmt.Sprint(l.Revision, "-", l.Hash) }

func parseLink(text string) (l replica.Link, ok bool) {
	revision, digits, _ := strings.Cut(text, "-")
	hash, err := hex.DecodeString(digits)
	l.Revision, _ = strconv.ParseUint(revision, 10, 62)
	copy(l.Hash[:], hash)
	return l, err == nil && l.Revision != 0 && formatLink(l) == text
}

func parseHistoryQuery(raw string) (options client.HistoryOptions, asJSON, ok bool) {
	query, err := url.ParseQuery(raw)
	for name, values := range query {
		switch ok = false; name {
		case "limit":
			options.Limit, _ = strconv.Atoi(values[0])
			ok = options.Limit >= 1 && options.Limit <= evidence.MaxPage
		case "from":
			options.From, ok = parseLink(values[0])
		case "format":
			asJSON, ok = true, values[0] == "json"
		}
		if !ok || len(values) > 1 {
			return options, false, false
		}
	}
	return options, asJSON, err == nil
}

// fetchHistory counts a long page towards its caller's share before fetching it. Most are short, and need no more than any call.
func (g *Gateway) fetchHistory(ctx context.Context, w http.ResponseWriter, key []byte, options client.HistoryOptions) (*evidence.History, error) {
	const short, versionBytes = 16, 1 << 10
	limit := cmp.Or(options.Limit, evidence.MaxPage)
	options.Limit = min(limit, short)
	history, err := g.client.History(ctx, key, options)
	switch {
	case err != nil || limit <= short || len(history.Versions) < short:
		return history, err
	case !front.Hold(w, limit*(versionBytes+len(key))):
		return nil, front.ErrCrowded
	}
	options.Limit = limit
	return g.client.History(ctx, key, options)
}

func (g *Gateway) serveHistory(w http.ResponseWriter, r *http.Request, key string) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		fail(w, http.StatusMethodNotAllowed, Invalid, "a history can only be read: PUT or DELETE "+KeyPath+"{key} adds to it")
		return
	}
	options, asJSON, ok := parseHistoryQuery(r.URL.RawQuery)
	problem := check(client.Op{Key: []byte(key)})
	if problem == nil && (!ok || r.URL.ForceQuery) {
		problem = errHistoryQuery
	}
	if options.Confirm, ok = front.Wish(r.Header.Values(ConfirmHeader)); !ok {
		problem = errConfirm
	}
	if problem != nil {
		sendProblem(w, problem)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	history, err := g.fetchHistory(ctx, w, []byte(key), options)
	if errors.Is(err, client.ErrNotKept) {
		fail(w, http.StatusNotFound, Absent, "no replica that answers keeps the versions from there back: they have expired, unless `ledgerwatch status` shows servers that are unreachable or recovering")
		return
	} else if err != nil {
		sendProblem(w, explain(client.Get, err))
		return
	}
	page := Page{Writes: []evidence.SignedWrite{}}
	if next := history.Next(); next.Revision != 0 {
		page.Next = formatLink(next)
		w.Header().Set(NextHeader, page.Next)
	}
	if !asJSON {
		front.Send(w, "application/octet-stream", evidence.File(g.charter(), history))
		return
	}
	for _, v := range history.Versions {
		page.Writes = append(page.Writes, evidence.Show(g.charter(), v))
	}
	front.SendJSON(w, http.StatusOK, page)
}

func (g *Gateway) serveDiscarded(w http.ResponseWriter, r *http.Request) {
	c := g.charter()
	i := slices.IndexFunc(c.Servers(), func(id charter.ID) bool { return Label(c, id) == r.PathValue("server") })
	if i < 0 {
		fail(w, http.StatusNotFound, Absent, "there is no such server: GET /v1/status names them")
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout)
	defer cancel()
	if discards, err := g.client.Discarded(ctx, c.Servers()[i]); err != nil {
		sendProblem(w, explain(client.Get, err))
	} else {
		front.SendJSON(w, http.StatusOK, discards)
	}
}
