package rogue

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/replica"
)

// mutateWithin bounds how many steps with outputs pass before the mutation.
const mutateWithin = 64

// mutate deviates in a way that nobody thought of. Rounds and their
// acknowledgements are most of any stream, so a step that has nothing else counts
// for less.
func mutate(r *Rogue) conduct {
	wait := r.below(mutateWithin)
	return conduct{step: func(s *seat, in *replica.Input) []replica.Output {
		outputs := s.run(in)
		if r.struck || len(outputs) == 0 {
			return outputs
		}
		routine := !slices.ContainsFunc(outputs, func(out replica.Output) bool { return out.Message == nil || out.Message.Type > replica.RoundAck })
		if routine && r.below(4) > 0 {
			return outputs
		}
		if wait--; wait >= 0 {
			return outputs
		}
		mutant := s.mutant(slices.Clone(outputs))
		if !slices.EqualFunc(mutant, outputs, func(a, b replica.Output) bool { return bytes.Equal(a.Entry, b.Entry) }) {
			s.deviate()
		}
		return mutant
	}}
}

func (s *seat) mutant(outputs []replica.Output) []replica.Output {
	r := s.r
	i, k := r.below(len(outputs)), r.below(len(outputs))
	switch out := &outputs[i]; r.below(8) {
	case 0:
		return slices.Delete(outputs, i, i+1)
	case 1:
		n := len(outputs)
		outputs = s.insert(outputs, *out)
		outputs[k], outputs[n] = outputs[n], outputs[k]
	case 2:
		outputs[i], outputs[k] = outputs[k], outputs[i]
	case 3:
		out.Entry = r.flip(out.Entry) // and it still goes where the original would
	case 4:
		out.Entry = [...][]byte{out.Entry[:1+r.below(len(out.Entry))], append(slices.Clip(out.Entry), 0)}[r.below(2)]
	default:
		switch {
		case out.Message != nil:
			*out = messageOutput(s.mutateMessage(*out.Message))
		case out.Reply != nil:
			rewrite(out, r.mutateReply(*out.Reply))
		default:
			out.Entry = r.flip(out.Entry)
		}
	}
	return outputs
}

func (s *seat) mutateMessage(m replica.Message) replica.Message {
	r := s.r
	numbers := [...]*uint64{&m.Answers, &m.Term, &m.Index, &m.LogTerm, &m.Commit, &m.Hint}
	switch choice := r.below(len(numbers) + 7); {
	case choice < len(numbers):
		r.nudge(numbers[choice])
	case choice == len(numbers):
		m.Rejected = !m.Rejected
	case choice == len(numbers)+1:
		m.Seat = s.number.Third(m.Seat)
		m.To = s.replica.Hears(m.Seat)
	case choice == len(numbers)+2:
		m.LogHash[0] ^= 1
	case choice == len(numbers)+3:
		m.Results[0] ^= 1
	case choice == len(numbers)+4 || len(m.Entries) == 0:
		m.Type, m.Entries = replica.Round+replica.Type(r.below(int(replica.JoinGrant))), nil
	default:
		m.Entries = slices.Clone(m.Entries)
		if i := r.below(len(m.Entries)); r.below(2) == 0 {
			r.nudge(&m.Entries[i].Term)
		} else {
			m.Entries[i].Write = nil
		}
	}
	return m
}

func (r *Rogue) mutateReply(p replica.Reply) replica.Reply {
	numbers := [...]*uint64{&p.Index, &p.Record.Revision, &p.Record.Created, &p.Record.Version, &p.Request.Nonce, &p.Request.Seq}
	switch choice := r.below(len(numbers) + 3); {
	case choice < len(numbers):
		r.nudge(numbers[choice])
	case choice == len(numbers):
		p.Record.Value[0] ^= 1
	default:
		p.Status = replica.OK + replica.Status(r.below(int(replica.Expired)))
	}
	return p
}

// nudge changes a number, mostly by a little.
func (r *Rogue) nudge(v *uint64) {
	*v = [...]uint64{*v + 1, max(*v, 1) - 1, *v + replica.RootEvery, 0, r.cfg.Host.Random() >> r.below(64)}[r.below(5)]
}

// flip returns a copy with one bit changed.
func (r *Rogue) flip(b []byte) []byte {
	if b = slices.Clone(b); len(b) > 0 {
		b[r.below(len(b))] ^= 1 << r.below(8)
	}
	return b
}
