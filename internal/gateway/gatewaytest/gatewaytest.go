// Package gatewaytest makes evidence for the tests of the gateway and of its console.
package gatewaytest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// An Exhibit is a file against a server, with its answer if it has one.
type Exhibit struct {
	ID           string
	Server       charter.ID
	File, Answer []byte
}

// Dir returns a gateway's directory that holds some exhibits, oldest first.
func Dir(t testing.TB, held []Exhibit) string {
	t.Helper()
	dir := t.TempDir()
	for i, e := range held {
		path, since := filepath.Join(dir, e.ID+".evidence"), time.Now().Add(time.Duration(i-len(held))*time.Second)
		err := errors.Join(os.WriteFile(path, e.File, 0o600), os.Chtimes(path, since, since))
		if err == nil && e.Answer != nil {
			err = os.WriteFile(filepath.Join(dir, e.ID+"-answer.evidence"), e.Answer, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// Exhibits returns genuine evidence about a put of a key, in a union of package chartertest that has one shard.
// Each has its finding as its ID: "guilty" for the leader, "open" for one follower, and "cleared" and "loss" for the other.
func Exhibits(c *charter.Charter, key string) []Exhibit {
	shard := evidencetest.NewShard(c, 0)
	outcome := shard.Run(reference.Point{}, 1, referencetest.NewClient(c, "c1", 0).Put(key, "EUR 100", referencetest.Alone))
	liar, silent, forgetful := shard.Members[0], shard.Members[1], shard.Members[2]
	truth, lie := shard.Vouch(outcome), shard.Vouch(outcome)
	lie.Results[0]++
	proof, err := proving.NewWrongResult(shard.Checker, liar.Sign(lie), nil, shard, shard.Nodes)
	if err != nil {
		panic(err)
	}
	exhibit := func(id string, against *evidencetest.Process, item evidence.Item) Exhibit {
		return Exhibit{ID: id, Server: against.Server, File: evidence.File(c, item)}
	}
	forgotten := forgetful.Sign(truth)
	loss := proving.NewLoss(forgetful.Signer, forgetful.Incarnation, forgotten)
	cleared := exhibit("cleared", forgetful, proving.NewChallenge(silent.Signer, forgotten))
	cleared.Answer = evidence.File(c, &evidence.Answer{Loss: loss})
	return []Exhibit{
		exhibit("guilty", liar, proof), exhibit("open", silent, proving.NewChallenge(forgetful.Signer, silent.Sign(truth))), cleared, exhibit("loss", forgetful, loss),
	}
}

// Fork returns a genuine proof that a server has made two seals of one number. It needs no epoch, and so no councillor's key.
func Fork(c *charter.Charter, server charter.ID) Exhibit {
	seal := func(said uint64) chain.Head {
		consent := &closing.Consent{Number: said}
		by := evidencetest.NewProcess(c, server, 1).Say(consent)
		return by.Head(consent.Append(nil))
	}
	return Exhibit{ID: "fork", Server: server, File: evidence.File(c, proving.NewSealFork(seal(1), seal(2)))}
}
