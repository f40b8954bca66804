package replica

import (
	"fmt"

	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Status says how a request ended.
type Status byte

// The first two say something about the key, and count only with a follower's signature
// too. The others are refusals, and none of them shows that a write will never apply.
const (
	OK        Status = 1 + iota
	Conflict         // the write's condition did not hold
	NotLeader        // ask another replica
	Busy             // ask again shortly
	Waiting          // this replica still lacks a join grant
	Unknown          // the write is in the log and may yet apply; ask again
	Expired          // the write's session has moved on; this copy did not apply
	Denied           // the charter's access rules forbid it; this copy did not apply
)

// Succeeded reports whether the reply says something about the key.
func (s Status) Succeeded() bool { return s == OK || s == Conflict }

// A Reply is the output that answers one request.
type Reply struct {
	Request Request // without its signature
	Status  Status
	// Record is, for a Get, the key's record. For a write only its Revision is
	// set: the key's revision just before, or for a write that a waiver has expired, [FirstSeq]. Key and History are always zero.
	Record trie.Record
	// Heads takes the place of Record if the request asked for it, and succeeded.
	Heads *Heads
	// Index is the Raft index as of which a Get was answered or at which a write
	// was decided, which is the revision that it wrote. For Expired it is the
	// client's highest session, and for NotLeader the leader's seat plus one, or 0.
	Index uint64
	// Later and Print name the log that a successful reply rests on: see [Reply.Point].
	// Later is 0, unless the request is a later copy of a write that was decided at Index.
	Later uint64
	Print Print
	// Waiver is the last that the leader knew of when it worked out a successful reply, or 0. Only a later one excuses the loss of its point.
	Waiver uint32
}

// afterWaiver is set in the status byte of a reply whose Waiver is not 0.
const afterWaiver = 0x80

// Point returns the point of the Raft log that was committed when a successful reply was given.
func (p *Reply) Point() ShortPoint { return ShortPoint{p.Index + p.Later, p.Print} }

// Append appends the reply's entry.
func (p *Reply) Append(b []byte) []byte {
	b = p.Request.AppendBody(append(b, byte(KindReply)))
	if p.Waiver == 0 {
		b = append(b, byte(p.Status))
	} else {
		b = wire.AppendUint(append(b, byte(p.Status)|afterWaiver), p.Waiver)
	}
	if b = wire.AppendUint(b, p.Index); p.Status.Succeeded() {
		b = append(wire.AppendUint(b, p.Later), p.Print[:]...)
	}
	if p.Heads != nil {
		return p.Heads.append(b)
	}
	b = wire.AppendUint(b, p.Record.Revision)
	if p.Found() {
		b = append(b, p.Record.Value[:]...)
		b = wire.AppendUint(b, p.Record.Created)
		b = wire.AppendUint(b, p.Record.Version)
		b = wire.AppendUint(b, p.Record.Writer)
	}
	return b
}

// Found reports whether a value belongs beside the reply.
func (p *Reply) Found() bool { return p.Request.IsPlainGet() && p.Record.Revision != 0 }

// Changed reports whether the request changed its key, and so left a version.
func (p *Reply) Changed() bool {
	return p.Status == OK && (p.Request.Op == Put || p.Request.Op == Delete && p.Record.Revision != 0)
}

func (p *Reply) read(r *wire.Reader) {
	if Kind(r.Byte()) != KindReply {
		r.Fail("not a reply")
	}
	p.Request.readBody(r)
	status := r.Byte()
	if p.Status = Status(status &^ afterWaiver); p.Status < OK || p.Status > Denied {
		r.Fail("an unknown status")
	}
	if status&afterWaiver != 0 {
		if p.Waiver = r.Uint32(); p.Waiver == 0 || !p.Status.Succeeded() {
			r.Fail("a waiver that is 0, or in a refusal")
		}
	}
	if p.Index = r.Uint(); p.Status.Succeeded() {
		p.Later = r.Uint()
		r.Fill(p.Print[:])
	}
	if p.Request.Heads && p.Status == OK {
		p.Heads = new(Heads)
		p.Heads.read(r)
		return
	}
	p.Record.Revision = r.Uint()
	if p.Found() {
		p.Record.Value = r.Hash()
		p.Record.Created = r.Uint()
		p.Record.Version = r.Uint()
		p.Record.Writer = r.Uint32()
	}
}

// ParseReply decodes a reply's entry.
func ParseReply(entry []byte) (*Reply, error) {
	p, r := new(Reply), wire.NewReader(entry)
	if p.read(r); r.Done() != nil {
		return nil, fmt.Errorf("reply: %w", r.Err())
	}
	return p, nil
}
