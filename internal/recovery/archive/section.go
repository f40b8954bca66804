package archive

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Section is a run of a shard's entries, with the receipt of the last.
type Section struct {
	Entries  []*reference.Entry // with their values
	Versions []Version          // all that those have left, in order
	// Final is the receipt, with its certified epoch, and Proof its encoding.
	Final *epoch.Final
	Proof []byte

	clock     reference.Time
	running   wire.Hash // before the first version
	path      merkle.Path
	lastWrite uint64 // the index of the last entry that is more than reads, or 0
}

// A Version comes with its value, which is nil for a delete.
type Version struct {
	*reference.Version
	Value reference.Value

	hash wire.Hash
}

func parseVersion(encoded []byte, value reference.Value) (Version, error) {
	v, err := reference.ParseVersion(encoded)
	if len(value) == 0 {
		value = nil
	}
	return Version{v, value, reference.VersionHash(encoded)}, err
}

func (v *Version) link() reference.Link {
	return reference.Link{Revision: v.Revision, Index: v.Index, Position: v.Position, Hash: v.hash}
}

// detached returns a copy that does not keep its block in memory.
func (v *Version) detached() Version {
	own, _ := parseVersion(v.Append(nil), slices.Clone(v.Value)) // it has been parsed before
	return own
}

// A forgery is an error in what a server has signed.
type forgery struct{ error }

// readSection decodes a section, and does not check it against its receipt.
func (k *stored) readSection() (*Section, error) {
	body, err := k.readBody()
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(body)
	s := &Section{Proof: r.Bytes(maxPart), clock: reference.Time(r.Uint()), running: r.Hash()}
	for s.path.Read(r); len(r.Rest()) > 0 && r.Err() == nil; {
		s.readEntry(r)
	}
	if r.Err() != nil {
		return nil, forgery{r.Err()}
	}
	return s, nil
}

func (s *Section) readEntry(r *wire.Reader) {
	e := new(reference.Entry)
	e.ReadWhole(r)
	versions := r.Count(maxPart)
	for range versions {
		v, err := parseVersion(r.Bytes(reference.MaxVersion), r.Bytes(reference.SaltSize+reference.MaxValue))
		if err != nil || v.Index != e.Index {
			r.Fail("a version that is malformed, or of another entry")
			return
		}
		if v.Part == nil && int(v.Position) < len(e.Values) {
			v.Value = e.Values[v.Position]
		}
		s.Versions = append(s.Versions, v)
	}
	if s.Entries = append(s.Entries, e); hasWrites(e, versions) {
		s.lastWrite = e.Index
	}
}

// openReceipt checks that of a block.
func (k *block) openReceipt(c *charter.Checker, proof []byte) (*epoch.Final, error) {
	f, err := ranking.OpenFinal(c, proof)
	if err == nil && (f.Epoch.Shard != k.shard || f.Epoch.Era != k.era || f.Epoch.Number != k.epoch) {
		err = errors.New("it is of another shard or epoch")
	}
	if err != nil {
		return nil, forgery{fmt.Errorf("its receipt is not genuine: %w", err)}
	}
	return f, nil
}

// check ties a section's entries, versions and values to its receipt.
func (s *Section) check(c *charter.Checker, k *block) (err error) {
	if s.Final, err = k.openReceipt(c, s.Proof); err != nil {
		return err
	}
	agreed, end := s.Final.Vouches.Agreed(), k.from
	for _, e := range s.Entries {
		if e.Before() != end {
			return forgery{fmt.Errorf("entry %d does not follow the one before", e.Index)}
		}
		end = e.Point()
	}
	if end != k.to || end != agreed.Point {
		return forgery{errors.New("its entries do not lead to its receipt")}
	}
	running := s.running
	for i := range s.Versions {
		v := &s.Versions[i]
		if running = reference.NextRunning(running, v.hash); !v.Write.Carries(v.Value) {
			return forgery{fmt.Errorf("the value of revision %d is not the one that was written", v.Revision)}
		}
	}
	if s.path.Root(reference.SummaryLeaf(end, s.clock, agreed.Checkpoint, running)) != agreed.Results {
		return forgery{errors.New("its versions are not those that its receipt proves")}
	}
	return nil
}

// runningAt returns the running hash after an entry of the section, or after the one before them all.
func (s *Section) runningAt(index uint64) wire.Hash {
	running := s.running
	for i := 0; i < len(s.Versions) && s.Versions[i].Index <= index; i++ {
		running = reference.NextRunning(running, s.Versions[i].hash)
	}
	return running
}

// pointAt returns the section's point at an index that it has, or the one before its first entry.
func (s *Section) pointAt(index uint64) reference.Point {
	if first := s.Entries[0]; index >= first.Index {
		return s.Entries[index-first.Index].Point()
	}
	return s.Entries[0].Before()
}

// A place is a point of a ledger with the running hash there. A receipt proves only the versions that follow the hash with which
// a section begins, so that is compared with the place which the reader has reached.
type place struct {
	reference.Point
	running wire.Hash
}

func (s *Section) placeAt(index uint64) place { return place{s.pointAt(index), s.runningAt(index)} }

var errLeavesOut = forgery{errors.New("it leaves out versions")}
