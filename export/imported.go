package export

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A signature counts in one union only, so a key's versions cannot become versions of another. An import
// keeps them there in a record of their own, whose value is a file that the old union's charter checks:
//
//	file    = "ledgerwatch imported history 1\n" list of past
//	past    = union[32] name, list of (version writer firm), newest first

// ReservedPrefix begins the keys that imports write for themselves.
const ReservedPrefix = ".imported/"

// HistoryPrefix and the hash of a key name the record that holds its versions from other unions.
const HistoryPrefix = ReservedPrefix + "history/"

// ImportedMagic is how the value of such a record begins.
const ImportedMagic = "ledgerwatch imported history 1\n"

const (
	maxPasts = 64
	maxName  = 256
)

// IsReserved reports whether a key begins with ReservedPrefix.
func IsReserved(key []byte) bool { return bytes.HasPrefix(key, []byte(ReservedPrefix)) }

// HistoryKey returns the key of the record that holds another key's imported history.
func HistoryKey(key []byte) []byte { return []byte(HistoryPrefix + wire.Sum(key).String()) }

// Imported is a key's versions in the unions that it came from, in the order of their writers' clocks.
type Imported []Past

// A Past is a key's versions in one union. The names are the importer's word, for a reader without that union's charter.
type Past struct {
	Union    wire.Hash
	Name     string
	Versions []PastVersion // newest first
}

// A PastVersion is a version with its writer's name.
type PastVersion struct {
	*replica.Version
	Writer, Firm string
}

// PastOf returns some of a key's versions in a union whose charter has their writers.
func PastOf(c *charter.Charter, versions ...*replica.Version) Past {
	p := Past{Union: c.Union(), Name: c.Name()}
	for _, v := range versions {
		writer := c.Member(v.Write.Client)
		p.Versions = append(p.Versions, PastVersion{v, writer.Name, c.FirmName(writer.Firm)})
	}
	return p
}

// Merge returns the history with more versions, given in any order. It keeps the newest that fit in a value, and
// reports whether that is all.
func (h Imported) Merge(more ...Past) (merged Imported, whole bool) {
	for _, p := range slices.Concat(more, h) {
		i := slices.IndexFunc(merged, func(q Past) bool { return q.Union == p.Union })
		if i < 0 && len(p.Versions) > 0 {
			merged = append(merged, Past{p.Union, p.Name, slices.Clone(p.Versions)})
		} else if i >= 0 {
			merged[i].Versions = append(merged[i].Versions, p.Versions...)
		}
	}
	for i, p := range merged {
		slices.SortStableFunc(p.Versions, func(a, b PastVersion) int { return cmp.Compare(b.Revision, a.Revision) })
		merged[i].Versions = slices.CompactFunc(p.Versions, func(a, b PastVersion) bool { return a.Revision == b.Revision })
	}
	slices.SortFunc(merged, func(a, b Past) int {
		return cmp.Or(cmp.Compare(a.Versions[0].Write.Time, b.Versions[0].Write.Time), bytes.Compare(a.Union[:], b.Union[:]))
	})
	whole = len(merged) <= maxPasts
	merged = merged[max(0, len(merged)-maxPasts):]
	room := replica.MaxValue - maxPasts*2*maxName
	var scratch []byte
	for i := len(merged) - 1; i >= 0; i-- {
		for k := range merged[i].Versions {
			if scratch = merged[i].Versions[k].append(scratch[:0]); len(scratch) > room {
				merged[i].Versions = merged[i].Versions[:k]
				return merged[i:], false
			}
			room -= len(scratch)
		}
	}
	return merged, whole
}

func (v *PastVersion) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(v.Version.Append(b), []byte(v.Writer)), []byte(v.Firm))
}

// File returns the history's encoding.
func (h Imported) File() []byte {
	return wire.AppendList([]byte(ImportedMagic), h, func(p *Past, b []byte) []byte {
		return wire.AppendList(wire.AppendBytes(append(b, p.Union[:]...), []byte(p.Name)), p.Versions, (*PastVersion).append)
	})
}

// ParseImported decodes a history. It checks no signature.
func ParseImported(file []byte) (Imported, error) {
	body, ok := bytes.CutPrefix(file, []byte(ImportedMagic))
	if !ok {
		return nil, errors.New("this is not an imported history")
	}
	r := wire.NewReader(body)
	h := wire.ReadList(r, maxPasts, func(p *Past, r *wire.Reader) {
		p.Union, p.Name = r.Hash(), readName(r)
		p.Versions = wire.ReadList(r, replica.MaxValue/64, func(v *PastVersion, r *wire.Reader) {
			v.Version = new(replica.Version)
			v.Read(r)
			v.Writer, v.Firm = readName(r), readName(r)
		})
	})
	if r.Done() != nil {
		return nil, fmt.Errorf("the imported history is damaged: %w", r.Err())
	}
	return h, nil
}

// readName refuses a name that could move the cursor over what a reader is shown.
func readName(r *wire.Reader) string {
	name := string(r.Bytes(maxName))
	if !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		r.Fail("a name that is not printable")
	}
	return name
}

// Check returns the part of the history that is of a charter's union, if its versions are of one key, follow one another,
// and are signed by the writers that it names. No server has signed that they are the newest.
func (h Imported) Check(c *charter.Charter) (*Past, error) {
	i := slices.IndexFunc(h, func(p Past) bool { return p.Union == c.Union() })
	if i < 0 || len(h[i].Versions) == 0 {
		return nil, errors.New("it has no versions from this charter's union: give the charter of the union that was exported")
	}
	p, checker := &h[i], chain.NewChecker(c)
	next := p.Versions[0].Link()
	for _, v := range p.Versions {
		var err error
		if next, err = evidence.CheckVersions(checker, next, replica.AlongKey, []*replica.Version{v.Version}); err != nil {
			return nil, err
		}
		if v != PastOf(c, v.Version).Versions[0] || p.Name != c.Name() || !bytes.Equal(v.Write.Key, p.Versions[0].Write.Key) {
			return nil, fmt.Errorf("the version at revision %d has a false name, or is of another key", v.Revision)
		}
	}
	return p, nil
}

// Writes returns the versions as people read them, oldest first.
func (p *Past) Writes() (writes []evidence.SignedWrite) {
	for _, v := range slices.Backward(p.Versions) {
		writes = append(writes, evidence.ShowAs(v.Writer, v.Firm, v.Version))
	}
	return writes
}

// String lists the versions, oldest first.
func (p *Past) String() string {
	var b bytes.Buffer
	if n := len(p.Versions); n > 0 && p.Versions[n-1].OfKey.Revision != 0 {
		fmt.Fprintf(&b, "  (there were earlier versions, the last at revision %d)\n", p.Versions[n-1].OfKey.Revision)
	}
	for _, w := range p.Writes() {
		fmt.Fprintf(&b, "  revision %d: %s\n", w.Revision, w)
	}
	return b.String()
}
