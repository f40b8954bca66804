package frame

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// MaxSeals is for how many of a server's incarnations the newest seal is kept and shown.
const MaxSeals = 64

// A Poll asks for [Decisions]. A councillor always answers. A server answers with what it knows of the charter and of Shards, if that is anything.
type Poll struct {
	Charter int // the newest version that the asker knows
	// Since is the Height of this councillor's last answer, or 0. It asks for the present epoch of each shard that has had a new one since,
	// and that concerns the asker: any for a client, and for a server those in which it is or was just seated, or at home.
	Since  uint64
	Shards []charter.Shard // whose present epochs are wanted in any case
	// Newest is a server's newest synced seal, for the councillor to keep. Decoding checks it.
	Newest *chain.Head
}

func (*Poll) kind() kind { return kindPoll }

func (f *Poll) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendCount(b, f.Charter), f.Since)
	b = wire.AppendList(b, f.Shards, func(s *charter.Shard, b []byte) []byte { return wire.AppendUint(b, *s) })
	if b = wire.AppendBool(b, f.Newest != nil); f.Newest != nil {
		b = f.Newest.Append(b)
	}
	return b
}

func (f *Poll) read(r *wire.Reader, c *coder) {
	f.Charter, f.Since = readVersion(r), r.Uint()
	f.Shards = wire.ReadList(r, c.checker.Charter().Shards(), func(s *charter.Shard, r *wire.Reader) { *s = c.readShard(r) })
	if r.Bool() {
		f.Newest = new(chain.Head)
		if f.Newest.Read(r); f.Newest.Seal.Server != c.from || !f.Newest.Seal.Synced() {
			r.Fail("a seal that is another's, or lacks its nonce")
		}
		c.must(r, func() error { return f.Newest.Check(c.checker) })
	}
}

// Decisions are what the council has certified. Anyone may pass them on. Decoding checks none of them, as most are
// known already and some need the amendments that come with them: the receiver checks those that are news to it.
type Decisions struct {
	// Polled is set in a councillor's answer to a [Poll]. The answer is then complete through Height,
	// which falls short of the newest if it would be too long: ask again from there.
	// Voting says that this councillor has caught up, and is in touch with enough others to decide.
	Polled, Voting bool
	Height         uint64
	Amendments     [][]byte // in order, for [charter.Charter.Amend]
	Epochs         []*epoch.Certified
}

func (*Decisions) kind() kind { return kindDecisions }

func (f *Decisions) isAnswer() bool { return f.Polled }

func (f *Decisions) size() int {
	n := 512 + 512*len(f.Epochs)
	for _, a := range f.Amendments {
		n += len(a)
	}
	return n
}

// An epoch whose certificate is that of the one before it does not repeat that.
func (f *Decisions) append(b []byte, _ *coder) []byte {
	b = wire.AppendUint(wire.AppendBool(wire.AppendBool(b, f.Polled), f.Voting), f.Height)
	var last *charter.Certificate
	return wire.AppendList(wire.AppendStrings(b, f.Amendments), f.Epochs, func(p **epoch.Certified, b []byte) []byte {
		d := &(*p).Decision
		if b = wire.AppendBool((*p).Epoch.Append(b), d.Certificate != last); d.Certificate != last {
			b, last = d.Certificate.Append(b), d.Certificate
		}
		return d.Path.Append(b)
	})
}

func (f *Decisions) read(r *wire.Reader, c *coder) {
	f.Polled, f.Voting, f.Height = r.Bool(), r.Bool(), r.Uint()
	f.Amendments = r.Strings(1<<16, transport.MaxFrame)
	for i := 1; i < len(f.Amendments); i++ { // or one that is known could be parsed and hashed any number of times
		if charter.NumberOf(f.Amendments[i]) <= charter.NumberOf(f.Amendments[i-1]) {
			r.Fail("amendments out of order")
		}
	}
	var last *charter.Certificate
	f.Epochs = wire.ReadList(r, c.checker.Charter().Shards(), func(p **epoch.Certified, r *wire.Reader) {
		e := new(epoch.Certified)
		e.Epoch.Read(r)
		c.checkShard(r, e.Shard)
		if r.Bool() {
			last = new(charter.Certificate)
			last.Read(r)
		} else if last == nil {
			r.Fail("an epoch with no certificate")
		}
		e.Decision.Certificate, *p = last, e
		e.Decision.Path.Read(r)
	})
}

// Propose asks a councillor for some epochs. Closers send it to every councillor, and again until they learn an outcome.
// A councillor answers a proposal that is out of date with the shard's present epoch. Decoding checks no signature.
type Propose struct{ Proposals []*closing.Proposal }

func (*Propose) kind() kind  { return kindPropose }
func (f *Propose) size() int { return 1024 * len(f.Proposals) }

func (f *Propose) append(b []byte, c *coder) []byte {
	return wire.AppendList(b, f.Proposals, func(p **closing.Proposal, b []byte) []byte { return (*p).Append(b, &c.seals) })
}

func (f *Propose) read(r *wire.Reader, c *coder) {
	f.Proposals = wire.ReadList(r, charter.MaxShards, func(p **closing.Proposal, r *wire.Reader) {
		*p = new(closing.Proposal)
		(*p).Read(r, &c.seals)
		c.checkShard(r, (*p).Next.Shard)
	})
}

// A SealsAsk is how a server that starts finds out whether its disk is old. It goes to its peers and to the councillors.
type SealsAsk struct{ Incarnation chain.Incarnation }

func (*SealsAsk) kind() kind                         { return kindSealsAsk }
func (f *SealsAsk) append(b []byte, _ *coder) []byte { return append(b, f.Incarnation[:]...) }
func (f *SealsAsk) read(r *wire.Reader, _ *coder)    { r.Fill(f.Incarnation[:]) }

// Seals answers the [SealsAsk] of one incarnation with the newest synced seal that is held of each of its server's last few. The asker checks them.
type Seals struct {
	Incarnation chain.Incarnation
	Heads       []chain.Head
}

func (*Seals) kind() kind { return kindSeals }

func (f *Seals) append(b []byte, _ *coder) []byte {
	return wire.AppendList(append(b, f.Incarnation[:]...), f.Heads, (*chain.Head).Append)
}

func (f *Seals) read(r *wire.Reader, _ *coder) {
	r.Fill(f.Incarnation[:])
	f.Heads = wire.ReadList(r, MaxSeals, (*chain.Head).Read)
}

// Amend asks a councillor to order the next amendment. Send it to every councillor, and again until one answers.
// The answer is [Decisions] with the certified amendment of that number, which may be a rival, or a [Refusal].
type Amend struct {
	Signed []byte // as [charter.Amendment.Encode] gives it
}

func (*Amend) kind() kind                         { return kindAmend }
func (f *Amend) size() int                        { return len(f.Signed) }
func (f *Amend) append(b []byte, _ *coder) []byte { return wire.AppendBytes(b, f.Signed) }
func (f *Amend) read(r *wire.Reader, _ *coder)    { f.Signed = r.Bytes(charter.MaxAmendment) }

const maxReason = 1 << 10

// A Refusal says why a councillor will not order an amendment. That one may be behind or a rogue,
// so give up only when too few are left for a quorum.
type Refusal struct {
	Of     wire.Hash // the hash of [Amend.Signed]
	Reason string
}

func (*Refusal) kind() kind { return kindRefusal }

func (f *Refusal) append(b []byte, _ *coder) []byte {
	return wire.AppendBytes(append(b, f.Of[:]...), []byte(f.Reason[:min(len(f.Reason), maxReason)]))
}

func (f *Refusal) read(r *wire.Reader, _ *coder) {
	f.Of, f.Reason = r.Hash(), string(r.Bytes(maxReason))
}
