package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// MaxPage bounds the versions in one file, which so stays under 8 MiB.
const MaxPage = 4096

// A History is one page of a key's versions, newest first. The first page has the receipt of a read
// of heads, by which two firms sign for the newest version. Each version names the one before by its
// hash, so they sign for all the others too, on this page and on those that follow it.
type History struct {
	Receipt  *Receipt // nil on a later page
	Versions []*replica.Version
}

// Kind returns KindHistory.
func (*History) Kind() Kind { return KindHistory }

// Append appends the page's encoding.
func (h *History) Append(b []byte) []byte {
	return wire.AppendList(appendOptional(b, h.Receipt, (*Receipt).Append), h.Versions, func(v **replica.Version, b []byte) []byte { return (*v).Append(b) })
}

// Read decodes the page.
func (h *History) Read(r *wire.Reader) {
	h.Receipt = readOptional(r, (*Receipt).Read)
	h.Versions = wire.ReadList(r, MaxPage, func(v **replica.Version, r *wire.Reader) {
		*v = new(replica.Version)
		(*v).Read(r)
	})
}

// Next returns the link with which the next page would begin. It is zero if this one ends in the key's first version.
func (h *History) Next() replica.Link {
	if len(h.Versions) == 0 {
		return replica.Link{}
	}
	return h.Versions[len(h.Versions)-1].OfKey
}

// CheckVersions checks that versions follow a chain back from a link, and that each is signed by its
// writer. It returns the link that follows them.
func CheckVersions(c *chain.Checker, from replica.Link, along replica.Along, versions []*replica.Version) (next replica.Link, err error) {
	for _, v := range versions {
		switch writer := c.Charter().Member(v.Write.Client); {
		case from.Revision != v.Revision && from.Revision == 0:
			return from, fmt.Errorf("a version at revision %d stands before the first that there was", v.Revision)
		case from.Revision != v.Revision:
			return from, fmt.Errorf("a version has been removed, added or moved: that of revision %d stands where that of %d must", v.Revision, from.Revision)
		case from != v.Link():
			return from, fmt.Errorf("the version at revision %d has been changed", v.Revision)
		case writer == nil:
			return from, fmt.Errorf("the writer of revision %d is not in this charter, so a newer copy is needed", v.Revision)
		case writer.Server || !v.Write.Signed(c):
			return from, fmt.Errorf("the version at revision %d is not signed by its writer", v.Revision)
		}
		from = v.Before(along)
	}
	return from, nil
}

// A Timeline is what the pages of a history show.
type Timeline struct {
	Key      []byte        `json:"key_base64"`
	Shard    charter.Shard `json:"shard"`
	AsOf     uint64        `json:"as_of"`  // the shard's revision
	Reader   string        `json:"reader"` // as the read names it: nobody has signed that, or ReadAt
	ReadAt   time.Time     `json:"read_at"`
	SignedBy [2]string     `json:"signed_by"`
	Writes   []SignedWrite `json:"versions"` // oldest first
	// Earlier is the revision of the newest version that the pages lack, or 0 if they begin with the key's first.
	Earlier uint64 `json:"earlier_revision"`
}

// A SignedWrite is a version as people read it.
type SignedWrite struct {
	Revision uint64    `json:"revision"`
	Op       string    `json:"op"` // put or delete
	Writer   string    `json:"writer"`
	Firm     string    `json:"firm"`
	Time     time.Time `json:"time"` // by the writer's clock
	Digest   string    `json:"value_sha256,omitempty"`
	Size     uint32    `json:"value_bytes"`
	If       *uint64   `json:"if_revision,omitempty"` // its condition; 0 is absent
}

// Show returns a version as people read it. The charter has its writer.
func Show(c *charter.Charter, v *replica.Version) SignedWrite {
	writer := c.Member(v.Write.Client)
	return ShowAs(writer.Name, c.FirmName(writer.Firm), v)
}

// ShowAs is Show for a writer whose names are known otherwise.
func ShowAs(writer, firm string, v *replica.Version) SignedWrite {
	q := &v.Write
	w := SignedWrite{Revision: v.Revision, Op: q.Op.String(), Writer: writer, Firm: firm, Time: timeOf(q), Size: q.Size}
	if q.Op == replica.Put {
		w.Digest = q.Value.String()
	}
	if q.If {
		w.If = new(q.Expected())
	}
	return w
}

func timeOf(q *replica.Request) time.Time { return time.UnixMilli(int64(q.Time)).UTC() }

// TimeLayout is how the times of writes are printed. They are in UTC.
const TimeLayout = "2006-01-02T15:04:05.000Z"

// String says who did what, and when.
func (w SignedWrite) String() string {
	text := fmt.Sprintf("%s, %s of firm %s ", w.Time.Format(TimeLayout), w.Writer, w.Firm)
	if w.Digest == "" {
		text += "deleted it"
	} else {
		text += fmt.Sprintf("put %d bytes with SHA-256 %s", w.Size, w.Digest)
	}
	if w.If != nil && *w.If == 0 {
		text += ", if absent"
	} else if w.If != nil {
		text += fmt.Sprint(", if at revision ", *w.If)
	}
	return text
}

// Holding returns the revisions that wrote a value.
func (t *Timeline) Holding(value []byte) (revisions []uint64) {
	digest := wire.Sum(value).String()
	for _, w := range t.Writes {
		if w.Digest == digest {
			revisions = append(revisions, w.Revision)
		}
	}
	return revisions
}

// history judges a first page and the files of those that follow it.
func (j judge) history(first *History, later [][]byte) (*Verdict, error) {
	if first.Receipt == nil {
		return nil, errors.New("this is a later page of a history: give the pages before it first, in order")
	}
	reply, err := first.Receipt.Check(j.Checker)
	if err != nil {
		return nil, err
	}
	c, stream, q := j.Charter(), first.Receipt.Authenticator.Stream, &reply.Request
	if first.Receipt.Ack == nil || reply.Heads == nil || c.Member(q.Client) == nil {
		return nil, errors.New("the history does not begin with two firms' receipt for a read of it")
	}
	t := &Timeline{
		Key: q.Key, Shard: stream.Shard, AsOf: reply.Index, Reader: j.name(q.Client), ReadAt: timeOf(q), Writes: []SignedWrite{},
		SignedBy: [2]string{j.name(stream.Server), j.name(first.Receipt.Ack.Authenticator.Stream.Server)},
	}
	next, err := j.page(t, reply.Heads.OfKey, first)
	for i := 0; err == nil && i < len(later); i++ {
		var item Item
		if item, _, err = Open(c, later[i]); err == nil {
			if page, ok := item.(*History); ok && page.Receipt == nil && len(page.Versions) > 0 {
				next, err = j.page(t, next, page)
			} else {
				err = errors.New("it is no later page of a history")
			}
		}
		if err != nil {
			err = fmt.Errorf("page %d: %w", i+2, err)
		}
	}
	if err != nil {
		return nil, err
	}
	slices.Reverse(t.Writes)
	t.Earlier = next.Revision
	return &Verdict{Kind: KindHistory, Server: stream.Server, Timeline: t, Text: t.describe()}, nil
}

// page adds a page's versions to a timeline, and returns the link that follows them.
func (j judge) page(t *Timeline, from replica.Link, h *History) (replica.Link, error) {
	if len(h.Versions) == 0 && from.Revision != 0 {
		return from, fmt.Errorf("the key's newest version, of revision %d, has been removed", from.Revision)
	}
	next, err := CheckVersions(j.Checker, from, replica.AlongKey, h.Versions)
	if err != nil {
		return next, err
	}
	for _, v := range h.Versions {
		if !bytes.Equal(v.Write.Key, t.Key) {
			return next, fmt.Errorf("the version at revision %d is of another key", v.Revision)
		}
		t.Writes = append(t.Writes, Show(j.Charter(), v))
	}
	return next, nil
}

func (t *Timeline) describe() string {
	var b strings.Builder
	fmt.Fprintf(&b, "A genuine history of key %q, which proves no server guilty.\n", t.Key)
	fmt.Fprintf(&b, "Servers %s and %s signed for it, as of revision %d of shard %d.\n", t.SignedBy[0], t.SignedBy[1], t.AsOf, t.Shard)
	fmt.Fprintf(&b, "The read names %s and %s, but nobody has signed that it was theirs, or then.\nEach time below is by its signer's own clock.\n", t.Reader, t.ReadAt.Format(TimeLayout))
	if len(t.Writes) == 0 {
		return b.String() + "COMPLETE: the key had never been written."
	}
	for _, w := range t.Writes {
		fmt.Fprintf(&b, "  revision %d: %s\n", w.Revision, w)
	}
	if t.Earlier == 0 {
		return b.String() + "COMPLETE: these are all the versions that the key had had."
	}
	fmt.Fprintf(&b, "INCOMPLETE: these are all the versions from revision %d on, but there were earlier ones, the last at revision %d.\n", t.Writes[0].Revision, t.Earlier)
	return b.String() + "They are on a later page, or have expired, or have been left out."
}
