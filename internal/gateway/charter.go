package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
)

var (
	errBigCharter = Invalid.Because("the body is too large for a charter: send its file, of at most %d bytes", charter.MaxFile)
	errCrossSite  = Invalid.Because("another site's page may not do that: use curl, or `ledgerwatch charter publish`").WithCode(http.StatusForbidden)
)

// amend takes the certified amendments in a charter's file, and gives the pending one to the council.
// It needs no right of the caller's, as the firms' signatures are the authority.
func (k *clerk) amend(w http.ResponseWriter, r *http.Request) *Problem {
	// Unlike a PUT, a POST can be sent by any web page.
	if new(http.CrossOriginProtection).Check(r) != nil {
		return errCrossSite
	}
	file, problem := front.ReadBody(w, r, charter.MaxFile, errBigCharter)
	if problem != nil {
		return problem
	}
	ctx, cancel := context.WithTimeout(r.Context(), k.timeout)
	defer cancel()
	switch err := k.publish(ctx, file); {
	case errors.Is(err, charter.ErrConflict), errors.Is(err, charter.ErrLate), errors.Is(err, client.ErrRefused):
		return Conflict.Because("%v", err).WithCode(http.StatusConflict)
	case errors.Is(err, client.ErrUnknown):
		return Unknown.Because("%v", err)
	case err != nil:
		return Invalid.Because("%v", err)
	}
	return sendJSON(w, map[string]int{"charter_version": k.client.Charter().Version()})
}

func (k *clerk) publish(ctx context.Context, file []byte) error {
	pending, preview, err := k.learn(file)
	if err != nil || pending == nil {
		return err
	}
	if err := k.client.CheckReady(ctx, preview); err != nil {
		return err
	}
	if err := k.checkLosses(ctx, preview); err != nil {
		return fmt.Errorf("%w: %w: see `ledgerwatch charter disks`, and use `ledgerwatch charter publish`", client.ErrRefused, err)
	}
	return k.client.Publish(ctx, pending.Encode())
}

// checkLosses refuses a `recover` or an eviction that loses more than it must, and a change of councillors that would stop transactions.
func (k *clerk) checkLosses(ctx context.Context, next *charter.Charter) error {
	if !next.Recovers() && len(next.Evicts()) == 0 && !next.ChangesCouncil() || k.client.Charter().Version() >= next.Version() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, k.timeout/2) // silent servers must leave time to publish
	defer cancel()
	status := k.client.Poll(ctx)
	return errors.Join(status.CheckRecoveries(next), status.CheckEvictions(next), status.CheckCouncil(next))
}

// learn takes a file's certified amendments. It returns the pending one, if there is one, and the charter that it would make.
func (k *clerk) learn(file []byte) (pending *charter.Amendment, preview *charter.Charter, err error) {
	k.judging.Lock()
	defer k.judging.Unlock()
	draft, err := charter.ParseDraft(file)
	if err != nil {
		return nil, nil, err
	}
	c, err := draft.Charter()
	if err != nil {
		return nil, nil, err
	}
	if err := k.client.Learn(c); err != nil || draft.Pending == nil {
		return nil, nil, err
	}
	if _, err := c.Approved(draft.Pending.Encode()); err != nil {
		return nil, nil, err
	}
	preview, err = c.Preview(draft.Pending)
	return draft.Pending, preview, err
}
