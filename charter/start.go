package charter

import (
	"fmt"
	"time"
)

// lastStart leaves a union years to run before its revisions end.
var lastStart = time.Date(2090, time.January, 1, 0, 0, 0, 0, time.UTC)

// StartOfTime returns a moment that the union's time must have reached before any write gets a revision, or the zero time.
// It is the term "start", or a successor's time if that is later. The firms put it above the revisions that the councillors
// know nothing of: those given under earlier rules, or by a council that is lost.
func (c *Charter) StartOfTime() time.Time { return c.start }

func (t *terms) setStart(text string) error {
	start, err := parseTime(text)
	switch {
	case err != nil:
		return err
	case t.rules < FifthRules:
		return fmt.Errorf("a start of time needs version %d of the rules: set those first", FifthRules)
	case !start.After(t.start):
		return fmt.Errorf("the union's time starts at %s already, and cannot go back: give a later start", t.start.Format(time.RFC3339))
	case start.After(lastStart):
		return fmt.Errorf("revisions would soon run out: give a start before the year %d", lastStart.Year())
	}
	t.start = start
	return nil
}
