package evidence

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxPage bounds the versions in one file, which so stays under 8 MiB.
const MaxPage = 4096

// A History is one page of a key's versions, newest first. The first page has the receipt of a read
// of heads, by which three firms sign for the newest version. Each version names the one before by its
// hash, so they sign for all the others too, on this page and on those that follow it.
//
//	history = (0 | 1 receipt), list of (version salt[16])
type History struct {
	Receipt  *Receipt // nil on a later page
	Versions []*reference.Version
	// Salts are those of the versions' values, by revision, as far as they are known.
	Salts map[uint64]Salt
}

// Kind returns KindHistory.
func (*History) Kind() Kind { return KindHistory }

// Append appends the page's encoding.
func (h *History) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendOptional(b, h.Receipt, (*Receipt).Append), h.Versions, func(v **reference.Version, b []byte) []byte {
		salt := h.Salts[(*v).Revision]
		return append((*v).Append(b), salt[:]...)
	})
}

// Read decodes the page.
func (h *History) Read(r *wire.Reader) {
	h.Receipt, h.Salts = wire.ReadOptional(r, (*Receipt).Read), map[uint64]Salt{}
	h.Versions = wire.ReadList(r, MaxPage, func(v **reference.Version, r *wire.Reader) {
		var salt Salt
		*v = new(reference.Version)
		(*v).Read(r)
		if r.Fill(salt[:]); salt != (Salt{}) {
			h.Salts[(*v).Revision] = salt
		}
	})
}

// Next returns the link with which the next page would begin. It is zero if this one ends in the key's first version.
func (h *History) Next() reference.Link {
	if len(h.Versions) == 0 {
		return reference.Link{}
	}
	return h.Versions[len(h.Versions)-1].OfKey
}

// CheckVersions checks that versions follow a key's chain back from a link, and that each is signed by its
// writer. It returns the link that follows them.
func CheckVersions(c *charter.Checker, from reference.Link, versions []*reference.Version) (next reference.Link, err error) {
	for _, v := range versions {
		switch writer := c.Charter().Member(v.Write.Client); {
		case from.Revision == 0:
			return from, fmt.Errorf("a version at revision %d stands before the first that there was", v.Revision)
		case from.Revision != v.Revision:
			return from, fmt.Errorf("a version has been removed, added or moved: that of revision %d stands where that of %d must", v.Revision, from.Revision)
		case from != v.Link():
			return from, fmt.Errorf("the version at revision %d has been changed", v.Revision)
		case writer == nil:
			return from, fmt.Errorf("the writer of revision %d is not in this charter: %w", v.Revision, charter.ErrEarly)
		case writer.Role != charter.Client || !v.Signed(c):
			return from, fmt.Errorf("the version at revision %d is not signed by its writer", v.Revision)
		}
		from = v.OfKey
	}
	return from, nil
}
