package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
)

// A basis is the results on which an answer rests.
type basis struct {
	read, write *client.Result   // either may be nil
	lost        []*client.Result // earlier writes of the call, which conflicted
	showsValue  bool             // the answer has the value that was read
}

func basisOf(kind client.Kind, result *client.Result) basis {
	if kind == client.Get {
		return basis{read: result}
	}
	return basis{write: result}
}

// decisive returns the result whose receipt the caller gets.
func (b basis) decisive() *client.Result {
	if b.write != nil {
		return b.write
	}
	return b.read
}

// confirm waits until the other replicas have confirmed all of a basis. A rogue that forks its
// log can undo a write that they have not, or apply one that it said had conflicted. So the outcome
// of such a write is unknown.
func (c *call) confirm(on basis) *Problem {
	results := slices.Clone(on.lost)
	for _, r := range [...]*client.Result{on.read, on.write} {
		if r != nil {
			results = append(results, r)
		}
	}
	ctx, cancel := context.WithDeadline(context.Background(), c.deadline)
	defer cancel()
	err := c.client.ConfirmResults(ctx, results...)
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("the other replicas did not both confirm it in time; that takes about two seconds, and all three must be up")
	}
	switch {
	case err == nil:
		return nil
	case on.write == nil && len(on.lost) == 0:
		return Refused.Because("refused, with no effect: the read was answered, but %v; it is safe to send again", err)
	}
	return Unknown.Because("outcome unknown: two firms signed a result at revision %d, but %v; do not send it again, but read the key, and ask to have that confirmed", on.decisive().Index, err)
}

// SettledPath is where a caller waits for the confirmation of all its calls at once.
const SettledPath = "/v1/settled"

// Settled says that every result which the gateway had given is confirmed or given up. If two
// of these are equal, then all the results that it gave between them are confirmed.
type Settled struct {
	Run     string `json:"run"` // differs with every start of every gateway
	GivenUp int    `json:"receipts_given_up"`
}

func (g *Gateway) serveSettled(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), g.cfg.Timeout+front.TransferTimeout/2)
	defer cancel()
	if err := g.client.Confirm(ctx); err != nil && !errors.Is(err, client.ErrUnconfirmed) {
		sendProblem(w, Refused.Because("the gateway's results are not all confirmed (%v): that takes all three replicas of each shard", err))
		return
	}
	status := g.client.Status()
	if status.Servers == nil {
		sendProblem(w, Refused.Because("the gateway is stopping"))
		return
	}
	front.SendJSON(w, http.StatusOK, Settled{g.run, status.GivenUp})
}
