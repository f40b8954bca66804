package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// A Timeline is what the pages of a history show.
type Timeline struct {
	Key      []byte                `json:"key_base64"`
	Shard    charter.Shard         `json:"shard"`
	AsOf     uint64                `json:"as_of,string"` // the shard's revision
	Reader   string                `json:"reader"`       // as the read names it: the reader has not signed that
	ReadAt   time.Time             `json:"read_at"`      // by the shard's clock
	SignedBy [charter.Seats]string `json:"signed_by"`
	Writes   []SignedWrite         `json:"versions"` // oldest first
	// Earlier is the revision of the newest version that the pages lack, or 0 if they begin with the key's first.
	Earlier uint64 `json:"earlier_revision,string"`
	// IsArchived says that nobody has read the key: the history is as of its newest version, and has no Reader.
	IsArchived bool `json:"archived,omitempty"`
}

// A SignedWrite is a version as people read it.
type SignedWrite struct {
	Revision uint64    `json:"revision,string"`
	Op       string    `json:"op"` // put or delete
	Writer   string    `json:"writer"`
	Firm     string    `json:"firm"`
	Time     time.Time `json:"time"`                   // by the writer's clock
	Digest   string    `json:"value_sha256,omitempty"` // of the salt and then the data
	Size     uint32    `json:"value_bytes"`
	If       *uint64   `json:"if_revision,omitempty,string"` // its condition; 0 is absent
	Txn      string    `json:"transaction,omitempty"`        // the id of the one that it is part of
	Added    *int64    `json:"added,omitempty,string"`       // if the put is the sum of an add
}

// Show returns a version as people read it. The charter has its writer.
func Show(c *charter.Charter, v *reference.Version) SignedWrite {
	q, writer := &v.Write, c.Member(v.Write.Client)
	w := SignedWrite{Revision: v.Revision, Op: q.Op.String(), Writer: writer.Name, Firm: c.FirmName(writer.Firm), Time: q.Time.Wall(), Size: q.Size, If: conditionOf(q)}
	if q.Op == reference.Put {
		w.Digest = q.Value.String()
	}
	if v.Part != nil {
		if w.Txn = v.Transaction().String(); v.Part.Action.Op == reference.Add {
			w.Added = &v.Part.Action.By
		}
	}
	return w
}

// String says who did what, and when.
func (w SignedWrite) String() string {
	did := "deleted it"
	if w.Digest != "" {
		did = fmt.Sprintf("put %d bytes with the salted SHA-256 %s", w.Size, w.Digest)
	}
	if w.Added != nil {
		did = fmt.Sprintf("added %d, and so %s", *w.Added, did)
	}
	if w.Txn != "" {
		did += ", in transaction " + w.Txn
	}
	return fmt.Sprintf("%s, %s of firm %s %s%s", w.Time.Format(TimeLayout), w.Writer, w.Firm, did, describeCondition(w.If))
}

// history judges a first page and the files of those that follow it.
func (j judge) history(first *History, later [][]byte) (*Verdict, error) {
	p := first.Receipt
	if p == nil {
		return nil, errors.New("this is a later page of a history: give the pages before it first, in order")
	}
	result, err := p.Open(j.Checker)
	if err != nil {
		return nil, err
	}
	if p.Request.Op != reference.GetHeads || result.Status != reference.OK {
		return nil, errors.New("the history does not begin with the receipt for a read of it")
	}
	t := &Timeline{
		Key: p.Request.Key, Shard: p.Epoch.Shard, AsOf: uint64(result.Clock), Reader: j.name(p.Request.Client), ReadAt: result.Clock.Wall(),
		SignedBy: describeSeats(j.Charter(), &p.Epoch.Seats), Writes: []SignedWrite{},
	}
	return j.pages(&Verdict{Kind: KindHistory, Server: p.Epoch.Leader(), Timeline: t}, result.Heads.OfKey, first, later)
}

// pages completes a verdict with the versions from a link back.
func (j judge) pages(v *Verdict, newest reference.Link, first *History, later [][]byte) (*Verdict, error) {
	t := v.Timeline
	next, err := j.page(v, newest, first)
	if err != nil {
		return nil, err
	}
	for i, file := range later {
		if next, err = j.laterPage(v, next, file); err != nil {
			return nil, fmt.Errorf("page %d: %w", i+2, err)
		}
	}
	slices.Reverse(t.Writes)
	slices.Reverse(v.Values)
	t.Earlier = next.Revision
	v.Text = t.describe()
	return v, nil
}

func (j judge) laterPage(v *Verdict, from reference.Link, file []byte) (reference.Link, error) {
	item, err := Decode(j.Charter().Union(), file)
	if err != nil {
		return from, err
	}
	page, ok := item.(*History)
	if !ok || page.Receipt != nil || len(page.Versions) == 0 {
		return from, errors.New("it is no later page of a history")
	}
	return j.page(v, from, page)
}

// page adds a page's versions to a verdict, and returns the link that follows them.
func (j judge) page(verdict *Verdict, from reference.Link, h *History) (reference.Link, error) {
	if len(h.Versions) == 0 && from.Revision != 0 {
		return from, fmt.Errorf("the key's newest version, of revision %d, has been removed", from.Revision)
	}
	next, err := CheckVersions(j.Checker, from, h.Versions)
	if err != nil {
		return next, err
	}
	t := verdict.Timeline
	for _, v := range h.Versions {
		if !bytes.Equal(v.Write.Key, t.Key) {
			return next, fmt.Errorf("the version at revision %d is of another key", v.Revision)
		}
		t.Writes = append(t.Writes, Show(j.Charter(), v))
		if v.Write.Op == reference.Put {
			verdict.Values = append(verdict.Values, StoredValue{Revision: v.Revision, Digest: v.Write.Value, Salt: h.Salts[v.Revision]})
		}
	}
	return next, nil
}

func (t *Timeline) describe() string {
	var b strings.Builder
	fmt.Fprintf(&b, "A genuine history of key %q, which proves no server guilty.\n", t.Key)
	fmt.Fprintf(&b, "Servers %s, %s and %s signed for it, as of revision %d of shard %d.\n", t.SignedBy[0], t.SignedBy[1], t.SignedBy[2], t.AsOf, t.Shard)
	if t.IsArchived {
		b.WriteString("It is from an archive, and does not show whether the key was written after that revision.\n")
	} else {
		fmt.Fprintf(&b, "The shard's clock stood at %s. The read names %s, who has not signed it.\n", t.ReadAt.Format(TimeLayout), t.Reader)
	}
	if len(t.Writes) == 0 {
		return b.String() + "COMPLETE: the key had never been written."
	}
	b.WriteString("Each time below is by its signer's own clock.\n")
	for _, w := range t.Writes {
		fmt.Fprintf(&b, "  revision %d: %s\n", w.Revision, w)
	}
	if t.Earlier == 0 {
		return b.String() + "COMPLETE: these are all the versions that the key had had."
	}
	fmt.Fprintf(&b, "INCOMPLETE: these are all the versions from revision %d on, but there were earlier ones, the last at revision %d.\n", t.Writes[0].Revision, t.Earlier)
	return b.String() + "They are on a later page, or have expired, or have been left out."
}
