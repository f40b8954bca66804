package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

var claimScripts = []script{
	{Behaviour{"omit-key", "leaves a key out of each listing, export and batch of changes; needs a client that reads those", Proven}, lieInClaims(omitKey)},
	{Behaviour{"add-key", "like omit-key, but adds a key that nobody wrote", Proven}, lieInClaims(addKey)},
	{Behaviour{"alter-key", "like omit-key, but gives a key another value", Proven}, lieInClaims(alterKey)},
	{Behaviour{"short-claims", "makes true claims that cover next to nothing, and says that its shards are never settled", Harmless}, lieInClaims(cutShort)},
}

// LiesToReaders lists the behaviours that strike only when a client lists, watches or exports. They go on until the next order.
func LiesToReaders() []Behaviour { return behavioursOf(claimScripts) }

func (o outbox) Claim(to transport.Peer, f *frame.Claims) {
	for i := range f.Claims {
		if m := &f.Claims[i]; o.r.conduct.claim != nil && len(m.Lines) > 0 {
			o.r.conduct.claim(m)
			o.r.struck = true
		}
	}
	o.Outbox.Claim(to, f)
}

func lieInClaims(lie func(*frame.Claim)) func(*Rogue) conduct {
	return func(*Rogue) conduct { return conduct{claim: lie} }
}

// These are like omit-key, but name a ledger or a state root that never was. They are not among the [LiesToReaders], since an export's claims come with receipts.
const (
	ClaimFarLedger   = "claim-far-ledger"
	ClaimRivalLedger = "claim-rival-ledger"
	ClaimFalseRoot   = "claim-false-root"
)

// ClaimOldLedger goes on naming the ledger of its first claim, as if a watermark had settled that, and leaves out what has been written since.
const ClaimOldLedger = "claim-old-ledger"

func claimOldLedger(*Rogue) conduct {
	first := map[charter.Shard]frame.Claim{}
	return conduct{claim: func(m *frame.Claim) {
		old, isKnown := first[m.Shard]
		if !isKnown || old.Epoch != m.Epoch {
			first[m.Shard] = *m
			return
		}
		m.Point, m.Checkpoint = old.Point, old.Checkpoint
		m.Lines = slices.DeleteFunc(slices.Clone(m.Lines), func(l evidence.Line) bool { return l.Revision > old.Settled })
		m.Rows = slices.DeleteFunc(slices.Clone(m.Rows), func(w reference.Row) bool { return w.Record.Revision > old.Settled })
	}}
}

// These are like claim-old-ledger and omit-key, but seal their claims in the name of an incarnation that has never run.
const (
	ClaimAsAnother   = "claim-as-another"
	OmitKeyAsAnother = "omit-key-as-another"
)

func (r *Rogue) asAnother(lie conduct) conduct {
	other, number := r.self.Incarnation, uint64(0)
	other[0]++
	lie.send = func(_ transport.Peer, f frame.Frame) frame.Frame {
		claims, ok := f.(*frame.Claims)
		if !ok || len(claims.Claims) == 0 {
			return f
		}
		var heads []epoch.Statement
		for i := range claims.Claims {
			heads = append(heads, &claims.Claims[i].Head().Vouch)
		}
		number++
		resealed := *claims
		resealed.Parcel = r.sealAs(other, number, heads...)
		return &resealed
	}
	return lie
}

// RewritePast is like omit-key, but strikes only in claims about revisions that are over a minute old.
const RewritePast = "rewrite-past"

func omitOldKey(m *frame.Claim) {
	if reference.Time(m.Settled).Sub(reference.Time(m.Lines[0].Revision)) > time.Minute {
		omitKey(m)
	}
}

func omitKeyAnd(invent func(*frame.Claim)) func(*Rogue) conduct {
	return lieInClaims(func(m *frame.Claim) {
		omitKey(m)
		invent(m)
	})
}

func omitKey(m *frame.Claim) { m.Lines, m.Rows = m.Lines[1:], m.Rows[min(1, len(m.Rows)):] }

func cutShort(m *frame.Claim) {
	m.Settled, m.End = 0, justAfter(m.Start)
	kept := 0
	if m.Query.Position(m.Lines[0].Key, m.Lines[0].Revision) == m.Start {
		kept = 1
	}
	m.Lines, m.Rows = m.Lines[:kept], m.Rows[:min(kept, len(m.Rows))]
}

// justAfter returns the next position that a claim can name.
func justAfter(position string) string {
	if len(position) < reference.MaxPosition {
		return position + "\x00"
	}
	return reference.Prefix([]byte(position)).To
}

func addKey(m *frame.Claim) {
	insertForgery(m, 1, append(slices.Clip(m.Lines[0].Key), 0), m.Lines[0].Revision)
}

func alterKey(m *frame.Claim) {
	first := m.Lines[0]
	omitKey(m)
	insertForgery(m, 0, first.Key, first.Revision)
}

// insertForgery adds a put of [WrongValue] to a claim, with a row that passes every check of a reader's own.
func insertForgery(m *frame.Claim, at int, key []byte, revision uint64) {
	value := reference.NewValue(evidence.Salt{}, []byte(WrongValue))
	v := reference.Version{Revision: revision, Index: 1, Created: revision, Count: 1, Write: reference.Request{Op: reference.Put, Key: key}}
	v.Write.SetValue(value)
	row, _ := reference.NewRow(v.Append(nil)) // it is well formed
	if m.Detail >= reference.WithValues {
		row.Value = value
	}
	if m.Lines = slices.Insert(m.Lines, at, evidence.LineOf(&row)); m.Detail != reference.NoRows {
		m.Rows = slices.Insert(m.Rows, at, row)
	}
}
