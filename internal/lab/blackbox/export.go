package main

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"io"
	"os"
	"slices"
	"strings"
)

// judgeExport holds an export and a listing to the last reads. No two puts have the same value, and the
// verifier ties each exported value to its key, so it is enough that the values are the same.
func (u *union) judgeExport() {
	last := lastReads(u.load.calls())
	gateway := []string{"--quiet", "--gateway", u.doors[0].url}
	if strings.HasPrefix(u.doors[0].url, "https:") {
		gateway = append(gateway, "--tls-ca", u.dir+"/tls.pem", "--tls-cert", u.dir+"/tls.pem", "--tls-key", u.dir+"/tls.key")
	}
	keys, listExit := run("ledgerwatch", append([]string{"list"}, gateway...)...)
	unmatched := map[string]bool{}
	for key := range strings.FieldsSeq(keys) {
		unmatched[key] = true
	}
	listedKeys := len(unmatched)

	path := u.write("export", nil)
	check(os.Remove(path))
	defer os.Remove(path)
	if said, exit := run("ledgerwatch", append([]string{"export", "--out", path}, gateway...)...); exit != 0 {
		u.verdict(false, "an export can be taken", "%s", said)
		return
	}
	said, exit := u.verify("--json", path)
	var report struct {
		Exports [1]struct {
			Records, Versions int
			Cut               int `json:"histories_cut"`
		}
	}
	if json.Unmarshal([]byte(said), &report) != nil || exit != genuine {
		u.verdict(false, "an export verifies offline", "exit %d: %s", exit, said)
		return
	}
	var unlisted, unexported, strangers []string
	values, export := exportedValues(path), report.Exports[0]
	for key, c := range last {
		if c.Outcome != "ok" {
			continue
		}
		if !unmatched[key] {
			unlisted = append(unlisted, key)
		}
		if !values[c.Value] {
			unexported = append(unexported, key)
		}
		delete(unmatched, key)
	}
	for key := range unmatched {
		if !slices.Contains(u.unrecorded, key) {
			strangers = append(strangers, key)
		}
	}
	u.verdict(listExit == 0 && listedKeys > 0 && unlisted == nil && strangers == nil, "a listing has the keys that were last read, and no other",
		"exit %d, %d keys; it lacks %d %v, and adds %d %v", listExit, listedKeys, len(unlisted), few(unlisted), len(strangers), few(strangers))
	u.verdict(unexported == nil && export.Records == listedKeys && export.Cut == 0, "an export verifies offline, and equals the last reads",
		"%d records, %d versions, %d histories cut short; it lacks %d %v", export.Records, export.Versions, export.Cut, len(unexported), few(unexported))
}

// exportedValues returns the digests of the values in a genuine export, which it reads as docs/evidence-format.md says.
func exportedValues(path string) map[string]bool {
	file := must(os.Open(path))
	defer file.Close()
	blocks, values := bufio.NewReader(file), map[string]bool{}
	must(blocks.ReadString('\n'))
	for {
		var head [4 + 1 + 4]byte // length, kind and shard
		must(io.ReadFull(blocks, head[:]))
		body := make([]byte, binary.BigEndian.Uint32(head[:])+4) // with the checksum
		must(io.ReadFull(blocks, body))
		number := func() uint64 {
			n, size := binary.Uvarint(body)
			body = body[size:]
			return n
		}
		str := func() (s []byte) {
			n := number()
			s, body = body[:n], body[n:]
			return s
		}
		switch head[4] {
		case 'E':
			return values
		case 'P':
			for range number() {
				str() // a node
			}
			for range number() {
				if str(); number() == 1 { // a version, and whether a value follows
					values[digest(str())] = true
				}
			}
		}
	}
}
