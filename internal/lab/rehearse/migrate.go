package rehearse

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
)

// secondDesign is the last release before the third design.
const secondDesign = "700a3bcd"

// A migration is a union that the second design's own programs run, and the new one to which its records go.
type migration struct {
	rehearsal
	old     lab.Manifest
	stopOld func() error
	want    map[string][]byte // nil for a deleted key
}

// Migrate plays "Carrying the records over" in CHANGELOG.md. It builds the old programs from the repository's history.
func Migrate(ctx context.Context, o Options) (err error) {
	m := &migration{rehearsal: rehearsal{Options: o}, want: map[string][]byte{}}
	if m.Union, err = lab.Up(ctx, lab.Config{Dir: o.Dir, Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 5}, Procs: 2}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	if err := m.startOld(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.stopOld()) }()
	for i, s := range []step{
		{"Write, change and delete records in a union of commit " + secondDesign + ".", m.fillOld},
		{"Close the new union to all but the importer. Export, convert and import.", m.carryAll},
		{"Go on writing, stop, and carry over the changes.", m.carryChanges},
		{"Compare every record, deleted key and history.", m.compare},
		{"Check an old receipt, proof and export with the build that the new verifier names.", m.checkOldEvidence},
		{"Start a new server on an old data folder, which must stay as it is.", m.offerOldFolder},
	} {
		m.say("%d. %s", i+1, s.title)
		limited, cancel := context.WithTimeout(ctx, stepPatience)
		err := s.do(limited)
		if cancel(); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	m.say("All %d keys are carried over, with their histories.", len(m.want))
	return nil
}

func (m *migration) oldProgram(name string) string { return filepath.Join(m.Path, "old-bin", name) }

func (m *migration) startOld(ctx context.Context) (err error) {
	if m.program, err = m.Program(ctx, "ledgerwatch"); err != nil {
		return err
	}
	last, err := lab.LastCommitOf(ctx, "cmd/ledgerwatch-convert")
	if err != nil {
		return err
	}
	bin := m.oldProgram("")
	if err := errors.Join(lab.BuildCommit(ctx, secondDesign, "./cmd/...", bin), lab.BuildCommit(ctx, last, "./cmd/ledgerwatch-convert", bin)); err != nil {
		return err
	}
	up := exec.CommandContext(ctx, m.oldProgram("ledgerwatch-lab"), strings.Fields("up --dir old --firms 4 --servers 4 --shards 4 --rogues s1")...)
	up.Dir = m.Path
	m.stopOld = sync.OnceValue(func() error { return errors.Join(up.Process.Signal(os.Interrupt), up.Wait()) })
	return up.Start()
}

func keyPath(key string) string { return "/v1/kv/" + url.PathEscape(key) }

// write has one of the old union's firms put some keys, or delete those with no value.
func (m *migration) write(ctx context.Context, firm int, changes map[string][]byte) error {
	for key, value := range changes {
		method := http.MethodPut
		if value == nil {
			method = http.MethodDelete
		}
		if _, err := m.old.Gateways[firm].Call(ctx, method, keyPath(key), value); err != nil {
			return err
		}
	}
	maps.Copy(m.want, changes)
	return nil
}

func (m *migration) fillOld(ctx context.Context) error {
	if err := m.Await(ctx, func() error {
		file, err := os.ReadFile(filepath.Join(m.Path, "old", "lab.json"))
		return errors.Join(err, json.Unmarshal(file, &m.old))
	}); err != nil {
		return err
	}
	records := map[string][]byte{"empty": {}, "{odd}/../\xff ?": {0, 0xff}, strings.Repeat("k", 1024): bytes.Repeat([]byte("v"), 1<<20)}
	for i := range 40 {
		records[fmt.Sprint("trade/", i)] = fmt.Append(nil, "EUR ", i)
	}
	err := errors.Join(m.write(ctx, 0, records), m.write(ctx, 1, map[string][]byte{"trade/1": nil, "trade/2": nil, "trade/3": []byte("EUR 30")}))
	var busy errgroup.Group
	busy.SetLimit(16)
	for i := range 1099 { // more versions than one line has
		busy.Go(func() error {
			_, err := m.old.Gateways[i%4].Call(ctx, http.MethodPut, keyPath("busy"), fmt.Append(nil, i))
			return err
		})
	}
	if err := errors.Join(err, busy.Wait()); err != nil {
		return err
	}
	return m.write(ctx, 3, map[string][]byte{"busy": []byte("1099")})
}

func (m *migration) carryAll(ctx context.Context) error {
	importer := []string{lab.GatewayOf("f1")}
	if err := m.Amend(ctx, charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Read: importer, Write: importer}}}); err != nil {
		return err
	}
	if err := m.Await(ctx, func() error { return m.checkAmended(ctx) }); err != nil {
		return err
	}
	return m.carry(ctx, "full")
}

// checkAmended returns an error until the importer's gateway has learnt of the amendment.
func (m *migration) checkAmended(ctx context.Context) error {
	var status struct {
		Version int `json:"charter_version"`
	}
	said, err := m.inNew(ctx, 0, "status", "--json")
	if err = errors.Join(err, json.Unmarshal([]byte(said), &status)); err == nil && status.Version == 0 {
		return errors.New("the gateway has not adopted the amendment")
	}
	return err
}

func (m *migration) carryChanges(ctx context.Context) error {
	changes := map[string][]byte{"trade/2": []byte("again"), "trade/3": []byte("EUR 300"), "trade/4": nil, "late": []byte("new"), "brief": {}}
	if err := errors.Join(m.write(ctx, 2, changes), m.write(ctx, 3, map[string][]byte{"brief": nil})); err != nil {
		return err
	}
	return m.carry(ctx, "changes", "--since", "full.export")
}

func (m *migration) inOld(ctx context.Context, args ...string) (string, error) {
	return m.Expect(ctx, 0, m.oldProgram("ledgerwatch"), append(args, "--gateway", m.old.Gateways[0].HTTP)...)
}

func (m *migration) inNew(ctx context.Context, status int, args ...string) (string, error) {
	return m.Expect(ctx, status, m.program, append(args, "--gateway", m.Manifest().Gateways[0].HTTP)...)
}

func (m *migration) carry(ctx context.Context, name string, flags ...string) error {
	if _, err := m.inOld(ctx, append([]string{"export", "--out", name + ".export"}, flags...)...); err != nil {
		return err
	}
	lines, err := m.Expect(ctx, 0, m.oldProgram("ledgerwatch-convert"), m.old.Charter, name+".export")
	if err := errors.Join(err, os.WriteFile(filepath.Join(m.Path, name+".jsonl"), []byte(lines), 0o600)); err != nil {
		return err
	}
	said, err := m.inNew(ctx, 0, "import", name+".jsonl", "--quiet")
	m.say("   %s", said)
	return err
}

// A shownHistory is what `history --json` prints in either design.
type shownHistory struct {
	Versions []struct {
		Revision               json.Number
		Op, Writer, Firm, Time string
		Digest                 string `json:"value_sha256"`
		Size                   int    `json:"value_bytes"`
	}
	Imported []shownHistory
}

func parseHistory(said string, err error) (h shownHistory, _ error) {
	err = errors.Join(err, json.Unmarshal([]byte(said), &h))
	return h, err
}

func (m *migration) compare(ctx context.Context) error {
	before, errBefore := m.inOld(ctx, "list", "--quiet")
	after, errAfter := m.inNew(ctx, 0, "list", "--quiet")
	if err := errors.Join(errBefore, errAfter); err != nil {
		return err
	}
	if !slices.Equal(slices.Sorted(strings.SplitSeq(before, "\n")), slices.Sorted(strings.SplitSeq(after, "\n"))) {
		return fmt.Errorf("the old union lists\n%s\nand the new one\n%s", before, after)
	}
	for key, value := range m.want {
		if err := m.compareKey(ctx, key, value); err != nil {
			return fmt.Errorf("key %.40q: %w", key, err)
		}
	}
	return nil
}

func (m *migration) compareKey(ctx context.Context, key string, value []byte) error {
	before, errBefore := parseHistory(m.inOld(ctx, "history", key, "--json"))
	after, errAfter := parseHistory(m.inNew(ctx, 0, "history", key, "--json"))
	switch err := errors.Join(errBefore, errAfter); {
	case err != nil:
		return err
	case len(after.Imported) != 1 || len(after.Versions) == 0 || !slices.Equal(before.Versions, after.Imported[0].Versions):
		return fmt.Errorf("its history was %.2000s, and is %.2000s", fmt.Sprint(before), fmt.Sprint(after))
	case value == nil && after.Versions[len(after.Versions)-1].Op == "delete":
		return nil
	}
	got, err := m.Manifest().Gateways[0].Call(ctx, http.MethodGet, keyPath(key), nil)
	if err == nil && (value == nil || !bytes.Equal(got, value)) {
		err = fmt.Errorf("it holds %.40q, and should hold %.40q", got, value)
	}
	return err
}

// saveOldProof has an old server lie, and saves the proof against it.
func (m *migration) saveOldProof(ctx context.Context) error {
	if _, err := m.Expect(ctx, 0, m.oldProgram("ledgerwatch-lab"), "fault", "--dir", "old", "rogue", "s1", "wrong-value"); err != nil {
		return err
	}
	g := m.old.Gateways[1]
	return m.Await(ctx, func() error {
		for key := range m.want {
			_, _ = g.Call(ctx, http.MethodGet, keyPath(key), nil) // only to give the rogue its chance
		}
		id, err := g.FindEvidence(ctx, "s1", "deviation")
		if err != nil {
			return err
		}
		proof, err := g.EvidenceFile(ctx, id)
		return errors.Join(err, os.WriteFile(filepath.Join(m.Path, "old.proof"), proof, 0o600))
	})
}

func (m *migration) checkOldEvidence(ctx context.Context) error {
	_, errReceipt := m.inOld(ctx, "get", "trade/0", "--receipt", "old.receipt")
	verifier, err := m.Program(ctx, "ledgerwatch-verify")
	if err := errors.Join(err, errReceipt, m.saveOldProof(ctx)); err != nil {
		return err
	}
	for file, verdict := range map[string]int{"old.receipt": lab.NoGuilt, "old.proof": lab.Guilty, "full.export": lab.NoGuilt} {
		_, err := m.Expect(ctx, verdict, m.oldProgram("ledgerwatch-verify"), "--charter", m.old.Charter, file)
		if err := errors.Join(err, m.refused(ctx, secondDesign, verifier, "--charter", m.old.Charter, file)); err != nil {
			return err
		}
	}
	return nil
}

func (m *migration) offerOldFolder(ctx context.Context) error {
	if err := errors.Join(m.stopOld(), m.Stop("s2")); err != nil {
		return err
	}
	folder := m.old.Servers[1].Data
	before, errBefore := hashFolder(folder)
	err := m.refused(ctx, "second design", m.program, "serve", "--charter", m.CharterFile(), "--key", m.KeyFile("s2"), "--data", folder)
	after, errAfter := hashFolder(folder)
	if !maps.Equal(before, after) {
		return errors.New("the new server has changed the old folder")
	}
	return errors.Join(errBefore, err, errAfter)
}

func hashFolder(folder string) (map[string][sha256.Size]byte, error) {
	hashes, files := map[string][sha256.Size]byte{}, os.DirFS(folder)
	return hashes, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = fs.ReadFile(files, path)
		}
		hashes[path] = sha256.Sum256(content)
		return err
	})
}
