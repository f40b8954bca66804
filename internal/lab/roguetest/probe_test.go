package roguetest

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
)

// A probe reads each server's own account of whom it trusts. A client will not
// do: it checks such claims, and reports only its own findings.
type probe struct {
	*loop.Loop
	charter *charter.Charter
	round   uint64
}

// ask returns the status of each server, in order.
func (p *probe) ask(servers []*charter.Member) ([]*frame.Status, error) {
	p.round++
	got, statuses := map[charter.ID]*frame.Status{}, make([]*frame.Status, len(servers))
	again, giveUp := time.NewTimer(0), time.After(trustedWithin)
	for i := 0; i < len(servers); {
		if statuses[i] = got[servers[i].ID]; statuses[i] != nil {
			i++
			continue
		}
		select {
		case e := <-p.Events:
			e.Run(func(from transport.Peer, f frame.Frame) {
				if status, ok := f.(*frame.Status); ok && status.Round == p.round {
					got[from.Member] = status
				}
			})
		case <-again.C:
			for _, m := range servers[i:] {
				p.Send(transport.Peer{Member: m.ID}, &frame.StatusAsk{Round: p.round})
			}
			again.Reset(time.Second / 2)
		case <-giveUp:
			return nil, fmt.Errorf("%s does not give its status", servers[i].Name)
		}
	}
	return statuses, nil
}

func (p *probe) opinions(servers []*charter.Member) (all []opinion, err error) {
	statuses, err := p.ask(servers)
	for i, status := range statuses {
		states := map[charter.ID]string{}
		for _, rec := range status.Summary.Servers {
			if rec.Exposed {
				states[rec.Server] = "exposed"
			} else if rec.Suspected {
				states[rec.Server] = "suspected"
			}
		}
		for _, id := range p.charter.Servers() {
			if states[id] == "" {
				states[id] = "trusted"
			}
			all = append(all, opinion{servers[i].Name, p.charter.Member(id).Name, states[id]})
		}
	}
	return all, err
}

func (p *probe) leads(servers []*charter.Member) (n int, err error) {
	statuses, err := p.ask(servers)
	for _, status := range statuses {
		n += int(status.Leads)
	}
	return n, err
}

// countLoss returns nil if each of some servers has an admission of loss on another's record.
func (p *probe) countLoss(servers []*charter.Member, of charter.ID) error {
	statuses, err := p.ask(servers)
	for i, status := range statuses {
		if !slices.ContainsFunc(status.Summary.Servers, func(s frame.Standing) bool { return s.Server == of && s.Losses > 0 }) {
			return fmt.Errorf("%s knows of no loss", servers[i].Name)
		}
	}
	return err
}
