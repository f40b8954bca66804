package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/server/member"
)

// maxManifest is room for a charter's amendments, and for the remains of each shard.
const maxManifest = 512 << 20

// A Manifest says what a copy holds, and has nothing secret. It needs no signature, since the receipts and amendments have their own.
type Manifest struct {
	Union  string `json:"union"`
	Server string `json:"server"`
	// Owner is that server's ID. The first release gave none.
	Owner charter.ID `json:"owner,omitempty"`
	Time  time.Time  `json:"time"` // by the server's clock; the copy has all that it had by then
	// Lead is by how much the union's time was ahead of that clock, when the server last knew both. Earlier releases gave none.
	Lead time.Duration `json:"lead,omitempty"`
	// Unreceipted are the shards of which no receipt shows that the copy has every write from before that time.
	Unreceipted []charter.Shard `json:"unreceipted,omitempty"`
	// Kept says that there is no copy: the manifest describes a disk that has survived.
	Kept       bool                             `json:"kept,omitempty"`
	Shards     map[charter.Shard]member.Remains `json:"shards,omitempty"`
	Amendments [][]byte                         `json:"amendments,omitempty"`
	Files      []File                           `json:"files,omitempty"` // these show whether the copy has been damaged
}

func (m *Manifest) describe(o *server.Offline) error {
	var badShards, badAmendments, badLead error
	m.Union, m.Owner = o.Union.String(), o.Server
	m.Shards, badShards = o.Remains()
	for s, remains := range m.Shards {
		// An epoch after the backup may have abandoned its tail. So that is offered only in place of a receipt which never came.
		if !m.Kept && !slices.Contains(m.Unreceipted, s) {
			remains.Tail, remains.ServedTail = nil, nil
			m.Shards[s] = remains
		}
	}
	m.Amendments, badAmendments = o.Amendments()
	m.Lead, badLead = o.Lead()
	return errors.Join(badShards, badAmendments, badLead)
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

// Held counts the shards whose records the copy has.
func (m *Manifest) Held() (n int) {
	for _, remains := range m.Shards {
		if len(remains.Receipt) > 0 {
			n++
		}
	}
	return n
}
