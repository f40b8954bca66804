package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab"
)

// confirmed returns nil once witnesses have compared every receipt. One that escaped
// them could as well have been a lie that nobody would ever prove.
//
// A leader that loses its disk may take with it the end of a log, which a witness had yet to
// replay. Receipts from there can never be confirmed. They pass only if that server has signed an
// admission of loss for that very incarnation, and [Trial.innocent] demands that the loss was real.
// The writes in them must be there all the same.
func (t *Trial) confirmed(ctx context.Context, r *Report) error {
	errs := make(chan error, len(t.clients))
	var waiting sync.WaitGroup
	for name, c := range t.clients {
		waiting.Go(func() {
			err := c.Confirm(ctx)
			if errors.Is(err, client.ErrUnconfirmed) {
				err = t.await(ctx, func() error { return t.explainGivenUp(ctx, name, c) })
			}
			if err != nil {
				errs <- fmt.Errorf("the receipts of %s, of which %d wait: %w", name, c.Status().Receipts, err)
			}
		})
	}
	err := t.await(ctx, func() error {
		return lab.CheckViews(context.WithoutCancel(ctx), t.gateways, func(v lab.View) error {
			if v.Receipts > 0 {
				return fmt.Errorf("%d receipts are unconfirmed", v.Receipts)
			}
			return nil
		})
	})
	waiting.Wait()
	close(errs)
	for _, c := range t.clients {
		r.GivenUp += c.Status().GivenUp
	}
	if first := <-errs; first != nil {
		return first
	}
	return err
}

// givingUp matches the line in which a client says whose receipts it gives up, and how many.
var givingUp = regexp.MustCompile(`level=WARN .* client=(\S+) .*stream="(\S+)'s stream .*\(incarnation (\w+)\)" receipts=(\d+)`)

// explainGivenUp returns nil if no receipt of a client's still waits, and each that it has given up
// is from an excused server or from an incarnation that is admitted to be lost.
func (t *Trial) explainGivenUp(ctx context.Context, name string, c *client.Client) error {
	status := t.poll(ctx, c)
	log, err := os.ReadFile(t.log.Name())
	if err != nil {
		return err
	}
	var admitted []string
	for _, e := range c.Evidence() {
		item, _ := evidence.Decode(t.dir.Charter.Union(), c.EvidenceFile(e.ID)) // a challenge may be gone by now
		if loss, ok := item.(*evidence.Loss); ok {
			admitted = append(admitted, e.Server+" "+loss.Stream.Incarnation.String())
		}
	}
	explained := 0
	for _, line := range givingUp.FindAllStringSubmatch(string(log[t.logStart:]), -1) {
		who, server, incarnation := line[1], line[2], line[3]
		if who != name {
			continue
		}
		if !t.excused(server) && !slices.Contains(admitted, server+" "+incarnation) {
			return fmt.Errorf("%s admits no such loss: %s", server, line[0])
		}
		n, _ := strconv.Atoi(line[4]) // it is digits
		explained += n
	}
	if status.Receipts > 0 || explained != status.GivenUp {
		return fmt.Errorf("it has given up %d, and its log explains %d", status.GivenUp, explained)
	}
	return nil
}
