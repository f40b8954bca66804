package main

import (
	"os"
	"path/filepath"
	"testing"

	"quayside.example/ledgerwatch/client"
)

func TestConsentsAreAddedToATransactionAsItIsWritten(t *testing.T) {
	given, path := client.Consent{}.String(), filepath.Join(t.TempDir(), "f2.consent")
	if err := os.WriteFile(path, []byte(given+"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	const terms = `{"if":[{"key":"r","create_revision":"0"}],"then":[{"add":"a","by":"-1","by":"-2"}]` // the gateway is to see the slip
	if got, err := withConsents([]byte(terms+"}"), []string{path}); string(got) != terms+`,"consents":["`+given+`"]}` {
		t.Errorf("%s, %v", got, err)
	}
	if _, err := withConsents([]byte(terms+`,"then":[]}`), []string{path}); err == nil {
		t.Error("one of two branches with one name is dropped")
	}
}
