package frame

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Answers are a server's to one client's direct reads, under one seal. It declines the others with [Busy].
//
// Decoding checks that the seal names the sender, and that each record and value is the one that its answer names. TLS has shown who
// spoke, so the signature matters only if it is to be shown to another. Call [Answers.Check] before that.
type Answers struct {
	Parcel *sealing.Parcel
	Shown  []*Shown // one for each statement, which is nil unless the server leads that shard
	Credit bool     // as in [Replies]

	Said []epoch.Vouch // set by decoding

	isChecked bool
}

// Shown is what the leader adds to its answer.
type Shown struct {
	Record reference.Record
	Value  reference.Value
}

// Signed returns answer i with its authenticator. Once the frame has been checked, any goroutine may call it.
func (f *Answers) Signed(i int) epoch.SignedVouch {
	return epoch.SignedVouch{Vouch: f.Said[i], By: f.Parcel.Authenticator(i)}
}

// Check returns an error unless the seal is genuine. Once it has returned nil it costs nothing.
func (f *Answers) Check(c *charter.Checker) (err error) {
	if !f.isChecked {
		err = f.Parcel.Check(c)
		f.isChecked = err == nil
	}
	return err
}

func (*Answers) kind() kind { return kindAnswers }

func (f *Answers) size() int {
	n := 512 + 192*len(f.Shown)
	for _, s := range f.Shown {
		if s != nil {
			n += 128 + len(s.Value)
		}
	}
	return n
}

func (f *Answers) append(b []byte, c *coder) []byte {
	b = wire.AppendBool(b, f.Credit)
	start := len(b)
	b = f.Parcel.Append(b)
	c.tally.Commitment += uint64(len(b) - start)
	for _, s := range f.Shown {
		b = wire.AppendOptional(b, s, (*Shown).append)
	}
	return b
}

func (f *Answers) read(r *wire.Reader, c *coder) {
	f.Credit, f.Parcel = r.Bool(), new(sealing.Parcel)
	if f.Parcel.Read(r); len(f.Parcel.Statements) > MaxCalls || f.Parcel.Seal.Server != c.from {
		r.Fail("too many answers, or another server's seal")
	}
	if r.Err() != nil {
		return
	}
	n := len(f.Parcel.Statements)
	f.Shown, f.Said = make([]*Shown, n), make([]epoch.Vouch, n)
	answers := make([]epoch.Answer, n)
	for i, b := range f.Parcel.Statements {
		f.Shown[i] = wire.ReadOptional(r, (*Shown).read)
		said := wire.NewReader(b)
		f.Said[i].ReadAnswer(said, &answers[i])
		c.checkShard(r, f.Said[i].Shard)
		c.must(r, func() error { return errors.Join(said.Done(), f.Shown[i].check(&answers[i])) })
	}
}

func (s *Shown) append(b []byte) []byte { return wire.AppendBytes(s.Record.Append(b), s.Value) }

func (s *Shown) read(r *wire.Reader) {
	s.Record.Read(r)
	s.Value = r.Bytes(maxValue)
}

func (s *Shown) check(a *epoch.Answer) error {
	if s != nil && (epoch.RecordHash(&s.Record) != a.Record || (s.Record.Exists() || len(s.Value) > 0) && !s.Record.Holds(s.Value)) {
		return errors.New("a record or a value that does not match its answer")
	}
	return nil
}
