package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/docket"
)

// A State is what a client thinks of a server, by the evidence that it holds.
type State = docket.State

// The states.
const (
	Trusted   = docket.Trusted
	Suspected = docket.Suspected // it leaves unanswered a challenge that this client has delivered
	Exposed   = docket.Exposed   // there is a proof against it, which a client that may not read every key may know of only from the servers
)

// Evidence describes a file that the client holds.
type Evidence struct {
	ID     string
	Kind   string // "fork", "deviation", "challenge" or "loss"
	Server string
	// Member tells a server whose key was rotated from the successor of the same name.
	Member charter.ID
	Since  time.Time // when the client first held it, by its own clock. Evidence itself has no time
}

// Evidence lists the proofs, the admissions of loss, and the challenges that are overdue and unanswered, oldest first.
// A client hears of others' evidence when it polls the servers: see [Config.Watch].
func (c *Client) Evidence() []Evidence { return c.exhibits(false) }

// Cleared lists the last few challenges that were overdue and are now answered.
func (c *Client) Cleared() []Evidence { return c.exhibits(true) }

func (c *Client) exhibits(answered bool) (list []Evidence) {
	c.call(func() {
		for _, e := range c.session.Docket().Exhibits() {
			if e.Answered == answered {
				list = append(list, Evidence{ID: e.ID, Kind: e.Kind.String(), Server: c.Charter().Member(e.Server).Name, Member: e.Server, Since: e.Since})
			}
		}
	})
	return list
}

// EvidenceFile returns the file with an ID from [Client.Evidence] or [Client.Cleared], or nil.
func (c *Client) EvidenceFile(id string) (file []byte) {
	c.call(func() { file, _ = c.session.Docket().Files(id) })
	return file
}

// AnswerFile returns the answer that cleared the challenge with that ID, or nil.
func (c *Client) AnswerFile(id string) (answer []byte) {
	c.call(func() { _, answer = c.session.Docket().Files(id) })
	return answer
}

// Retry delivers anyone's challenge again, and returns the server's answer.
// A client that may not read every key is given only an acknowledgement.
func (c *Client) Retry(ctx context.Context, challengeFile []byte) (answerFile []byte, err error) {
	demand, err := evidence.OpenDemand(c.loop.Checker, challengeFile)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var answer []byte
	var ended bool
	deliver := func() { c.session.Docket().Deliver(demand, func(file []byte) { answer, ended = file, true }) }
	if err := c.await(ctx, deliver, func() bool { return ended }); err != nil {
		return nil, fmt.Errorf("the challenge is still unanswered: %w", err)
	}
	if answer == nil {
		return nil, errors.New("the challenge is not delivered: its server is exposed or evicted or has too many open, or its challenger is no longer a member")
	}
	return answer, nil
}
