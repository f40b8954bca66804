package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

var web = &http.Client{Timeout: 30 * time.Second}

// A View is the union as one gateway sees it.
type View struct {
	Servers []ServerView
	Rules   int
}

// A ServerView is one server in a View.
type ServerView struct {
	Name, State string
	Leads       int
}

// State returns trusted, suspected or exposed, or "" for an unknown server.
func (v View) State(server string) string {
	for _, s := range v.Servers {
		if s.Name == server {
			return s.State
		}
	}
	return ""
}

// Trusts returns nil if every server is trusted, but for some that need not be.
func (v View) Trusts(excused ...string) error {
	for _, s := range v.Servers {
		if s.State != "trusted" && !slices.Contains(excused, s.Name) {
			return fmt.Errorf("%s is %s", s.Name, s.State)
		}
	}
	return nil
}

// Call makes an HTTP request of the gateway, and returns the body of a success.
func (g Gateway) Call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+g.HTTP+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode/100 != 2 {
		return nil, fmt.Errorf("%s %s: %s: %s", method, path, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}

// View returns the gateway's status.
func (g Gateway) View(ctx context.Context) (View, error) { return fetch[View](ctx, g, "/v1/status") }

// CheckViews returns the first fault that check finds with any of the gateways' views.
func CheckViews(ctx context.Context, gateways []Gateway, check func(View) error) error {
	for _, g := range gateways {
		v, err := g.View(ctx)
		if err == nil {
			err = check(v)
		}
		if err != nil {
			return fmt.Errorf("at the gateway of %s: %w", g.Firm, err)
		}
	}
	return nil
}

// Evidence is a line in a gateway's list of evidence.
type Evidence struct{ ID, Kind, Server string }

// Evidence returns the gateway's list of evidence.
func (g Gateway) Evidence(ctx context.Context) ([]Evidence, error) {
	return fetch[[]Evidence](ctx, g, "/v1/evidence")
}

// EvidenceFile returns the file with an ID from that list.
func (g Gateway) EvidenceFile(ctx context.Context, id string) ([]byte, error) {
	return g.Call(ctx, http.MethodGet, "/v1/evidence/"+id, nil)
}

// FindEvidence returns the ID of the first file, of one of some kinds, that the gateway lists against a server.
func (g Gateway) FindEvidence(ctx context.Context, server string, kinds ...string) (id string, err error) {
	list, err := g.Evidence(ctx)
	if err != nil {
		return "", err
	}
	for _, e := range list {
		if e.Server == server && slices.Contains(kinds, e.Kind) {
			return e.ID, nil
		}
	}
	return "", fmt.Errorf("the gateway of %s lists no %s against %s, only %v", g.Firm, strings.Join(kinds, " or "), server, list)
}

func fetch[T any](ctx context.Context, g Gateway, path string) (value T, err error) {
	body, err := g.Call(ctx, http.MethodGet, path, nil)
	if err == nil {
		err = json.Unmarshal(body, &value)
	}
	return value, err
}
