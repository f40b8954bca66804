package transfer_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/reference"
)

// blocksOf returns all of an export's blocks but the end.
func blocksOf(file []byte) (blocks [][]byte) {
	for rest := file[len(export.Magic):]; rest[0] != export.KindEnd; {
		size := 5 + binary.BigEndian.Uint32(rest[1:])
		blocks, rest = append(blocks, rest[:size]), rest[size:]
	}
	return blocks
}

// forge makes a file of blocks, with the right final hash.
func forge(blocks ...[]byte) []byte { return forgeAfter([]byte(export.Magic), blocks...) }

func forgeAfter(beginning []byte, blocks ...[]byte) []byte {
	file := append(beginning, slices.Concat(blocks...)...)
	hash := sha256.Sum256(file)
	return export.AppendBlock(file, export.KindEnd, hash[:])
}

func TestAChangedExportIsNotGenuine(t *testing.T) {
	t.Parallel()
	u, all := start(t, 2), records{}
	for i := range 1100 {
		all[fmt.Sprint("k", i)] = "EUR 100"
	}
	u.write(u.c1, all)
	u.write(u.c1, records{"k1": "EUR 200"})
	file := must(os.ReadFile(u.export(transfer.ExportOptions{})))
	passes := func(file []byte, c *charter.Charter) bool {
		r, err := export.Open(bytes.NewReader(file), c)
		if err != nil {
			return false
		}
		report, err := r.ReadAll(nil)
		return err == nil && report.Cut == 0
	}
	blocks := blocksOf(file)
	if stranger, _ := chartertest.New(4, 4, 2, 2); !passes(forge(blocks...), u.Charter) || passes(file, stranger) {
		t.Fatal("the export should pass by its own charter only")
	}
	forgeries := map[string][]byte{
		"cut": file[:len(file)-1], "extended": append(slices.Clone(file), 0),
		"with another value": forge(bytes.Replace(slices.Concat(blocks...), []byte("EUR 200"), []byte("EUR 900"), 1)),
	}
	for i, block := range blocks {
		forgeries[fmt.Sprint("without block ", i)] = forge(slices.Delete(slices.Clone(blocks), i, i+1)...)
		forgeries[fmt.Sprint("with block ", i, " twice")] = forge(slices.Insert(slices.Clone(blocks), i, block)...)
	}
	for name, forged := range forgeries {
		if passes(forged, u.Charter) {
			t.Errorf("the export passes %s", name)
		}
	}
}

// Two members sign a page with a version that its writer has not signed, among others that are checked in the same batch.
func TestTwoMembersCannotMakeUpAVersion(t *testing.T) {
	t.Parallel()
	u := start(t, 1)
	u.write(u.c1, numbered(20, "1"))
	header := export.Header{Scope: export.Scope{Reader: u.Charter.Named("c1").ID}, Revision: must(u.c1.Snapshot(u.Context()))}
	page := must(u.c1.Page(u.Context(), 0, *header.Query(u.Charter), ""))
	for _, isForged := range []bool{false, true} {
		v := must(reference.ParseVersion(slices.Clone(page.Rows[0].Version)))
		if isForged {
			v.Write.Signature[len(v.Write.Signature)-20] ^= 1
		}
		value := page.Rows[0].Value
		page.Rows[0] = must(reference.NewRow(v.Append(nil)))
		page.Rows[0].Value = value
		for i := range page.Claims {
			claim := &page.Claims[i].Claim
			claim.Lines[0] = evidence.LineOf(&page.Rows[0])
			evidencetest.NewProcess(u.Charter, claim.By.Seal.Server, 1).SignClaim(claim)
		}
		last := page.End() == reference.EndOfKeys
		file := forgeAfter(header.Beginning(u.Charter), export.AppendBlock(nil, export.KindPage, page.Append(nil)))
		_, err := must(export.Open(bytes.NewReader(file), u.Charter)).ReadAll(nil)
		if isForged != strings.Contains(fmt.Sprint(err), "not signed by its writer") || !isForged && last && err != nil {
			t.Errorf("with forging %v, it gives %v", isForged, err)
		}
	}
}

func TestOneMemberCannotLeaveOutAKey(t *testing.T) {
	t.Parallel()
	u := start(t, 1)
	u.write(u.c1, records{"a": "1", "b": "2"})
	q := reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, Through: must(u.c1.Snapshot(labtest.Context(t)))}
	page, checker := must(u.c1.Page(labtest.Context(t), 0, q, "")), charter.NewChecker(u.Charter)
	short, liar := page.Claims[0], page.Claims[0].By.Seal.Server
	page.Rows, short.Lines = page.Rows[1:], short.Lines[1:]
	signedBy := func(id charter.ID) export.Claim {
		evidencetest.NewProcess(u.Charter, id, 1).SignClaim(&short.Claim)
		return short
	}
	if page.Claims[0] = signedBy(liar); page.Check(checker, 0, "", reference.WithValues) == nil {
		t.Error("the honest member's claim covers the short page")
	}
	for _, second := range u.Charter.Servers() {
		page.Claims[1] = signedBy(second)
		if counts, isAccomplice := page.Check(checker, 0, "", reference.WithValues) == nil, second != liar && page.Epoch.Seats.Has(second); counts != isAccomplice {
			t.Errorf("with servers %d and %d, counting is %v", liar, second, counts)
		}
	}
}
