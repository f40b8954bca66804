package evidence

import (
	"bytes"
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// NewDirectReceipt returns the receipt that three answers make of a get, if they make one. Its result follows from the rest.
//
//	direct receipt = certified epoch, three of (view authenticator), record, the request's body, salt[16]
func NewDirectReceipt(e *epoch.Certified, answers *epoch.Vouches, q *reference.Request, record *reference.Record, salt Salt) *Receipt {
	p := &Receipt{Direct: true, Epoch: e, Vouches: answers, Request: *q, Salt: salt}
	p.Result, _ = p.directResult(record) // Check gives the error
	return p
}

func (p *Receipt) directResult(record *reference.Record) (encoded []byte, err error) {
	result := reference.Result{Request: p.Request.Digest(), Status: reference.OK, Era: p.Epoch.Era, Record: *record}
	result.Clock, err = p.Vouches.Answered(result.Request, record)
	return result.Append(nil), err
}

func (p *Receipt) record() *reference.Record {
	var result reference.Result
	result.Read(wire.NewReader(p.Result))
	return &result.Record
}

func (p *Receipt) checkDirect(c *charter.Checker) error {
	result, err := p.directResult(p.record())
	switch {
	case err != nil:
		return err
	case p.Request.Op != reference.Get || !bytes.Equal(result, p.Result):
		return errors.New("the result is not what the answers say of a get")
	case !p.Vouches.Of(&p.Epoch.Epoch):
		return errors.New("the answers are not those of the epoch's members")
	}
	return errors.Join(p.Epoch.Check(c), p.Vouches[0].Check(c), p.Vouches[1].Check(c), p.Vouches[2].Check(c))
}

func (p *Receipt) appendDirect(b []byte) []byte {
	b = p.Epoch.Append(b)
	for i := range p.Vouches {
		b = p.Vouches[i].By.Append(p.Vouches[i].AppendView(b), nil)
	}
	return append(p.Request.AppendBody(p.record().Append(b)), p.Salt[:]...)
}

func (p *Receipt) readDirect(r *wire.Reader) {
	var full []*epoch.Answer
	for i := range p.Vouches {
		v := &p.Vouches[i]
		if v.Shard, v.Epoch, v.Answer = p.Epoch.Shard, p.Epoch.Number, new(epoch.Answer); v.ReadView(r) {
			full = append(full, v.Answer)
		}
		v.By.Read(r, nil)
	}
	var record reference.Record
	record.Read(r)
	p.Request.ReadBody(r)
	if r.Fill(p.Salt[:]); r.Err() != nil {
		return
	}
	for i := range p.Vouches {
		p.Vouches[i].Answer.Request = p.Request.Digest()
	}
	for _, a := range full {
		a.Record = epoch.RecordHash(&record)
	}
	p.Result, _ = p.directResult(&record) // Check gives the error
}

// Asking returns the entry of a read that a vouch answers with a record, or else nil.
func Asking(v *epoch.Vouch, read *reference.Request) *reference.Entry {
	if !IsAnswerTo(v, read) {
		return nil
	}
	return &reference.Entry{Shard: v.Shard, Index: v.Point.Index + 1, Prev: v.Point.Hash, Requests: []reference.Request{*read}}
}

// IsAnswerTo reports whether a vouch answers a get, which may be nil, with a record.
func IsAnswerTo(v *epoch.Vouch, read *reference.Request) bool {
	return read != nil && read.Op == reference.Get && v.Answer.HasRecord() && v.Answer.Request == read.Digest()
}

// end returns the point at which a segment must end to bear on a vouch.
func (s *Segment) end(v *epoch.Vouch) (reference.Point, error) {
	switch {
	case v.Answer == nil:
		return v.Point, nil
	case len(s.Last.Requests) == 0 || !IsAnswerTo(v, &s.Last.Requests[0]):
		return v.Point, errors.New("the entries do not end with the read that was answered")
	}
	return Asking(v, &s.Last.Requests[0]).Point(), nil
}

// bearsOut reports whether the result of a get is one that allows an answer.
func bearsOut(result *reference.Result, a *epoch.Answer) bool {
	return result.Status == reference.OK && result.Ahead == 0 && epoch.RecordHash(&result.Record) == a.Record
}

// ReadGet decodes a request that must be a get.
func ReadGet(q *reference.Request, r *wire.Reader) {
	if q.Read(r); q.Op != reference.Get {
		r.Fail("a direct read that is no get")
	}
}
