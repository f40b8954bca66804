// Package trace reads logs and proofs for whoever looks into a record that went
// wrong: a [History] gathers the writes to one key, and [Touched] says which keys
// and clients a proof concerns. It does no I/O, and convicts nobody.
package trace

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// A Write is one committed write to a key.
type Write struct {
	// Revision is its place in the shard's log, and the key's revision if it applied.
	Revision uint64  `json:"revision"`
	Op       string  `json:"op"`                     // put or delete
	Digest   string  `json:"value_sha256,omitempty"` // of a put's value
	Size     uint32  `json:"value_bytes"`
	If       *uint64 `json:"if_revision,omitempty"` // 0 means absent
	Applied  bool    `json:"applied"`
	Outcome  string  `json:"outcome"` // "applied", or why not

	// Client is whom the write names, and Signed whether it bears that client's signature.
	Client string `json:"client"`
	Firm   string `json:"firm"`
	Signed bool   `json:"signed"`
	// AuditedBy names the witnesses that have audited the same chain beyond the write.
	AuditedBy []string `json:"audited_by"`

	position uint64 // by which the server had applied it
}

// A Span is a run of a shard's revisions, both ends included.
type Span struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// A History gathers the writes to one key from the segments of one server's chain,
// which may come in any order.
type History struct {
	Checker *chain.Checker
	Key     []byte
	Limit   int // on the writes kept; the newest stay
	// Shown holds genuine authenticators of the server, by who showed them. Each is
	// compared with the chain. Those of its witnesses say how far they have audited.
	Shown map[charter.ID]chain.Authenticator

	// Seen lists the revisions that were replayed, in order. There is a gap where the
	// server installed a snapshot or lost its log.
	Seen  []Span
	Count int // of the writes to the key among them

	writes  []Write
	audited map[charter.ID]uint64
}

// onlooker is the state on which a History replays one segment.
type onlooker struct {
	trie.State
	history *History
	gate    replica.Gate
}

// Add takes in a segment that has replayed cleanly. It returns a fork if the
// segment contradicts an authenticator that was shown.
func (h *History) Add(replay *evidence.Replay) (*evidence.Fork, error) {
	s := replay.Segment
	for member, a := range h.Shown {
		if fork := replay.Contradicts(&a); fork != nil {
			return fork, nil
		}
		if hash, ok := replay.Hash(a.Position); ok && hash == a.Hash() && member != a.Stream.Server {
			if h.audited == nil {
				h.audited = map[charter.ID]uint64{}
			}
			h.audited[member] = a.Position
		}
	}
	gate, err := replica.NewGate(h.Checker, s.End.Stream.Shard, s.End.Stream.Server)
	if err != nil {
		return nil, err
	}
	state, err := trie.OpenProof(s.ProofNodes)
	if err == nil {
		_, err = s.ReplayOn(h.Checker, onlooker{state, h, gate})
	}
	return nil, err
}

// Decided implements [replica.Onlooker].
func (o onlooker) Decided(position, index uint64, outcome replica.Reply) {
	h, q := o.history, &outcome.Request
	i, kept := slices.BinarySearchFunc(h.writes, index, func(w Write, index uint64) int { return cmp.Compare(w.Revision, index) })
	if kept {
		h.writes[i].position = min(h.writes[i].position, position)
	}
	if !h.see(index) || q.Op == 0 || !bytes.Equal(q.Key, h.Key) {
		return
	}
	w := Write{Revision: index, Op: q.Op.String(), Size: q.Size, position: position}
	w.Client, w.Firm = names(h.Checker.Charter(), q.Client)
	// A write in a segment's first checkpoint has not passed the gate in this replay.
	w.Signed = o.gate.Request(q) == nil
	if q.Op == replica.Put {
		w.Digest = q.Value.String()
	}
	if q.If {
		w.If = new(q.Expected())
	}
	switch {
	case outcome.Status.Succeeded() && outcome.Index != index:
		w.Outcome = fmt.Sprintf("a retry of the write at revision %d", outcome.Index)
	case outcome.Status == replica.OK:
		w.Outcome, w.Applied = "applied", true
	case outcome.Status == replica.Conflict && outcome.Record.Revision == 0:
		w.Outcome = "the key was absent"
	case outcome.Status == replica.Conflict:
		w.Outcome = fmt.Sprintf("the key was at revision %d", outcome.Record.Revision)
	default:
		w.Outcome = outcome.Status.String()
	}
	h.writes = slices.Insert(h.writes, i, w)
	h.writes = h.writes[max(0, len(h.writes)-h.Limit):]
	h.Count++
}

// see adds a revision to those seen, and reports whether it is new.
func (h *History) see(revision uint64) bool {
	i, _ := slices.BinarySearchFunc(h.Seen, revision, func(s Span, revision uint64) int { return cmp.Compare(s.Last+1, revision) })
	switch {
	case i == len(h.Seen) || revision+1 < h.Seen[i].First:
		h.Seen = slices.Insert(h.Seen, i, Span{revision, revision})
	case revision < h.Seen[i].First:
		h.Seen[i].First = revision
	case revision <= h.Seen[i].Last:
		return false
	case i+1 < len(h.Seen) && h.Seen[i+1].First == revision+1:
		h.Seen = slices.Replace(h.Seen, i, i+2, Span{h.Seen[i].First, h.Seen[i+1].Last})
	default:
		h.Seen[i].Last = revision
	}
	return true
}

// Writes returns the writes that were kept, oldest first.
func (h *History) Writes() []Write {
	writes := append([]Write{}, h.writes...)
	for i := range writes {
		w := &writes[i]
		w.AuditedBy = []string{}
		for member, position := range h.audited {
			if position >= w.position {
				w.AuditedBy = append(w.AuditedBy, h.Checker.Charter().Member(member).Name)
			}
		}
		slices.Sort(w.AuditedBy)
	}
	return writes
}

// names returns the names of a member and its firm. A rogue's entry may name nobody.
func names(c *charter.Charter, id charter.ID) (member, firm string) {
	m := c.Member(id)
	if m == nil {
		return fmt.Sprintf("unknown member %d", id), ""
	}
	return m.Name, c.FirmName(m.Firm)
}
