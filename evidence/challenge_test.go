package evidence_test

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

func (h *history) challenge(origin charter.ID, audit *evidence.AuditDemand, send *evidence.SendDemand) *evidence.Challenge {
	ch := &evidence.Challenge{Accused: h.log.Member, Shard: h.ID, Audit: audit, Send: send}
	ch.Sign(h.Signer(origin))
	return ch
}

func (h *history) audit(target, from uint64) *evidence.Challenge {
	return h.challenge(h.Servers[1].Member, &evidence.AuditDemand{Target: h.log.Authenticator(target), From: from}, nil)
}

func (h *history) owed() *evidence.Challenge {
	return h.challenge(h.Client(0), &evidence.AuditDemand{Target: h.log.Authenticator(h.reply), From: h.start, Owed: h.log.Receipt(h.reply)}, nil)
}

func (h *history) sendWrite() *evidence.Challenge {
	return h.challenge(h.Client(0), nil, &evidence.SendDemand{Entry: h.entry(h.put), Values: [][]byte{[]byte("new")}})
}

// sendMessage is the challenge to log the acknowledgement that released the read.
func (h *history) sendMessage() *evidence.Challenge {
	in := must(replica.ParseInput(h.entry(h.reply - 1)))
	return h.challenge(h.Servers[in.Seat].Member, nil, &evidence.SendDemand{Entry: in.Append(nil), Sender: new(h.Sender(replicatest.Envelope{Input: in}))})
}

func (h *history) tried(ch *evidence.Challenge, member charter.ID) evidence.Word {
	return evidence.Say(h.Signer(member), keys.ForTried, ch.ID())
}

func (h *history) stream() chain.Stream { return h.log.Authenticator(h.start).Stream }

func (h *history) loss(kept uint64) *evidence.Loss {
	return evidence.NewLoss(h.Signer(h.log.Member), h.stream(), kept)
}

func (h *history) releases(position uint64, members ...charter.ID) (list []evidence.Release) {
	for _, member := range members {
		list = append(list, evidence.NewRelease(h.Signer(member), h.stream(), position))
	}
	return list
}

func settle(ch *evidence.Challenge, a *evidence.Answer) (*evidence.Verdict, error) {
	if a.Challenge == (wire.Hash{}) {
		a.Challenge = ch.ID()
	}
	return evidence.Judge(union.Charter(), encode(union, ch), encode(union, a))
}

func TestValidChallengesStandOpen(t *testing.T) {
	h := newHistory(t, union, 0)
	read := h.challenge(h.Client(0), nil, &evidence.SendDemand{Entry: h.entry(h.read), Values: [][]byte{nil}})
	for i, ch := range []*evidence.Challenge{h.audit(h.reply, 0), h.audit(1, 0), h.owed(), h.sendWrite(), h.sendMessage(), read} {
		ch.Tried = []evidence.Word{h.tried(ch, 2), h.tried(ch, 3)}
		if v, err := judge(ch); err != nil || !v.Open || v.Guilt != nil || v.Server != h.log.Member {
			t.Errorf("challenge %d: %+v, %v", i, v, err)
		}
	}
}

// A challenge that an honest server could not answer must be invalid to everyone
// (R11). A reversed range and a badly signed message keep a node of PeerReview's
// library suspected.
func TestImpossibleChallenges(t *testing.T) {
	h := newHistory(t, union, 0)
	type challenge = evidence.Challenge
	for name, test := range map[string]struct {
		ch     *challenge
		doctor func(*challenge)
		why    string
	}{
		"a reversed range":         {h.audit(h.start, h.reply), nil, "ends before it begins"},
		"an empty range":           {h.audit(h.reply, h.reply), nil, "ends before it begins"},
		"a position never signed":  {h.audit(h.reply, 0), func(ch *challenge) { ch.Audit.Target.Position += 1000 }, "signature is wrong"},
		"another's authenticator":  {h.audit(h.reply, 0), func(ch *challenge) { ch.Audit.Target = h.Servers[1].Authenticator(3) }, "another server's"},
		"another shard":            {h.audit(h.reply, 0), func(ch *challenge) { ch.Shard = union.Charter().ShardsOf(ch.Accused)[1] }, "another shard's"},
		"no such shard":            {h.audit(h.reply, 0), func(ch *challenge) { ch.Shard = 99 }, "does not hold"},
		"a client accused":         {h.sendWrite(), func(ch *challenge) { ch.Accused = h.Client(1) }, "does not hold"},
		"no demand":                {h.audit(h.reply, 0), func(ch *challenge) { ch.Audit = nil }, "either an audit or a send"},
		"two demands":              {h.audit(h.reply, 0), func(ch *challenge) { ch.Send = h.sendMessage().Send }, "either an audit or a send"},
		"an invented reply owed":   {h.owed(), func(ch *challenge) { ch.Audit.Owed.Entry = h.wrongValue() }, "does not match"},
		"a refusal owed":           {h.owed(), func(ch *challenge) { ch.Audit.Owed = h.log.Receipt(h.refusal) }, "need not be borne out"},
		"a message owed":           {h.owed(), func(ch *challenge) { ch.Audit.Owed = h.log.Receipt(h.read + 1) }, "not a reply"},
		"a badly signed message":   {h.sendMessage(), func(ch *challenge) { ch.Send.Sender.Signature[0]++ }, "signature is wrong"},
		"an unsigned message":      {h.sendMessage(), func(ch *challenge) { ch.Send.Sender = nil }, "of its origin"},
		"a message to another":     {h.sendMessage(), func(ch *challenge) { ch.Accused = h.Servers[2].Member }, "may not be logged"},
		"another's message":        {h.sendMessage(), func(ch *challenge) { ch.Origin = h.Servers[2].Member }, "of its origin"},
		"another's write":          {h.sendWrite(), func(ch *challenge) { ch.Origin = h.Client(1) }, "of its origin"},
		"a badly signed write":     {h.sendWrite(), func(ch *challenge) { e := []byte(string(ch.Send.Entry)); e[len(e)-9]++; ch.Send.Entry = e }, "not signed by its client"},
		"a write without a value":  {h.sendWrite(), func(ch *challenge) { ch.Send.Values = nil }, "do not match"},
		"a write with a wrong one": {h.sendWrite(), func(ch *challenge) { ch.Send.Values[0] = []byte("old") }, "do not match"},
		"a prompt":                 {h.sendWrite(), func(ch *challenge) { ch.Send = &evidence.SendDemand{Entry: h.entry(h.end - 1)} }, "of its origin"},
		"an opening":               {h.sendWrite(), func(ch *challenge) { ch.Send = &evidence.SendDemand{Entry: h.entry(1)} }, "of its origin"},
		"an output":                {h.sendWrite(), func(ch *challenge) { ch.Send.Entry = h.entry(h.reply) }, "may not be logged"},
		"one word twice":           {h.sendWrite(), func(ch *challenge) { ch.Tried = []evidence.Word{h.tried(ch, 2), h.tried(ch, 2)} }, "repeated"},
		"a word on another":        {h.sendWrite(), func(ch *challenge) { ch.Tried = []evidence.Word{h.tried(h.owed(), 2)} }, "not signed"},
	} {
		if test.doctor != nil {
			test.doctor(test.ch)
		}
		test.ch.Sign(union.Signer(test.ch.Origin))
		invalid(t, name, test.ch, test.why)
	}
	for _, origin := range []charter.ID{0, h.Client(3), 1 << 20} {
		ch := h.audit(h.reply, 0)
		ch.Origin = origin
		invalid(t, "in another's name", ch, "not signed by its origin")
	}
}

// Whatever range is asked for, the segment that holds its start answers it.
func TestEveryAuditHasAnAnswer(t *testing.T) {
	h := newHistory(t, union, 0)
	for _, target := range []uint64{h.start, h.reply, h.end, h.opening - 1, h.opening, h.log.Head().Position} {
		opened, last := uint64(1), h.opening-1
		if target >= h.opening {
			opened, last = h.opening, h.log.Head().Position
		}
		for _, from := range []uint64{0, 1, 2, h.start - 1, h.start, h.put, h.end - 1, h.end, h.opening - 1, h.opening, h.opening + 1} {
			first, end := uint64(1), last
			for _, start := range h.log.Starts() {
				if start <= max(from, opened) {
					first = start
				} else {
					end = min(end, start)
				}
			}
			if from >= target {
				continue
			}
			ch, answer := h.audit(target, from), &evidence.Answer{Segment: h.log.Full(first, end)}
			if v, err := settle(ch, answer); err != nil || v.Open || v.Guilt != nil || answer.Strays(ch) {
				t.Errorf("from %d to %d: %+v, %v", from, target, v, err)
			}
		}
	}
}

func TestAnswers(t *testing.T) {
	h := newHistory(t, union, 0)
	type answer = evidence.Answer
	accused, second, third, outside := h.log.Member, h.Servers[1].Member, h.Servers[2].Member, union.Charter().Outside(0)[0]
	audit, owed := h.audit(h.reply, h.start), h.owed()
	rest := h.challenge(owed.Origin, &evidence.AuditDemand{Target: owed.Audit.Target, From: h.read, Owed: owed.Audit.Owed}, nil)
	reopened := h.audit(h.opening+1, 0)
	whole, short := h.log.Full(h.start, h.end), h.log.Full(h.start, h.read)
	bear := func(member charter.ID) *evidence.Word { return evidence.BearOut(union.Signer(member), owed.Audit.Owed) }
	resigned := func(s *evidence.Segment, change func(*evidence.Full)) *evidence.Segment {
		change(s.Full)
		s.SignFull(union.Signer(accused))
		return s
	}
	opening := func(change func(*evidence.Full)) answer {
		return answer{Segment: resigned(h.log.Full(h.end, h.opening+1), change)}
	}
	later := h.log.Authenticator(h.opening).Stream
	lie := h.log.Branch(h.reply-1, h.wrongValue())

	for name, test := range map[string]struct {
		ch     *evidence.Challenge
		answer answer
		want   string // how the verdict begins, or part of the error
	}{
		"a write logged":            {h.sendWrite(), answer{Logged: new(h.log.Authenticator(h.put))}, "CLEARED"},
		"a message logged":          {h.sendMessage(), answer{Logged: new(h.log.Authenticator(h.reply - 1))}, "CLEARED"},
		"something else logged":     {h.sendWrite(), answer{Logged: new(h.log.Authenticator(h.read))}, "not the input that was sent"},
		"logged by another":         {h.sendWrite(), answer{Logged: new(h.Servers[1].Branch(3, h.entry(h.put)).Authenticator(4))}, "not the input that was sent"},
		"logged without a seal":     {h.sendWrite(), answer{Logged: &chain.Authenticator{Stream: h.stream(), Position: 9, Digest: wire.Sum(h.entry(h.put))}}, "signature is wrong"},
		"a loss for a send":         {h.sendWrite(), answer{Loss: h.loss(0)}, "not of a form"},
		"logged, and more":          {h.sendWrite(), answer{Logged: new(h.log.Authenticator(h.put)), Loss: h.loss(0)}, "not of a form"},
		"logged for an audit":       {audit, answer{Logged: new(h.log.Authenticator(h.reply))}, "not of a form"},
		"nothing":                   {audit, answer{}, "not of a form"},
		"to another challenge":      {audit, answer{Challenge: owed.ID(), Segment: whole}, "another challenge"},
		"a segment":                 {audit, answer{Segment: whole}, "CLEARED"},
		"a segment to the target":   {audit, answer{Segment: h.log.Full(h.start, h.reply)}, "CLEARED"},
		"a segment for a reply":     {owed, answer{Segment: whole}, "CLEARED"},
		"not in full form":          {audit, answer{Segment: h.log.Segment(h.start, h.end)}, "not the full form"},
		"another stream's segment":  {audit, answer{Segment: h.log.Full(h.end, h.opening+1)}, "not the full form"},
		"an earlier segment":        {audit, answer{Segment: h.log.Full(2, h.start)}, "not the one"},
		"a later segment":           {audit, answer{Segment: h.log.Full(h.end, h.opening-1)}, "not the one"},
		"a later opening":           {audit, answer{Segment: h.openedAgain()}, "not the one"},
		"stopping short":            {audit, answer{Segment: short}, "stops short"},
		"stopping short at a loss":  {audit, answer{Segment: short, Loss: h.loss(h.read)}, "CLEARED"},
		"short of what was kept":    {audit, answer{Segment: short, Loss: h.loss(h.read + 1)}, "does not cover"},
		"a sender missing":          {audit, answer{Segment: resigned(h.log.Full(h.start, h.end), func(f *evidence.Full) { f.Senders = f.Senders[:1] })}, "lacks a sender"},
		"a sender too many":         {audit, answer{Segment: resigned(h.log.Full(h.start, h.end), func(f *evidence.Full) { f.Senders = append(f.Senders, f.Senders[0]) })}, "messages that it lacks"},
		"a needless handover":       {audit, answer{Segment: resigned(h.log.Full(h.start, h.end), func(f *evidence.Full) { f.Handover = &whole.End })}, "to no opening"},
		"an opening":                {reopened, opening(func(*evidence.Full) {}), "CLEARED"},
		"without its handover":      {reopened, opening(func(f *evidence.Full) { f.Handover = nil }), "that its opening continues"},
		"with the wrong handover":   {reopened, opening(func(f *evidence.Full) { f.Handover = &whole.End }), "that its opening continues"},
		"with an unsigned handover": {reopened, opening(func(f *evidence.Full) { f.Handover.Signature[0]++ }), "signature is wrong"},
		"a segment that deviates":   {audit, answer{Segment: lie.Full(h.start, h.reply)}, "GUILTY"},
		"a segment without the lie": {h.challenge(second, &evidence.AuditDemand{Target: lie.Authenticator(h.reply), From: h.start}, nil), answer{Segment: whole}, "GUILTY"},

		"residents' releases":       {audit, answer{Releases: h.releases(h.end, second, third)}, "CLEARED"},
		"an outside release":        {owed, answer{Releases: h.releases(h.end, second, outside)}, "CLEARED"},
		"one release":               {audit, answer{Releases: h.releases(h.end, second)}, "not of a form"},
		"one release twice":         {audit, answer{Releases: h.releases(h.end, second, second)}, "from one firm"},
		"its own release":           {audit, answer{Releases: h.releases(h.end, second, accused)}, "not signed by a witness"},
		"a client's release":        {audit, answer{Releases: h.releases(h.end, second, h.Client(4))}, "not signed by a witness"},
		"releases that end early":   {audit, answer{Releases: h.releases(h.start, second, third)}, "does not cover"},
		"another stream's releases": {reopened, answer{Releases: h.releases(1000, second, third)}, "does not cover"},
		"releases and a loss":       {audit, answer{Releases: h.releases(h.end, second, third), Loss: h.loss(0)}, "not of a form"},

		"a loss":                    {audit, answer{Loss: h.loss(0)}, "CLEARED"},
		"a loss of less":            {audit, answer{Loss: h.loss(h.start + 1)}, "does not cover"},
		"another stream's loss":     {audit, answer{Loss: evidence.NewLoss(union.Signer(accused), later, 0)}, "does not cover"},
		"a loss in another's name":  {audit, answer{Loss: evidence.NewLoss(union.Signer(second), h.stream(), 0)}, "not signed"},
		"a reply lost":              {owed, answer{Loss: h.loss(0)}, "OPEN"},
		"a reply lost, with a part": {owed, answer{Segment: short, Loss: h.loss(h.read)}, "CLEARED"},
		"and then the rest of it":   {rest, answer{Loss: h.loss(h.read)}, "OPEN"},
		"and the part once more":    {rest, answer{Segment: short, Loss: h.loss(h.read)}, "not the one"},
		"a reply borne out":         {owed, answer{Loss: h.loss(0), BorneOut: bear(third)}, "CLEARED"},
		"borne out by itself":       {owed, answer{Loss: h.loss(0), BorneOut: bear(accused)}, "not a resident"},
		"borne out from outside":    {owed, answer{Loss: h.loss(0), BorneOut: bear(outside)}, "not a resident"},
		"another reply borne out":   {owed, answer{Loss: h.loss(0), BorneOut: evidence.BearOut(union.Signer(third), lie.Receipt(h.reply))}, "not a resident"},
		"borne out, nothing owed":   {audit, answer{Loss: h.loss(0), BorneOut: bear(third)}, "not a resident"},
		"borne out without a loss":  {owed, answer{BorneOut: bear(third)}, "not of a form"},
	} {
		v, err := settle(test.ch, &test.answer)
		if err != nil && !strings.Contains(err.Error(), test.want) ||
			err == nil && (!strings.HasPrefix(v.Text, test.want) || v.Open != (test.want == "OPEN") || (v.Guilt != nil) != (test.want == "GUILTY") || v.Server != accused) {
			t.Errorf("%s: %+v, %v; want %q", name, v, err, test.want)
		}
		if strays := test.answer.Strays(test.ch); strays && err == nil || !strays && test.want == "not the one" {
			t.Errorf("%s: it strays: %t", name, strays)
		}
	}

	if _, err := evidence.Judge(union.Charter(), encode(union, audit), encode(union, whole)); err == nil {
		t.Error("a deviation passes for an answer")
	}
	if _, err := evidence.Judge(union.Charter(), encode(union, h.loss(0)), encode(union, &answer{})); err == nil {
		t.Error("a loss has an answer")
	}
	invalid(t, "an answer alone", &answer{}, "give the challenge's file first")
}

// openedAgain returns a clean segment in which the first incarnation opens once
// more, long after the positions that it would rather not show.
func (h *history) openedAgain() *evidence.Segment {
	start := h.opening + 1
	r, due, _ := replica.Restore(h.State, h.Gate(0), start, h.entry(start))
	open := h.open(h.stream().Incarnation, r.Incarnation())
	last := start + uint64(len(due))
	l := h.log.Branch(last, open, must(r.Step(h.State, must(replica.ParseInput(open))))[0].Entry)
	l.Entries[last].Incarnation, l.Entries[last+1].Incarnation = h.stream().Incarnation, h.stream().Incarnation
	return l.Full(start, last+2)
}

// Anyone may answer a challenge, and must not be able to keep the workers from the true answer.
func TestOnlyTheChallengedStreamIsReplayed(t *testing.T) {
	h := newHistory(t, union, 0)
	for ch, want := range map[*evidence.Challenge]bool{h.audit(h.reply, h.start): true, h.audit(h.opening+1, h.end): false, h.sendWrite(): false} {
		c, segment := chain.NewChecker(union.Charter()), h.log.Full(h.start, h.end)
		if outcome, err := (&evidence.Answer{Challenge: ch.ID(), Segment: segment}).Settle(c, ch); outcome.Settled != want {
			t.Errorf("%+v: settled is %v: %v", ch.Audit, outcome.Settled, err)
		}
		unchecked := c.NewBatch() // which gathers the signatures that c does not remember
		_ = segment.End.Check(unchecked.Checker())
		if got := unchecked.Len() == 0; got != want {
			t.Errorf("%+v: its signatures were checked: %v", ch.Audit, got)
		}
	}
}
