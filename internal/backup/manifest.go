package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/server"
)

// maxManifest is room for a charter's amendments, and for a receipt of each shard.
const maxManifest = 512 << 20

// A Manifest says what a copy holds, and has nothing secret. It needs no signature, since the receipts and amendments have their own.
type Manifest struct {
	Union  string    `json:"union"`
	Server string    `json:"server"`
	Time   time.Time `json:"time"` // by the server's clock; the copy has all that it had by then
	// Kept says that there is no copy: the manifest describes a disk that has survived.
	Kept       bool     `json:"kept,omitempty"`
	Receipts   [][]byte `json:"receipts,omitempty"` // the newest of each shard whose records it has
	Amendments [][]byte `json:"amendments,omitempty"`
	Files      []File   `json:"files,omitempty"` // these show whether the copy has been damaged
}

func (m *Manifest) describe(o *server.Offline) error {
	var badReceipts, badAmendments error
	m.Union = o.Union.String()
	m.Receipts, badReceipts = o.Receipts()
	m.Amendments, badAmendments = o.Amendments()
	return errors.Join(badReceipts, badAmendments)
}

func manifestPath(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return filepath.Join(path, ManifestFile)
	}
	return path
}

// ReadManifest reads a manifest, given its file or its copy.
func ReadManifest(path string) (*Manifest, error) {
	path = manifestPath(path)
	file, err := cli.ReadFile("the copy's manifest", path, maxManifest)
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	if err := json.Unmarshal(file, m); err != nil {
		return nil, fmt.Errorf("%s is damaged, or is no manifest: %w", path, err)
	}
	if m.Union == "" || !m.Kept && len(m.Files) == 0 {
		return nil, fmt.Errorf("%s is not a manifest that `ledgerwatch backup` has written", path)
	}
	return m, nil
}

// A Base is the newest receipt of a shard among some copies.
type Base struct {
	epoch.Rank
	From *Manifest // the first that has it, or nil if none has the shard
}

// Bases returns the charter with the amendments in some manifests, and where each of its shards can begin again.
func Bases(c *charter.Charter, manifests []*Manifest) (_ *charter.Charter, bases []Base, err error) {
	for _, m := range manifests {
		if m.Union != c.Union().String() {
			return nil, nil, fmt.Errorf("the copy of %q is of another union than the charter: leave it out", m.Server)
		}
		for _, a := range m.Amendments {
			if c, err = c.Amend(a); err != nil {
				return nil, nil, fmt.Errorf("the copy of %q does not fit the charter: %w", m.Server, err)
			}
		}
	}
	checker := charter.NewChecker(c)
	bases = make([]Base, c.Shards())
	for _, m := range manifests {
		for _, receipt := range m.Receipts {
			shard, rank, err := epoch.OpenRank(checker, receipt)
			if err != nil {
				return nil, nil, fmt.Errorf("the manifest of %q has a receipt that is not genuine (%w): leave it out", m.Server, err)
			}
			if best := &bases[shard]; rank.Compare(best.Rank) > 0 {
				*best = Base{rank, m}
			}
		}
	}
	return c, bases, nil
}
