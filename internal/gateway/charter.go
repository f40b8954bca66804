package gateway

import (
	"context"
	"errors"
	"net/http"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
)

var errBigCharter = Invalid.Because("the body is too large for a charter: send its file, of at most %d bytes", charter.MaxFile)

// amend adopts and spreads the amendments in a charter's file. It needs no right of
// the caller's, as the firms' signatures are the authority.
func (g *Gateway) amend(w http.ResponseWriter, r *http.Request) {
	// Unlike a PUT, a POST can be sent by any web page.
	if new(http.CrossOriginProtection).Check(r) != nil {
		fail(w, http.StatusForbidden, Invalid, "another site's page may not do that: use curl, or `ledgerwatch charter publish`")
		return
	}
	file, problem := front.ReadBody(w, r, charter.MaxFile, errBigCharter)
	if problem != nil {
		sendProblem(w, problem)
		return
	}
	switch err := g.adopt(r.Context(), file); {
	case errors.Is(err, charter.ErrConflict), errors.Is(err, client.ErrRefused):
		fail(w, http.StatusConflict, Conflict, err.Error())
	case err != nil:
		fail(w, http.StatusBadRequest, Invalid, err.Error())
	default:
		front.SendJSON(w, http.StatusOK, map[string]int{"charter_version": g.charter().Version()})
	}
}

func (g *Gateway) adopt(ctx context.Context, file []byte) error {
	g.judging.Lock()
	defer g.judging.Unlock()
	draft, err := charter.ParseDraft(file)
	if err != nil {
		return err
	}
	if draft.Pending != nil {
		return errors.New("an amendment in it is still pending: `ledgerwatch charter check` says which signatures it lacks")
	}
	c, err := draft.Charter()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, g.charter().Limits().Patience)
	defer cancel()
	if err := g.client.CheckReady(ctx, c); err != nil {
		return err
	}
	return g.client.Learn(c)
}
