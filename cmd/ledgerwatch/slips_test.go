package main

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

// The help says which commands and flags there are, so a new one is tried too.
func TestNoFlagMayBeEmpty(t *testing.T) {
	sh, tried := newShell(t), 0
	flagWithValue := regexp.MustCompile(`(?m)^ +(?:-\w, )?(--[a-z-]+) \S+  `)
	for commands := []string{""}; len(commands) > 0; commands = commands[1:] {
		_, help, _ := strings.Cut(sh.ok("%s --help", commands[0]), "\nUsage:")
		for _, below := range regexp.MustCompile(`(?m)^  ([a-z][a-z-]*) +[A-Z][a-z]`).FindAllStringSubmatch(help, -1) {
			commands = append(commands, commands[0]+" "+below[1])
		}
		for _, flag := range flagWithValue.FindAllStringSubmatch(help, -1) {
			sh.want(exitUsage, commands[0]+" "+flag[1]+"=", "it is empty")
			tried++
		}
	}
	if tried < 80 {
		t.Errorf("found only %d flags in the help", tried)
	}
}

func TestAnUnsetVariableReachesNoGateway(t *testing.T) {
	sh := newShell(t)
	gateway := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("sent %s %s", r.Method, r.URL) }))
	defer gateway.Close()
	t.Setenv("LEDGERWATCH_GATEWAY", gateway.URL)
	sh.want(exitUsage, "put balance", "nothing was written")
	sh.want(exitUsage, "put balance 100 --receipt --if-absent", "another flag")
}

func TestAGatewayNeedsSomewhereToKeepEvidence(t *testing.T) {
	sh := newShell(t)
	sh.write("conf", []byte("charter = union.json\nkey = c1.key\ndata =\n"))
	sh.want(exitUsage, "gateway --config conf", "line 3")
}

func TestTheRecordOfSigningsSurvivesAnEditor(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.write("rival.json", sh.read("union.json"))
	sh.ok("charter amend union.json revoke-client c3")
	sh.ok("charter amend rival.json revoke-client c4")
	sh.ok("charter sign union.json --key f1.key")
	sh.write("f1.key.signed", []byte("\ufeff"+strings.TrimSpace(string(sh.read("f1.key.signed")))))
	sh.want(exitError, "charter sign rival.json --key f1.key", "you have signed another")
}

func TestHelpShowsNoEmptyDefault(t *testing.T) {
	sh := newShell(t)
	for _, command := range []string{"gateway", "charter publish"} {
		if help := sh.ok("%s --help", command); strings.Contains(help, "(default 0s)") || strings.Contains(help, "(default [])") {
			t.Errorf("the help of %s shows an empty default:\n%s", command, help)
		}
	}
}

func TestAFirmFoundsNoUnionThatItsProgramCannotRun(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.write("union.json", regexp.MustCompile(`"rules": \d+`).ReplaceAll(sh.read("union.json"), []byte(`"rules": 333`)))
	sh.want(exitError, "charter sign union.json --key f1.key", "unknown rules version 333")
}
