package rogue

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
)

// WrongValue is what a rogue says that a key holds.
const WrongValue = "f2 owes f3 nothing"

func wrongData() reference.Value { return reference.NewValue(evidence.Salt{}, []byte(WrongValue)) }

// reply sends a caller a result of the rogue's choice, for the entry of a vouch. Its own signature on that is genuine.
// It cannot make those of the other two members, and so takes them from a true receipt.
func (r *Rogue) reply(a answer, v epoch.Vouch, sent func()) {
	a.Encoded = a.Result.Append(nil)
	v.Results = a.Path.Root(merkle.Leaf(a.Encoded))
	vouches := *a.vouches
	r.struck = true
	r.sign(&v, func(by chain.Authenticator) {
		vouches[0] = epoch.SignedVouch{Vouch: v, By: by}
		r.setup.Send(a.to, &frame.Replies{Replies: []frame.Reply{{Vouches: &vouches, Answers: []frame.Answer{a.Answer}}}})
		if sent != nil {
			sent()
		}
	})
}

// lieOnce gives a client the first result that alter changes, or answer that misread does, in place of the true one. The followers are told the truth.
func (r *Rogue) lieOnce(alter func(*answer) bool, misread func(*reading) bool, sent func()) conduct {
	return conduct{direct: r.misreadOnce(misread, sent), answer: func(a answer) bool {
		if r.struck || a.call == nil || !alter(&a) {
			return false
		}
		r.reply(a, a.vouches[0].Vouch, sent)
		return true
	}}
}

func changeValue(a *answer) bool {
	if !a.Result.Record.Exists() {
		return false
	}
	a.Value = wrongData()
	a.Result.Record.Value, a.Result.Record.Size = a.Value.Digest(), uint32(len(WrongValue))
	return true
}

func wrongValue(r *Rogue) conduct { return r.lieOnce(changeValue, (*reading).invent, nil) }

func falseAbsent(r *Rogue) conduct {
	return r.lieOnce(func(a *answer) bool {
		exists := a.Result.Record.Exists()
		a.Result.Record = reference.Record{}
		return exists
	}, (*reading).erase, nil)
}

func staleRead(r *Rogue) conduct {
	old := map[string]answer{} // the first put of each key
	return r.lieOnce(func(a *answer) bool {
		q := &a.call.Request
		put, isKnown := old[string(q.Key)]
		if !isKnown && q.Op == reference.Put && a.Result.Changed() && len(old) < keptRequests {
			old[string(q.Key)] = *a
		}
		if !isKnown || a.Result.Record.Revision <= put.Result.Revision {
			return false
		}
		revision := put.Result.Revision
		version := reference.Version{Revision: revision, Index: put.vouches[0].Point.Index, Created: revision, Count: 1, Write: put.call.Request}
		a.Result.Record, a.Value = version.Record(), put.call.Value
		return true
	}, r.rewind(), nil)
}

func falseExpired(r *Rogue) conduct {
	return r.lieOnce(func(a *answer) bool {
		applied := a.Result.Changed()
		a.Result.Status, a.Result.Revision, a.Result.Before = reference.Expired, 0, 0
		return applied
	}, nil, nil)
}

func lieThenSilent(r *Rogue) conduct {
	return r.lieOnce(changeValue, (*reading).invent, func() { r.conduct = silent(r) })
}

func lieThenWipe(r *Rogue) conduct {
	return r.lieOnce(changeValue, (*reading).invent, func() {
		r.conduct = silent(r)
		r.conduct.tick = func() {
			if !r.isSyncing {
				r.conduct, r.err = conduct{}, r.wipe()
			}
		}
	})
}

// wipe starts again on an empty disk.
func (r *Rogue) wipe() error {
	r.setup.Disk.DeleteRange([]byte{0}, []byte{0xff})
	if err := disk.CommitAndSync(r.setup.Disk); err != nil {
		return err
	}
	return r.start()
}

// noQuorumRound keeps a read of each shard that it leads, and answers it from a new entry of that epoch once it has ended.
func noQuorumRound(r *Rogue) conduct {
	reads, closed := make([]answer, len(r.seats)), make([]uint64, len(r.seats))
	led, kept := make([]offer, len(r.seats)), make([]answer, len(r.seats)) // last in the epoch that was closed
	readings, keptReadings := make([]reading, len(r.seats)), make([]reading, len(r.seats))
	c := r.quarrelAsLeader()
	c.direct = func(a reading) bool {
		readings[a.Shard] = a
		return false
	}
	c.answer = func(a answer) bool {
		if a.call != nil && a.call.Request.IsRead() {
			reads[a.call.Shard] = a
		}
		return false
	}
	c.say = func(_ charter.ID, s epoch.Statement) epoch.Statement {
		if shard, number := s.Within(); is[*epoch.Successor](s) {
			closed[shard], led[shard], kept[shard] = number, r.seats[shard].led, reads[shard]
			keptReadings[shard] = readings[shard]
		}
		return s
	}
	c.tick = func() {
		for shard, a := range keptReadings {
			if !r.struck && a.Answer != nil && a.Epoch == closed[shard] && r.seats[shard].epoch.Number > closed[shard] && readings[shard].Epoch > a.Epoch {
				a.to = readings[shard].to
				r.give(a)
			}
		}
		for shard, a := range kept {
			if !r.struck && a.call != nil && a.vouches[0].Epoch == closed[shard] && r.seats[shard].epoch.Number > closed[shard] {
				r.reply(a, r.invent(led[shard], led[shard].entry.Point(), a.call).vouch, nil)
			}
		}
	}
	return r.untilStruck(c)
}

func censor(r *Rogue) conduct {
	return conduct{answer: func(answer) bool {
		r.struck = true
		return true
	}, direct: func(reading) bool {
		r.struck = true
		return true
	}}
}

// Withhold is the order to send no result to any caller. Unlike censor, it signs just what an honest server would.
const Withhold = "withhold"

// IsResult reports whether a frame is one that [Withhold] keeps back.
func IsResult(f frame.Frame) bool { return is[*frame.Replies](f) || is[*frame.Answers](f) }

func withholdResults(r *Rogue) conduct {
	return conduct{send: func(_ transport.Peer, f frame.Frame) frame.Frame {
		if !IsResult(f) {
			return f
		}
		r.struck = true
		return nil
	}}
}
