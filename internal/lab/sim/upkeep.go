package sim

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/wire"
)

// upkeep is about what servers keep and drop. The firms keep changing the union and its terms, and a client challenges old vouches.
// A server that has its own disk must then answer with no admission of loss. In the end no server may still be filling.
type upkeep struct {
	vouches    []*epoch.SignedVouch // of honest servers
	challenges map[wire.Hash]*evidence.Challenge
}

func (w *world) beginUpkeep() {
	w.upkeep.challenges = map[wire.Hash]*evidence.Challenge{}
	w.until(200*time.Millisecond, w.challenge)
	w.until(pick(w, time.Second, 4*time.Second), func() bool {
		if w.now+3*time.Second < w.stormFor {
			w.amend(w.someChanges()...)
		}
		return w.isCalm()
	})
}

func (w *world) someChanges() []charter.Change {
	c, server := w.charter, pick(w, w.servers...)
	councillor, newFirm := c.Member(pick(w, c.Councillors()...)), fmt.Sprint("f", c.Firms()+1)
	term := charter.Change{Kind: charter.SetTerm, Name: pick(w, "retention", "history", "history-window"), Term: pick(w, "2s", "1h")}
	return pick(w, [][]charter.Change{
		{term}, {term}, {term},
		{w.newServerBeside(w.machines[councillor.ID])},
		{chartertest.RotateKey(c, server.Name)},
		{chartertest.RotateKey(c, councillor.Name)},
		{chartertest.AddFirm(newFirm), chartertest.AddCouncillor(newFirm)},
		{{Kind: charter.RemoveFirm, Name: c.FirmName(max(councillor.Firm, charter.Firm(len(w.clients))))}}, // the first few have the clients
	}...)
}

func (w *world) challenge() (isLast bool) {
	client, said := w.clients[0], w.upkeep.vouches
	if len(said) == 0 || len(client.running) == 0 {
		return false
	}
	v := pick(w, said...)
	for tries := pick(w, 0, 100); tries > 0 && w.ledgers[v.Shard].isFinal(v); tries-- { // few are for entries that were set aside
		v = pick(w, said...)
	}
	ch := proving.NewChallenge(charter.NewSigner(w.charter, chartertest.KeyOf(w.charter, client.ID)), v)
	w.upkeep.challenges[ch.ID()] = ch
	client.running[0].Send(w.processes[v.By.Seal.Process].peer, &frame.Demand{File: evidence.File(w.charter, ch)})
	return false
}

func (l *ledger) isFinal(v *epoch.SignedVouch) bool {
	return v.Point.Index < uint64(len(l.line)) && l.line[v.Point.Index] == v.Point
}

// overhearDefence judges a server's own answer to one of those challenges.
func (w *world) overhearDefence(p *process, f *frame.Defence) {
	ch := w.upkeep.challenges[f.ID]
	if ch == nil || ch.Accused() != p.ID {
		return
	}
	item, err := evidence.Decode(w.charter.Union(), f.File)
	answer, isAnswer := item.(*evidence.Answer)
	if isAnswer {
		w.result.Counts["challenges answered"]++
		_, err = answer.Settle(w.checker, ch)
	}
	if opening, ok := item.(*evidence.Opening); ok {
		_, err = opening.Settle(w.checker, ch)
	}
	v, hasOwnDisk := &ch.Vouch, p.replaced == 0 && w.storm.discardedAt == 0
	if err != nil || isAnswer && answer.Loss != nil && answer.Loss.IsFault() && hasOwnDisk {
		w.breach(blameless, "%v cannot answer for entry %d of shard %d in epoch %d (%v): %v", p, v.Point.Index, v.Shard, v.Epoch, err, w.ledgers[v.Shard])
	}
}

// isFilling reports whether a server still lacks some records or old versions that it wants.
func (l *ledger) isFilling() bool {
	return slices.ContainsFunc(l.w.servers, func(m *machine) bool {
		return len(m.running) > 0 && slices.ContainsFunc(m.running[0].node().Status().Seats, func(s frame.SeatStatus) bool {
			return s.Shard == l.shard && s.Filling
		})
	})
}
