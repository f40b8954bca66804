package formattest

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bank"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// This is off by default, as it replaces the tests' old data. Give it once for a release that the next must upgrade from.
// Nothing was measured. See journal/the-upgrade-to-rules-5.md.
var releaseToStore = flag.String("release", "", "first build this commit, and keep unions that its programs have run in testdata/killed")

const liar = "s5"

// A story is what the callers of a killed union have sent and heard. It is kept beside the union's folders, with the files below.
type story struct {
	Ended time.Time
	Bank  bank.Bank
	Keyed []keyedTxn
}

const storyFile, proofFile, exportFile = "story.json", "proof.evidence", "records.export"

// A keyedTxn was sent through firm f1 with an idempotency key. It would end otherwise if it ran again.
type keyedTxn struct {
	Key, Txn string
	Heard    outcome
}

type outcome struct {
	Status           int
	Branch, Revision string
	Error            string
}

func (k *keyedTxn) send(ctx context.Context, g lab.Gateway) (o outcome) {
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+g.HTTP+"/v1/txn", strings.NewReader(k.Txn)))
	request.Header.Set("Idempotency-Key", k.Key)
	response, err := http.DefaultClient.Do(request)
	must(0, err)
	defer response.Body.Close()
	must(0, json.Unmarshal(must(io.ReadAll(response.Body)), &o))
	o.Status = response.StatusCode
	return o
}

// A maker has a release's own programs run a union.
type maker struct {
	*lab.Released
	ctx     context.Context
	program string
	story   story
}

// storeKilled runs a union through a restore and a proven lie, kills it amid payments, and writes an archive of its folders.
func storeKilled(t *testing.T, programs string, rules int, path string) {
	ctx, dir := labtest.Context(t), labtest.Dir(t)
	flags := fmt.Sprintf("--firms 5 --servers 5 --shards 4 --clients 1 --procs 2 --retention 20s --history 36500d --rules %d --rogues %s", rules, liar)
	m := &maker{Released: must(lab.UpReleased(ctx, programs, dir, strings.Fields(flags)...)), ctx: ctx, program: filepath.Join(programs, "ledgerwatch")}
	defer m.Stop()
	gateways := m.Manifest.Gateways
	must(0, m.story.Bank.Open(ctx, gateways[0]))
	m.restore()
	m.sendKeyed()
	m.saveFiles()

	load := m.story.Bank.Start(ctx, gateways)
	must(0, errors.Join(load.Await(ctx, 60), m.Kill(), load.Stop()))
	m.story.Ended = time.Now()
	must(0, os.WriteFile(filepath.Join(dir, storyFile), must(json.Marshal(m.story)), 0o600))
	for _, litter := range []string{"logs", "lab.lock", "txn.json"} {
		must(0, os.RemoveAll(filepath.Join(dir, litter)))
	}
	writeArchive(dir, path)
}

func (m *maker) run(args ...string) string { return must(m.Expect(m.ctx, 0, m.program, args...)) }

func (m *maker) call(args ...string) {
	m.run(append(args, "--gateway", m.Manifest.Gateways[0].HTTP)...)
}

// restore has all the members of shard 0 lose their disks, and follows the advice until every shard serves again.
func (m *maker) restore() {
	var members []string
	for _, id := range m.Charter.Home(0) {
		members = append(members, m.Charter.Called(id))
	}
	must(0, lab.Sleep(m.ctx, 6*time.Second)) // for a checkpoint
	m.run("backup", "--data", m.DataDir(members[0]), "backup")
	for _, action := range []string{"pause", "kill"} {
		for _, name := range members {
			must(0, m.Fault(m.ctx, action, name))
		}
	}
	for _, name := range members {
		must(0, os.RemoveAll(m.DataDir(name)))
	}
	must(0, os.Rename(filepath.Join(m.Path, "backup"), m.DataDir(members[0])))
	for _, name := range members {
		must(0, m.Fault(m.ctx, "start", name))
	}
	for !m.isAtHome() {
		m.followAdvice()
		must(0, lab.Sleep(m.ctx, time.Second))
	}
	must(m.story.Bank.Audit(m.ctx, m.Manifest.Gateways[0]))
}

func (m *maker) isAtHome() bool {
	var status struct {
		AtHome  int `json:"at_home"`
		Version int `json:"charter_version"`
	}
	must(0, json.Unmarshal(must(m.Manifest.Gateways[0].Call(m.ctx, http.MethodGet, "/v1/status", nil)), &status))
	return status.Version > 0 && status.AtHome == m.Charter.Shards()
}

func (m *maker) followAdvice() {
	file, key := m.CharterFile(), m.KeyFile(lab.Observer)
	var advice gateway.Status
	if must(0, json.Unmarshal([]byte(m.run("charter", "disks", file, "--key", key, "--json")), &advice)); advice.Amendment == "" {
		return
	}
	m.run(append([]string{"charter", "amend", file}, strings.Fields(advice.Amendment)...)...)
	for f := range charter.Firm(m.Charter.Firms()) {
		m.run("charter", "sign", file, "--key", m.KeyFile(m.Charter.FirmName(f)))
	}
	m.run("charter", "publish", file, "--key", key)
}

func (m *maker) sendKeyed() {
	m.call("put", "state", "open")
	m.call("put", "poor", "0")
	m.call("put", "rich", "0")
	m.story.Keyed = []keyedTxn{
		{Key: "compares", Txn: `{"if": [{"key": "state", "value": "open"}], "then": [{"put": "state", "value": "closed"}, {"put": "closer", "value": "f1"}]}`},
		{Key: "short", Txn: `{"then": [{"add": "poor", "by": "-5", "floor": "0"}, {"add": "rich", "by": "5"}, {"put": "gift", "value": "5"}]}`},
	}
	for i := range m.story.Keyed {
		m.story.Keyed[i].Heard = m.story.Keyed[i].send(m.ctx, m.Manifest.Gateways[0])
	}
	m.call("put", "poor", "100")
}

func (m *maker) saveFiles() {
	txn := `{"then": [{"put": "left", "value": "1"}, {"put": "middle", "value": "2"}, {"put": "right", "value": "3"}]}`
	must(0, os.WriteFile(filepath.Join(m.Path, "txn.json"), []byte(txn), 0o600))
	m.call("put", "trade", "EUR 100", "--receipt", "put.receipt")
	m.call("get", "trade", "--receipt", "get.receipt")
	m.call("txn", "txn.json", "--receipt", "txn.receipt")
	m.call("export", "--out", exportFile)
	must(0, m.Fault(m.ctx, "rogue", liar, "wrong-value"))
	proof := must(bank.Provoke(m.ctx, m.Manifest.Gateways[0], liar))
	must(0, os.WriteFile(filepath.Join(m.Path, proofFile), proof, 0o600))
}
