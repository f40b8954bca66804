package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
)

// Evidence describes a file that the client holds.
type Evidence struct {
	ID     string
	Kind   string // "fork", "deviation", "challenge" or "loss"
	Server string
	// Member tells a server whose key was rotated from the successor of the same name.
	Member charter.ID
	Since  time.Time // see [Client.HeldSince]
}

// Evidence lists the proofs, the admissions of loss, and the challenges that are
// overdue and unanswered.
func (c *Client) Evidence() []Evidence { return c.list((*dispute.Tracker).Files) }

// Cleared lists the last few challenges that were overdue and are now answered.
// [Client.AnswerFile] returns their answers.
func (c *Client) Cleared() []Evidence { return c.list((*dispute.Tracker).Cleared) }

func (c *Client) list(files func(*dispute.Tracker) []dispute.File) (list []Evidence) {
	c.call(func() {
		for _, f := range files(c.session.Disputes()) {
			list = append(list, Evidence{ID: f.ID, Kind: f.Kind.String(), Server: c.Charter().Member(f.Server).Name, Member: f.Server, Since: c.dates.since[f.ID]})
		}
	})
	return list
}

// HeldSince returns when the client first held the file with that ID, by its own clock. Evidence itself has no time.
func (c *Client) HeldSince(id string) (since time.Time) {
	c.call(func() { since = c.dates.since[id] })
	return since
}

// A datedStore notes when each piece of evidence is first kept. A directory keeps that as the file's time.
type datedStore struct {
	dir     *dir                // may be nil
	unsaved dispute.MemoryStore // what there is no directory for, or it could not take
	since   map[string]time.Time
	holds   func(id string) bool
}

// manyDates is when those of challenges that are long settled are forgotten.
const manyDates = 1 << 12

func (s *datedStore) Keep(id string, file []byte) {
	if s.since[id].IsZero() {
		if len(s.since)%manyDates == manyDates-1 && s.holds != nil {
			maps.DeleteFunc(s.since, func(id string, _ time.Time) bool { return !s.holds(id) })
		}
		s.since[id] = time.Now().UTC().Truncate(time.Second)
	}
	if s.dir != nil && s.dir.Keep(id, file) {
		s.unsaved.Drop(id)
		s.dir.date(id, s.since[id])
	} else {
		s.unsaved.Keep(id, file)
	}
}

func (s *datedStore) Load(id string) []byte {
	if file := s.unsaved.Load(id); file != nil || s.dir == nil {
		return file
	}
	return s.dir.Load(id)
}

func (s *datedStore) Drop(id string) {
	s.unsaved.Drop(id)
	if s.dir != nil {
		s.dir.Drop(id)
	}
}

// EvidenceFile returns the file with that ID, or nil. A challenge stays available
// for a while after it is answered.
func (c *Client) EvidenceFile(id string) []byte {
	var item evidence.Item
	c.call(func() { item, _ = c.session.Disputes().Find(id) })
	return c.encode(item)
}

// AnswerFile returns the answer that cleared the challenge with that ID, or nil.
func (c *Client) AnswerFile(id string) []byte {
	var answer *evidence.Answer
	if c.call(func() { _, answer = c.session.Disputes().Find(id) }); answer == nil {
		return nil
	}
	return c.encode(answer)
}

func (c *Client) encode(item evidence.Item) []byte {
	if item == nil {
		return nil
	}
	return evidence.File(c.Charter(), item)
}

// decode returns the item of type T in a file.
func decode[T evidence.Item](c *Client, file []byte) (item T, err error) {
	found, newer, err := evidence.Open(c.Charter(), file)
	if err == nil && newer != c.Charter() {
		err = c.Learn(newer)
	}
	if err != nil {
		return item, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	item, ok := found.(T)
	if !ok {
		return item, fmt.Errorf("%w: the file is of kind %s, and a %s is needed", ErrInvalid, found.Kind(), item.Kind())
	}
	return item, nil
}

// Retry delivers anyone's challenge again, and returns the answer that settles it.
func (c *Client) Retry(ctx context.Context, challengeFile []byte) (answerFile []byte, err error) {
	ch, err := decode[*evidence.Challenge](c, challengeFile)
	if err != nil {
		return nil, err
	}
	if err := ch.Check(c.loop.Checker); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var answer *evidence.Answer
	var ended bool
	err = c.await(ctx, func() {
		c.session.Disputes().Deliver(ch, func(a *evidence.Answer, _ evidence.Outcome) { answer, ended = a, true })
	}, func() bool { return ended })
	if err != nil {
		return nil, fmt.Errorf("the challenge is still unanswered: %w", err)
	}
	if answer == nil {
		return nil, errors.New("the server is exposed, so no answer can clear it")
	}
	return c.encode(answer), nil
}
