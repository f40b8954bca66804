package export

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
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
//	file    = "ledgerwatch imported history 2\n" list of past
//	past    = union[32] name, list of (version writer firm proof), newest first, voucher

// ReservedPrefix begins the keys that imports write for themselves.
const ReservedPrefix = ".imported/"

// HistoryPrefix and the hash of a key name the record that holds its versions from other unions.
const HistoryPrefix = ReservedPrefix + "history/"

// ImportedTitle is how the value of such a record begins in any format, and ImportedMagic how it does in this one.
const (
	ImportedTitle = "ledgerwatch imported history "
	ImportedMagic = ImportedTitle + "2\n"
)

const (
	maxPasts   = 64
	maxName    = 256
	maxVoucher = 8 << 10
)

// IsReserved reports whether a key begins with ReservedPrefix.
func IsReserved(key []byte) bool { return bytes.HasPrefix(key, []byte(ReservedPrefix)) }

// HistoryKey returns the key of the record that holds another key's imported history.
func HistoryKey(key []byte) []byte { return []byte(HistoryPrefix + wire.Sum(key).String()) }

// Imported is a key's versions in the unions that it came from: that of the last import last, and the others in the order of their writers' clocks.
type Imported []Past

// A Past is a key's versions in one union. The names are the importer's word, for a reader without that union's charter.
type Past struct {
	Union    wire.Hash
	Name     string
	Versions []PastVersion // newest first
	// Voucher is empty but in the last. There it is the receipt of a write that its importer made to the key itself, in
	// the union that it imported to. That write conflicted, and its value was the history's [Imported.Claim].
	Voucher []byte
}

// A PastVersion is a version with its writer's name.
type PastVersion struct {
	*replica.Version
	Writer, Firm string
	// Proof is empty if the version before this one in the list names it. See [NewProof].
	Proof []byte
}

// PastOf returns some of a key's versions in a union whose charter has their writers.
func PastOf(c *charter.Charter, versions ...*replica.Version) Past {
	p := Past{Union: c.Union(), Name: c.Name()}
	for _, v := range versions {
		writer := c.Member(v.Write.Client)
		p.Versions = append(p.Versions, PastVersion{Version: v, Writer: writer.Name, Firm: c.FirmName(writer.Firm)})
	}
	return p
}

// Merge returns the history with more versions, given in any order, by an import from the union source. It keeps the newest that fit
// in a value, and reports whether that is all. Those of source count as newest whatever the clocks say, since only they have been checked.
func (h Imported) Merge(source wire.Hash, more ...Past) (merged Imported, whole bool) {
	for _, p := range slices.Concat(more, h) {
		i := slices.IndexFunc(merged, func(q Past) bool { return q.Union == p.Union })
		if i < 0 && len(p.Versions) > 0 {
			merged = append(merged, Past{Union: p.Union, Name: p.Name, Versions: slices.Clone(p.Versions)})
		} else if i >= 0 {
			merged[i].Versions = append(merged[i].Versions, p.Versions...)
		}
	}
	for i, p := range merged {
		merged[i].Versions = newestFirst(p.Union, p.Versions)
	}
	time := func(p Past) uint64 {
		if p.Union == source {
			return math.MaxUint64
		}
		return p.Versions[0].Write.Time
	}
	slices.SortFunc(merged, func(a, b Past) int {
		return cmp.Or(cmp.Compare(time(a), time(b)), bytes.Compare(a.Union[:], b.Union[:]))
	})
	return merged.newestThatFit()
}

// newestFirst sorts versions, and keeps the first at each revision. It keeps a proof only where the chain needs
// one, and there the last that is given, so that another export of the same versions changes no record, unless a waiver has come between.
func newestFirst(union wire.Hash, versions []PastVersion) (kept []PastVersion) {
	slices.SortStableFunc(versions, func(a, b PastVersion) int { return cmp.Compare(b.Revision, a.Revision) })
	for _, v := range versions {
		if last := len(kept) - 1; last < 0 || kept[last].Revision != v.Revision {
			kept = append(kept, v)
		} else if len(v.Proof) > 0 && kept[last].Link() == v.Link() && !provenEarlier(union, v, kept[last]) {
			kept[last].Proof = v.Proof
		}
	}
	for i := 1; i < len(kept); i++ {
		if kept[i-1].OfKey.Revision == kept[i].Revision {
			kept[i].Proof = nil
		}
	}
	return kept
}

// Of returns the versions from one union, newest first.
func (h Imported) Of(union wire.Hash) []PastVersion {
	if i := slices.IndexFunc(h, func(p Past) bool { return p.Union == union }); i >= 0 {
		return h[i].Versions
	}
	return nil
}

// Behind returns the history with only those versions of the union source that some true ones lead back to, less their proofs, and reports whether that is all.
func (h Imported) Behind(source wire.Hash, known []Past) (kept Imported, all bool) {
	linked := map[replica.Link]bool{}
	for _, p := range known {
		for _, v := range (Imported{p}).Of(source) {
			linked[v.Link()], linked[v.OfKey] = true, true
		}
	}
	kept, all = slices.Clone(h), true
	for i, p := range h {
		if p.Union != source {
			continue
		}
		kept[i].Versions = nil
		for _, v := range p.Versions {
			if linked[v.Link()] {
				v.Proof = nil
				kept[i].Versions, linked[v.OfKey] = append(kept[i].Versions, v), true
			}
		}
		all = all && len(kept[i].Versions) == len(p.Versions)
	}
	return kept, all
}

// newestThatFit cuts where the longest version might not fit. If the cut went by the size of the version that stands
// there, a later merge could put a shorter and older one in its place, and leave a gap.
func (h Imported) newestThatFit() (kept Imported, whole bool) {
	const longest = replica.MaxVersion + 2*(2+maxName) + 3
	kept, room := h[max(0, len(h)-maxPasts):], replica.MaxValue-maxPasts*2*maxName // a voucher fits in what the names leave of that
	var scratch []byte
	for i := len(kept) - 1; i >= 0; i-- {
		for k := range kept[i].Versions {
			full := room < longest+len(kept[i].Versions[k].Proof)
			if full && k == 0 {
				return kept[i+1:], false
			} else if full {
				kept[i].Versions = kept[i].Versions[:k]
				return kept[i:], false
			}
			scratch = kept[i].Versions[k].append(scratch[:0])
			room -= len(scratch)
		}
	}
	return kept, len(kept) == len(h)
}

// Key returns the key that the history is of. It reports false if there is none, or more than one.
func (h Imported) Key() (key []byte, one bool) {
	for _, p := range h {
		for _, v := range p.Versions {
			if key != nil && !bytes.Equal(v.Write.Key, key) {
				return nil, false
			}
			key = v.Write.Key
		}
	}
	return key, key != nil
}

// NoRevision is the condition of a voucher's write, which no key can meet.
const NoRevision = 1 << 62

// Claim returns a short text that stands for the history, less its voucher.
func (h Imported) Claim() []byte {
	bare := slices.Clone(h)
	for i := range bare {
		bare[i].Voucher = nil
	}
	return []byte(ImportedMagic + wire.Sum(bare.File()).String())
}

// WrittenByRight reports whether the history is of the key that a record's name stands for, and that record's writer has the right to write
// that key, or had it when it made this history. Access rules go by prefixes and the name is a hash, so they cannot see to this themselves.
func (h Imported) WrittenByRight(c *charter.Charter, writer string, name []byte) bool {
	key, one := h.Key()
	if !one || !bytes.Equal(HistoryKey(key), name) || c.Named(writer) == nil {
		return false
	}
	return c.May(c.Named(writer).ID, true, key) || h.vouchedFor(c, writer, key)
}

// vouchedFor reports whether two firms have signed that a writer's conditional put of the history's claim to its key
// conflicted. It would have been denied if the writer had no right to the key. An importer gives its rights up afterwards.
func (h Imported) vouchedFor(c *charter.Charter, writer string, key []byte) bool {
	item, _ := evidence.Decode(c.Union(), h[len(h)-1].Voucher)
	receipt, ok := item.(*evidence.Receipt)
	if !ok || receipt.Ack == nil {
		return false
	}
	reply, err := receipt.Check(chain.NewChecker(c))
	if err != nil || reply.Status != replica.Conflict {
		return false
	}
	q, client := &reply.Request, c.Member(reply.Request.Client)
	return client != nil && client.Name == writer && bytes.Equal(q.Key, key) && q.Value == wire.Sum(h.Claim())
}

func (v *PastVersion) append(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendBytes(v.Version.Append(b), []byte(v.Writer)), []byte(v.Firm))
	return wire.AppendBytes(b, v.Proof)
}

// File returns the history's encoding.
func (h Imported) File() []byte {
	return wire.AppendList([]byte(ImportedMagic), h, func(p *Past, b []byte) []byte {
		b = wire.AppendList(wire.AppendBytes(append(b, p.Union[:]...), []byte(p.Name)), p.Versions, (*PastVersion).append)
		return wire.AppendBytes(b, p.Voucher)
	})
}

// ParseImported decodes a history. It checks no signature.
func ParseImported(file []byte) (Imported, error) {
	body, ok := bytes.CutPrefix(file, []byte(ImportedMagic))
	if !ok && bytes.HasPrefix(file, []byte(ImportedTitle)) {
		return nil, ErrOtherFormat
	} else if !ok {
		return nil, errors.New("this is not an imported history")
	}
	r := wire.NewReader(body)
	h := wire.ReadList(r, maxPasts, func(p *Past, r *wire.Reader) {
		p.Union, p.Name = r.Hash(), readName(r)
		p.Versions = wire.ReadList(r, replica.MaxValue/64, func(v *PastVersion, r *wire.Reader) {
			v.Version = new(replica.Version)
			v.Read(r)
			v.Writer, v.Firm, v.Proof = readName(r), readName(r), r.Bytes(MaxProof)
		})
		p.Voucher = r.Bytes(maxVoucher)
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

// Check is [Imported.CheckWriters], and also demands that two firms have signed for each version: by its proof, or by that of a later one which leads back to it.
func (h Imported) Check(c *charter.Charter) (*Past, error) {
	p, err := h.CheckWriters(c)
	if err != nil {
		return nil, err
	}
	var next replica.Link
	for _, v := range p.Versions {
		if v.Link() != next {
			if err := checkProof(c, v.Proof, v.Version); err != nil {
				return nil, err
			}
		}
		next = v.OfKey
	}
	return p, nil
}

// WithoutSpareProofs returns the history less the proofs that [Imported.Check] does not look at. Anybody may have made those up.
func (h Imported) WithoutSpareProofs() Imported {
	h = slices.Clone(h)
	for i := range h {
		versions := slices.Clone(h[i].Versions)
		for k := 1; k < len(versions); k++ {
			if len(versions[k].Proof) > 0 && versions[k].Link() == versions[k-1].OfKey {
				versions[k].Proof = nil
			}
		}
		h[i].Versions = versions
	}
	return h
}

// CheckWriters returns the part of the history that is of a charter's union, if its versions are of one key, go back in order,
// and are signed by the writers that it names. A writer signs neither its revision nor its link.
func (h Imported) CheckWriters(c *charter.Charter) (*Past, error) {
	i := slices.IndexFunc(h, func(p Past) bool { return p.Union == c.Union() })
	if i < 0 || len(h[i].Versions) == 0 {
		return nil, errors.New("it has no versions from this charter's union: give the charter of the union that was exported")
	}
	p, checker := &h[i], chain.NewChecker(c)
	next := p.Versions[0].Link()
	for _, v := range p.Versions {
		if v.Revision < next.Revision { // those between had expired when a later export was taken
			next = v.Link()
		}
		var err error
		if next, err = evidence.CheckVersions(checker, next, replica.AlongKey, []*replica.Version{v.Version}); err != nil {
			return nil, err
		}
		named := PastOf(c, v.Version).Versions[0]
		if falseName := v.Writer != named.Writer || v.Firm != named.Firm || p.Name != c.Name(); falseName || !bytes.Equal(v.Write.Key, p.Versions[0].Write.Key) {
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
	var shown uint64
	for _, v := range slices.Backward(p.Versions) {
		if before := v.OfKey.Revision; before != shown && shown == 0 {
			fmt.Fprintf(&b, "  (there were earlier versions, the last at revision %d)\n", before)
		} else if before != shown {
			fmt.Fprintf(&b, "  (versions are MISSING here, the last at revision %d)\n", before)
		}
		fmt.Fprintf(&b, "  revision %d: %s\n", v.Revision, evidence.ShowAs(v.Writer, v.Firm, v.Version))
		shown = v.Revision
	}
	return b.String()
}
