package sim

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// The promises, as a [Breach] names them.
const (
	linearizable = "the history is linearizable, or a rogue is proven guilty"
	notInvented  = "no invented value is accepted"
	notLost      = "no write that passed Confirm is lost"
	serves       = "two honest replicas serve again within 60 s"
	noFraming    = "there is no proof against an honest server"
	cleared      = "every honest server is trusted again"

	confirmedHolds = "confirmed results agree, whoever is proven guilty"
	givenUp        = "no receipt is given up without a cause"
	leadsReturn    = "every shard is led from its first seat again"
	auditEnds      = "the audit catches up"

	onlyGrows  = "what a replica has committed only grows"
	lastCopy   = "no honest server erases the last honest copy of a committed write"
	spread     = "a proof reaches everyone"
	shutOut    = "a revoked client is sent no log"
	level      = "every honest replica catches up"
	versioned  = "every confirmed write is in its key's history, in order"
	confirms   = "Confirm returns if no holder cheats"
	oneCharter = "every honest server ends with the same charter"
	oneMove    = "no two honest members hold different moves from one roster"
	refilled   = "every seat that should move does"
	truncated  = "no single firm can fill an honest server's disk"
	noError    = "no honest member meets an error"
	noSpinning = "nobody goes round in circles"
)

// An anomaly is something wrong in what a shard's clients were told, which
// only a proof against one of its holders makes good.
type anomaly struct {
	shard  charter.Shard
	detail string
}

// judgeHistories judges what clients were told, and returns what needs a proof.
func (w *world) judgeHistories() (anomalies []anomaly) {
	for shard := range charter.Shard(w.shards) {
		d := &w.damage[shard]
		operations := slices.DeleteFunc(slices.Clone(w.load.operations), func(o *operation) bool { return o.shard != shard })
		w.count("histories: " + d.describe())
		// Two rogue firms are a quorum, and can sign any result. The check below covers the confirmed ones.
		if !d.twoRogues {
			if err := findInvented(operations); err != nil {
				w.breach(notInvented, "shard %d: %v", shard, err)
			}
			if err := findLost(operations, d); err != nil {
				w.breach(notLost, "shard %d: %v", shard, err)
			}
			if err := findContradiction(operations, d); err != nil {
				w.breach(confirmedHolds, "shard %d: %v", shard, err)
			}
		}
		if err := w.linearize(operations, d); err != nil {
			anomalies = append(anomalies, anomaly{shard, err.Error()})
		}
	}
	return anomalies
}

func (d *damage) describe() string {
	switch {
	case d.allUntil != 0:
		return "three seats failed"
	case d.twoRogues:
		return "two rogue firms shared the shard"
	case d.unconfirmedUntil != 0:
		return "two seats failed"
	}
	return "judged in full"
}

func (o *operation) describe() string {
	return fmt.Sprintf("member %d, key %q, from %v to %v: %s", o.Client, o.Key, o.Call, o.Return, &o.Operation)
}

// findInvented looks for a read of a value that its supposed writer had not put under that key.
func findInvented(operations []*operation) error {
	puts := map[string]*operation{} // no two have the same value
	for _, o := range operations {
		if o.Kind == replica.Put {
			puts[o.Value] = o
		}
	}
	for _, o := range operations {
		if o.Kind != replica.Get || !o.Found {
			continue
		}
		if put := puts[o.Value]; put == nil || put.Key != o.Key || put.Client != int(o.writer) || put.Call > o.Return {
			return fmt.Errorf("%s, as written by member %d", o.describe(), o.writer)
		}
	}
	return nil
}

// findLost looks for a confirmed write that the last read of its key shows neither
// to be there nor to be overwritten.
func findLost(operations []*operation, d *damage) error {
	lastRead := map[string]*operation{}
	for _, o := range operations {
		if o.Kind == replica.Get && o.Outcome == history.Answered {
			lastRead[o.Key] = o
		}
	}
	for _, o := range operations {
		read := lastRead[o.Key]
		if read == nil || d.concedes(o) && (o.dueBackAt == 0 || read.Call < o.dueBackAt) {
			continue
		}
		if read.misses(o, operations) {
			return fmt.Errorf("an erased write: %s, confirmed at %v; then %s", o.describe(), o.confirmedAt, read.describe())
		}
	}
	return nil
}

// findContradiction looks for two confirmed operations that cannot both be true. No proof makes that good.
func findContradiction(operations []*operation, d *damage) error {
	confirmed := slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return !o.confirmed() || d.concedes(o) })
	for _, write := range confirmed {
		if !write.wrote() {
			continue
		}
		for _, o := range confirmed {
			rival := o != write && o.wrote() && o.Index == write.Index
			readsRival := o.Kind == replica.Get && o.Found && o.Revision == write.Index && o.Value != write.Value
			stale := o.Key == write.Key && o.Call > write.confirmedAt && o.Index < write.Index // a failed swap too, and whatever was deleted since
			if rival || readsRival || stale || o.Kind == replica.Get && o.misses(write, operations) {
				return fmt.Errorf("%s, confirmed at %v; and %s", write.describe(), write.confirmedAt, o.describe())
			}
		}
	}
	return nil
}

// misses reports whether a read shows a write of its key, which was confirmed before the call, neither to be there nor to be overwritten.
func (o *operation) misses(write *operation, operations []*operation) bool {
	if !write.wrote() || !write.confirmed() || o.Call < write.confirmedAt || o.Key != write.Key {
		return false
	}
	// A delete's own answer places it only if that is confirmed too.
	mayFollow := func(del *operation) bool {
		sent := del.Kind == replica.Delete && del.Outcome != history.Refused && del.Key == write.Key
		return sent && (!del.confirmed() || del.wrote() && del.Index >= write.Index)
	}
	there := o.Found && o.Revision == write.Index && o.Value == write.Value
	overwritten := o.Revision > write.Index && o.Value != write.Value
	deleted := !o.Found && slices.ContainsFunc(operations, mayFollow)
	return !there && !overwritten && !deleted
}

// linearize checks the joint history of all of a shard's clients. An operation whose
// answer is conceded counts as one of unknown outcome.
func (w *world) linearize(operations []*operation, d *damage) error {
	var h history.History
	writes := map[uint64]*operation{} // by revision
	for _, o := range operations {
		op := o.Operation
		if d.concedes(o) && op.Outcome != history.Refused {
			op = history.Operation{Client: o.Client, Call: o.Call, Kind: o.Kind, Key: o.Key, Value: o.Value, Outcome: history.Unknown}
		} else if o.wrote() {
			if other := writes[o.Index]; other != nil {
				return fmt.Errorf("a split brain, with two writes at revision %d: %s; and %s", o.Index, other.describe(), o.describe())
			}
			writes[o.Index] = o
		}
		h.Operations = append(h.Operations, op)
	}
	err := h.Check(os.DevNull, time.Minute) // the seed repeats the history, so no copy is kept
	if err == nil {
		return nil
	}
	summary, _, _ := strings.Cut(err.Error(), ": see")
	for _, o := range operations {
		if strings.HasSuffix(summary, fmt.Sprintf("%q", o.Key)) {
			w.logf("%s (confirmed %t, conceded %t)", o.describe(), o.confirmed(), d.concedes(o))
		}
	}
	return errors.New(summary)
}

// convicted reports whether a server that has held the shard is proven guilty. The proof may be about another
// of its shards, as members keep only one against each server.
func (w *world) convicted(shard charter.Shard) bool {
	return slices.ContainsFunc(w.holders(shard), func(m *member) bool { return m.proven })
}

// checkEvidence judges the moves, the proofs and the admissions of loss that a process holds.
func (w *world) checkEvidence(p *process) {
	if !p.Server && !p.rogue { // a server's moves count once they are on its disk
		w.checkMoves(p.member, p.checker.Charter())
	}
	for _, f := range p.disputes().Files() {
		if accused := w.member(f.Server); f.Kind == evidence.KindLoss && !accused.rogue && !accused.lostDisk {
			w.breach(noFraming, "%s holds an admission of loss from %s, which lost nothing", p, accused)
		}
	}
	for _, accused := range w.servers {
		if p.disputes().State(accused.ID) != dispute.Exposed {
			continue
		}
		switch proof := p.disputes().Proof(accused.ID); {
		case !accused.rogue:
			w.breach(noFraming, "%s holds a proof against %s", p, accused)
		case p.rogue:
		case proof == nil:
			w.breach(linearizable, "%s holds %s exposed, and has no proof to show", p, accused)
		default:
			w.verify(accused, evidence.File(p.checker.Charter(), proof))
			if !accused.proven && p.keepsProof(accused) {
				w.count("rogues proven by a " + proof.Kind().String())
				accused.proven = true
			}
		}
	}
}

// checkOffered judges a supposed proof on its way. Whatever an honest member offers must pass the verifier, and nothing may convict an honest server.
func (w *world) checkOffered(from, to *process, proof evidence.Proof) {
	if !from.rogue {
		w.verify(w.member(proof.Accused()), evidence.File(from.checker.Charter(), proof))
	}
	if accused := to.checker.Charter().Member(proof.Accused()); accused != nil && !w.member(accused.ID).rogue {
		if guilt, err := proof.Convict(to.checker); err == nil {
			w.breach(noFraming, "%s showed %s a proof against %s: %+v", from, to, w.member(accused.ID), *guilt)
		}
	}
}

// checkSent demands that no honest member gives the log in a deviation to a client that it knows to be revoked.
func (w *world) checkSent(from *process, out frame.Outgoing) {
	e, isEvidence := out.Frame.(*frame.Evidence)
	if !isEvidence || from.rogue || e.Item.Kind() != evidence.KindDeviation {
		return
	}
	if to := from.checker.Charter().Member(out.To.Member); to != nil && to.Standing == charter.Revoked {
		w.breach(shutOut, "%s sends %s a deviation", from, to.Name)
	}
}

// verify has the standalone verifier judge a proof's file, given the amendments but no move. Each file is judged once.
func (w *world) verify(accused *member, file []byte) {
	digest := wire.Sum(file)
	if slices.Contains(w.verified, digest) {
		return
	}
	w.verified = append(w.verified, digest)
	c := w.founding
	for _, amendment := range w.charter.Amendments(0) {
		c, _ = c.Amend(amendment) // each was valid when it was signed
	}
	verdict, err := evidence.Judge(c, file, nil)
	if err != nil || verdict.Guilt == nil || verdict.Server != accused.ID {
		w.breach(linearizable, "the verifier does not convict %s on the proof that members hold: %v", accused, err)
	}
}
