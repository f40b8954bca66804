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

// byClient is a client's challenge for the log on which its reply rests.
func (h *history) byClient() *evidence.Challenge {
	return h.challenge(h.Client(0), &evidence.AuditDemand{Target: h.log.Authenticator(h.reply), From: h.start}, nil)
}

func (h *history) sendWrite() *evidence.Challenge {
	return h.challenge(h.Client(0), nil, &evidence.SendDemand{Entry: h.entry(h.put), Values: [][]byte{[]byte("new")}})
}

// sendMessage is the challenge to log the acknowledgement that released the read.
func (h *history) sendMessage() *evidence.Challenge {
	in := must(replica.ParseInput(h.entry(h.reply - 1)))
	in.Verified = false
	return h.challenge(h.Servers[in.Seat].Member, nil, &evidence.SendDemand{Entry: in.Append(nil), Sender: new(h.Sender(replicatest.Envelope{Input: in}))})
}

// loggedMessage answers sendMessage.
func (h *history) loggedMessage() *chain.Authenticator {
	return new(h.log.Branch(h.reply-2, h.sendMessage().Send.Entry).Authenticator(h.reply - 1))
}

func (h *history) tried(ch *evidence.Challenge, member charter.ID) evidence.Word {
	return evidence.Say(h.Signer(member), keys.ForTried, ch.ID())
}

func (h *history) stream() chain.Stream { return h.log.Authenticator(h.start).Stream }

func (h *history) loss(kept uint64) *evidence.Loss {
	return evidence.NewLoss(h.Signer(h.log.Member), h.stream(), kept)
}

func (h *history) releases(position uint64, members ...charter.ID) []evidence.Certificate {
	return h.certificates(h.stream(), position, true, members...)
}

func (h *history) certificates(stream chain.Stream, position uint64, release bool, members ...charter.ID) (list []evidence.Certificate) {
	checkpoint := chain.Head{Position: position, Hash: h.log.Entries[position-1].Hash}
	for _, member := range members {
		list = append(list, evidence.NewCertificate(h.Signer(member), stream, checkpoint, release))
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
	for i, ch := range []*evidence.Challenge{h.audit(h.reply, 0), h.audit(1, 0), h.byClient(), h.sendWrite(), h.sendMessage(), read} {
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
		"a badly signed message":   {h.sendMessage(), func(ch *challenge) { ch.Send.Sender.Signature[0]++ }, "signature is wrong"},
		"a verified message":       {h.sendMessage(), func(ch *challenge) { ch.Send.Entry = h.entry(h.reply - 1) }, "logged as verified"},
		"an unsigned message":      {h.sendMessage(), func(ch *challenge) { ch.Send.Sender = nil }, "of its origin"},
		"a message to another":     {h.sendMessage(), func(ch *challenge) { ch.Accused = h.Servers[2].Member }, "may not be logged"},
		"another's message":        {h.sendMessage(), func(ch *challenge) { ch.Origin = h.Servers[2].Member }, "of its origin"},
		"another's write":          {h.sendWrite(), func(ch *challenge) { ch.Origin = h.Client(1) }, "of its origin"},
		"a badly signed write":     {h.sendWrite(), func(ch *challenge) { e := []byte(string(ch.Send.Entry)); e[len(e)-9]++; ch.Send.Entry = e }, "not signed by its client"},
		"a write without a value":  {h.sendWrite(), func(ch *challenge) { ch.Send.Values = nil }, "do not match"},
		"a write with a wrong one": {h.sendWrite(), func(ch *challenge) { ch.Send.Values[0] = []byte("old") }, "do not match"},
		"a local event":            {h.sendWrite(), func(ch *challenge) { ch.Send = &evidence.SendDemand{Entry: h.entry(h.end - 1)} }, "of its origin"},
		"an opening":               {h.sendWrite(), func(ch *challenge) { ch.Send = &evidence.SendDemand{Entry: h.entry(1)} }, "of its origin"},
		"an output":                {h.sendWrite(), func(ch *challenge) { ch.Send.Entry = h.entry(h.reply) }, "may not be logged"},
		"one word twice":           {h.sendWrite(), func(ch *challenge) { ch.Tried = []evidence.Word{h.tried(ch, 2), h.tried(ch, 2)} }, "repeated"},
		"a word on another":        {h.sendWrite(), func(ch *challenge) { ch.Tried = []evidence.Word{h.tried(h.byClient(), 2)} }, "not signed"},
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
	audit, byClient := h.audit(h.reply, h.start), h.byClient()
	rest := h.challenge(byClient.Origin, &evidence.AuditDemand{Target: byClient.Audit.Target, From: h.read}, nil)
	reopened := h.audit(h.opening+1, 0)
	whole, short := h.log.Full(h.start, h.end), h.log.Full(h.start, h.read)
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
	twin, others := h.stream(), chain.StreamOf(second, h.ID, later.ID())
	twin.Incarnation[15]++
	relabelled := h.certificates(h.stream(), h.end, false, second, third)
	relabelled[0].Release, relabelled[1].Release = true, true

	for name, test := range map[string]struct {
		ch     *evidence.Challenge
		answer answer
		want   string // how the verdict begins, or part of the error
	}{
		"a write logged":             {h.sendWrite(), answer{Logged: new(h.log.Authenticator(h.put))}, "CLEARED"},
		"a message logged":           {h.sendMessage(), answer{Logged: h.loggedMessage()}, "CLEARED"},
		"something else logged":      {h.sendWrite(), answer{Logged: new(h.log.Authenticator(h.read))}, "not the input that was sent"},
		"logged by another":          {h.sendWrite(), answer{Logged: new(h.Servers[1].Branch(3, h.entry(h.put)).Authenticator(4))}, "not the input that was sent"},
		"logged without a seal":      {h.sendWrite(), answer{Logged: &chain.Authenticator{Stream: h.stream(), Position: 9, Digest: wire.Sum(h.entry(h.put))}}, "signature is wrong"},
		"a loss for a send":          {h.sendWrite(), answer{Loss: h.loss(0)}, "not of a form"},
		"logged, and more":           {h.sendWrite(), answer{Logged: new(h.log.Authenticator(h.put)), Loss: h.loss(0)}, "not of a form"},
		"logged for an audit":        {audit, answer{Logged: new(h.log.Authenticator(h.reply))}, "not of a form"},
		"nothing":                    {audit, answer{}, "not of a form"},
		"to another challenge":       {audit, answer{Challenge: byClient.ID(), Segment: whole}, "another challenge"},
		"a segment":                  {audit, answer{Segment: whole}, "CLEARED"},
		"a segment to the target":    {audit, answer{Segment: h.log.Full(h.start, h.reply)}, "CLEARED"},
		"a segment for a reply":      {byClient, answer{Segment: whole}, "CLEARED"},
		"not in self-contained form": {audit, answer{Segment: h.log.Segment(h.start, h.end)}, "not the self-contained segment"},
		"another stream's segment":   {audit, answer{Segment: h.log.Full(h.end, h.opening+1)}, "not the self-contained segment"},
		"an earlier segment":         {audit, answer{Segment: h.log.Full(2, h.start)}, "not the one"},
		"a later segment":            {audit, answer{Segment: h.log.Full(h.end, h.opening-1)}, "not the one"},
		"a later opening":            {audit, answer{Segment: h.openedAgain()}, "not the one"},
		"stopping short":             {audit, answer{Segment: short}, "stops short"},
		"stopping short at a loss":   {audit, answer{Segment: short, Loss: h.loss(h.read)}, "CLEARED"},
		"short of what was kept":     {audit, answer{Segment: short, Loss: h.loss(h.read + 1)}, "does not cover"},
		"a sender missing":           {audit, answer{Segment: resigned(h.log.Full(h.start, h.end), func(f *evidence.Full) { f.Senders = f.Senders[:1] })}, "lacks a sender"},
		"a sender too many":          {audit, answer{Segment: resigned(h.log.Full(h.start, h.end), func(f *evidence.Full) { f.Senders = append(f.Senders, f.Senders[0]) })}, "messages that it lacks"},
		"a needless handover":        {audit, answer{Segment: resigned(h.log.Full(h.start, h.end), func(f *evidence.Full) { f.Handover = &whole.End })}, "to no opening"},
		"an opening":                 {reopened, opening(func(*evidence.Full) {}), "CLEARED"},
		"without its handover":       {reopened, opening(func(f *evidence.Full) { f.Handover = nil }), "that its opening continues"},
		"with the wrong handover":    {reopened, opening(func(f *evidence.Full) { f.Handover = &whole.End }), "that its opening continues"},
		"with an unsigned handover":  {reopened, opening(func(f *evidence.Full) { f.Handover.Signature[0]++ }), "signature is wrong"},
		"a segment that deviates":    {audit, answer{Segment: lie.Full(h.start, h.reply)}, "GUILTY"},
		"a segment without the lie":  {h.challenge(second, &evidence.AuditDemand{Target: lie.Authenticator(h.reply), From: h.start}, nil), answer{Segment: whole}, "GUILTY"},

		"residents' releases":        {audit, answer{Releases: h.releases(h.end, second, third)}, "CLEARED"},
		"an outside release":         {byClient, answer{Releases: h.releases(h.end, second, outside)}, "CLEARED"},
		"one release":                {audit, answer{Releases: h.releases(h.end, second)}, "not of a form"},
		"one release twice":          {audit, answer{Releases: h.releases(h.end, second, second)}, "from one firm"},
		"its own release":            {audit, answer{Releases: h.releases(h.end, second, accused)}, "not signed by a witness"},
		"a client's release":         {audit, answer{Releases: h.releases(h.end, second, h.Client(4))}, "not signed by a witness"},
		"releases that end early":    {audit, answer{Releases: h.releases(h.start, second, third)}, "does not cover"},
		"another stream's releases":  {reopened, answer{Releases: h.releases(h.opening+1, second, third)}, "does not cover"},
		"a later stream's releases":  {audit, answer{Releases: h.certificates(later, 2, true, second, third)}, "CLEARED"},
		"a twin stream's releases":   {audit, answer{Releases: h.certificates(twin, h.end, true, second, third)}, "does not cover"},
		"another server's releases":  {audit, answer{Releases: h.certificates(others, h.end, true, third, outside)}, "does not cover"},
		"mere certificates":          {audit, answer{Releases: h.certificates(h.stream(), h.end, false, second, third)}, "does not cover"},
		"certificates made releases": {audit, answer{Releases: relabelled}, "not signed by a witness"},
		"releases and a loss":        {audit, answer{Releases: h.releases(h.end, second, third), Loss: h.loss(0)}, "not of a form"},

		"a loss":                    {audit, answer{Loss: h.loss(0)}, "CLEARED"},
		"a loss of less":            {audit, answer{Loss: h.loss(h.start + 1)}, "does not cover"},
		"another stream's loss":     {audit, answer{Loss: evidence.NewLoss(union.Signer(accused), later, 0)}, "does not cover"},
		"a loss in another's name":  {audit, answer{Loss: evidence.NewLoss(union.Signer(second), h.stream(), 0)}, "not signed"},
		"a reply lost":              {byClient, answer{Loss: h.loss(0)}, "CLEARED"},
		"a reply lost, with a part": {byClient, answer{Segment: short, Loss: h.loss(h.read)}, "CLEARED"},
		"and then the rest of it":   {rest, answer{Loss: h.loss(h.read)}, "CLEARED"},
		"and the part once more":    {rest, answer{Segment: short, Loss: h.loss(h.read)}, "not the one"},
	} {
		v, err := settle(test.ch, &test.answer)
		if err != nil && !strings.Contains(err.Error(), test.want) ||
			err == nil && (!strings.HasPrefix(v.Text, test.want) || v.Open || (v.Guilt != nil) != (test.want == "GUILTY") || v.Server != accused) {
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

// openedAgain returns a clean segment in which the first stream opens once
// more, long after the positions that it would rather not show.
func (h *history) openedAgain() *evidence.Segment {
	last, open := h.log.Head().Position, h.open(h.stream().ID(), chain.StreamID{})
	l := h.log.Branch(last, open, must(replica.NewAt(h.Gate(0), last).Step(h.State, must(replica.ParseInput(open))))[0].Entry)
	l.Entries[last].Stream, l.Entries[last+1].Stream = h.stream().ID(), h.stream().ID()
	return l.Full(last+1, last+2)
}

// A blank opening can be shown from the checkpoint before it or by itself, and hands over nothing.
func TestBlankOpeningAnswers(t *testing.T) {
	h := newHistory(t, union, 0)
	s, before := h.Servers[0], h.log.Starts()[len(h.log.Starts())-1]
	opening := s.Head().Position + 1
	s.OpenBlank(true)
	h.log = s.Log
	ch := h.audit(s.Head().Position, 0)
	for _, first := range []uint64{before, opening} {
		segment := h.log.Full(first, opening+1)
		if v, err := settle(ch, &evidence.Answer{Segment: segment}); err != nil || v.Open || v.Guilt != nil {
			t.Errorf("from position %d: %+v, %v", first, v, err)
		}
		segment.Full.Handover = new(h.log.Authenticator(opening - 1))
		segment.SignFull(h.Signer(s.Member))
		if v, err := settle(ch, &evidence.Answer{Segment: segment}); err == nil {
			t.Errorf("from position %d, with a handover: %+v", first, v)
		}
	}
}

// Anyone may answer a challenge, and must not be able to keep the workers from the true answer.
func TestOnlyTheChallengedStreamIsReplayed(t *testing.T) {
	h := newHistory(t, union, 0)
	for ch, want := range map[*evidence.Challenge]bool{h.audit(h.reply, h.start): true, h.audit(h.opening+1, h.end): false, h.sendWrite(): false} {
		c, segment := chain.NewChecker(union.Charter()), h.log.Full(h.start, h.end)
		if _, err := (&evidence.Answer{Challenge: ch.ID(), Segment: segment}).Settle(c, ch); (err == nil) != want {
			t.Errorf("%+v: settled is %v: %v", ch.Audit, err == nil, err)
		}
		unchecked := c.NewBatch() // which gathers the signatures that c does not remember
		_ = segment.End.Check(unchecked.Checker())
		if got := unchecked.Len() == 0; got != want {
			t.Errorf("%+v: its signatures were checked: %v", ch.Audit, got)
		}
	}
}
