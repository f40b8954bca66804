package sim

import (
	"bytes"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
)

// A tenure is one process in one epoch. Only what it says within one can be held against it.
type tenure struct {
	chain.Process
	shard charter.Shard
	epoch uint64
}

// words are what an honest process has said in a tenure. The oracle tries to convict it with them, as an enemy who read every frame would.
type words struct {
	longest    *epoch.SignedVouch
	claim      *epoch.SignedVouch // the head of the last
	successors []evidence.Closing // each without a vouch
}

func (w *world) wordsOf(said epoch.Statement, by chain.Authenticator) *words {
	t := tenure{Process: by.Seal.Process}
	if t.shard, t.epoch = said.Within(); w.words[t] == nil {
		w.words[t] = new(words)
	}
	return w.words[t]
}

func (w *world) accuseVouch(v *epoch.SignedVouch) {
	said := w.wordsOf(&v.Vouch, v.By)
	if said.longest != nil {
		w.try(proving.NewLedgerFork(said.longest, v, w.ledgers[v.Shard]))
		w.try(&evidence.Retreat{Earlier: *said.longest, Later: *v}, nil)
		w.try(proving.NewSealFork(headOf(said.longest), headOf(v)), nil)
	} else if earlier := w.words[tenure{v.By.Seal.Process, v.Shard, v.Epoch - 1}]; earlier != nil && len(earlier.successors) > 0 {
		w.accuseClosing(earlier.successors[0], v)
	}
	if said.longest == nil || v.Point.Index > said.longest.Point.Index {
		said.longest = v
	}
	w.holdClaimAgainst(said.claim, v)
	for _, c := range said.successors {
		w.accuseClosing(c, v)
	}
	if w.compareResults(v); w.Upkeep && v.Answer == nil {
		w.upkeep.vouches = append(w.upkeep.vouches, v)
	}
}

func (w *world) accuseClaim(head *epoch.SignedVouch) {
	said := w.wordsOf(&head.Vouch, head.By)
	said.claim = head
	if w.holdClaimAgainst(head, said.longest); w.Upkeep {
		w.upkeep.vouches = append(w.upkeep.vouches, head)
	}
}

func (w *world) holdClaimAgainst(head, v *epoch.SignedVouch) {
	if head == nil || v == nil {
		return
	}
	if p := proving.NewClaimFork(head, v, w.ledgers[v.Shard]); p != nil {
		w.breach(blameless, "%v can be convicted, having signed %s", w.machines[p.Accused()], p.Conflict())
	}
}

// accuseWatermark holds a claim that goes beyond its ledger's clock against all the later writes that its process has vouched for.
func (w *world) accuseWatermark(m *evidence.Claim) {
	w.result.Counts["claims on watermarks"]++
	w.accuseOffRoll(m)
	longest, entries := w.words[tenure{m.By.Seal.Process, m.Shard, m.Epoch}].longest, w.ledgers[m.Shard].entries
	if longest == nil {
		return
	}
	for e := entries[longest.Point]; e != nil && e.Index > m.Point.Index; e = entries[e.Before()] {
		if e.HasWrites() && uint64(e.Time) < m.Query.Through {
			w.breach(blameless, "shard %d: server %d claims through %d, and vouches for entry %d, which writes at %d", m.Shard, m.By.Seal.Server, m.Query.Through, e.Index, e.Time)
		}
	}
}

// accuseOffRoll demands of such a claim that its ledger's last roll names its process, if the rules ask for that.
func (w *world) accuseOffRoll(m *evidence.Claim) {
	entries, needsRoll := w.ledgers[m.Shard].entries, false
	e := entries[m.Point]
	for ; e != nil && e.Roll == nil; e = entries[e.Before()] {
		needsRoll = needsRoll || e.Time != 0 && e.KnownTo(w.charter) && reference.HasRolls(w.charter.At(e.Charter))
	}
	if e == nil && needsRoll || e != nil && !bytes.Contains(e.Roll, epoch.RollName(m.Epoch, m.By.Seal.Process)) {
		w.breach(blameless, "shard %d: server %d claims beyond the clock of entry %d, and is not on its roll", m.Shard, m.By.Seal.Server, m.Point.Index)
	}
}

func headOf(v *epoch.SignedVouch) chain.Head { return v.By.Head(v.Vouch.Append(nil)) }

// compareResults demands that all honest servers give one entry the same results. Otherwise a replay would convict one.
func (w *world) compareResults(v *epoch.SignedVouch) {
	if !v.HasResults() {
		return
	}
	if first := w.results[v.Point]; first == nil {
		w.results[v.Point] = v
	} else if first.Results != v.Results || first.Checkpoint != v.Checkpoint {
		w.breach(blameless, "shard %d: servers %d and %d differ on the results of entry %d", v.Shard, first.By.Seal.Server, v.By.Seal.Server, v.Point.Index)
	}
}

type results map[reference.Point]*epoch.SignedVouch

// accuseSuccessor holds a successor against the server's vouches in that epoch, even those of an earlier process.
func (w *world) accuseSuccessor(s *epoch.Successor, by chain.Authenticator) {
	said, c := w.wordsOf(s, by), evidence.Closing{Successor: *s, By: by}
	said.successors = append(said.successors, c)
	if e := w.ledgers[s.Next.Shard].epochs[s.Next.Number-1]; e != nil && e.Seats.Has(by.Seal.Server) {
		if seated := w.words[tenure{e.Seats[e.Seats.Of(by.Seal.Server)], e.Shard, e.Number}]; seated != nil && seated.longest != nil {
			w.accuseClosing(c, seated.longest)
		}
	}
}

func (w *world) accuseClosing(c evidence.Closing, v *epoch.SignedVouch) {
	c.Vouch = *v
	w.try(&evidence.LateVouch{Closing: c}, nil)
	w.try(proving.NewShortBase(c, w.ledgers[v.Shard]))
}

// try brings a proof against an honest process, if it could be built.
func (w *world) try(p evidence.Proof, notBuilt error) {
	if notBuilt != nil {
		return
	}
	if guilt, err := p.Convict(w.checker); err == nil {
		w.breach(blameless, "%v can be convicted at %s, having signed %s", w.machines[p.Accused()], guilt.Where, guilt.Signed)
	}
}

// checkDocket demands that a process holds no proof against an honest server.
func (w *world) checkDocket(p *process) {
	var d *docket.Docket
	switch {
	case p.session != nil:
		d = p.session.Docket()
	case p.server != nil:
		d = p.node().Docket()
	default:
		return
	}
	for _, m := range w.servers {
		if d.IsExposed(m.ID) && m.ID != w.storm.rogue {
			w.breach(blameless, "%v holds a proof against %v", p, m)
		} else if d.IsExposed(m.ID) {
			w.result.Counts["rogues exposed"], w.storm.rogueIsLost = 1, true
		}
	}
}
