package cli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
)

// run runs a small program, and returns what its command was given.
func run(t *testing.T, stdin string, args ...string) (given string, err error) {
	var data, gateway string
	serve := &cobra.Command{Use: "serve"}
	cli.DaemonFlags(serve)
	cli.Required(serve, &data, "data", "")
	size := serve.Flags().Uint32("size", 1, "")
	serve.RunE = func(*cobra.Command, []string) error {
		given = fmt.Sprint(data, " ", *size)
		return nil
	}
	put := cli.Reporting(&cobra.Command{Use: "put"})
	cli.WithVariable(put, &gateway, "gateway", "default", "")
	value := cli.ValueFlags(put, 1, 1<<20)
	put.RunE = func(_ *cobra.Command, args []string) error {
		content, err := value.Read(args)
		if err == nil {
			given = fmt.Sprintf("%s %q", gateway, content)
		}
		return err
	}
	root := &cobra.Command{Use: "program"}
	cli.AddGroup(root, "All:", serve, put)
	root.SetIn(strings.NewReader(stdin))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	_, err = cli.Execute(t.Context(), root, args)
	return given, err
}

func isRefusal(err error, says string) bool {
	_, ok := errors.AsType[cli.UsageError](err)
	return ok && strings.Contains(err.Error(), says)
}

func withSettings(t *testing.T, text string) (string, error) {
	path := t.TempDir() + "/conf"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return run(t, "", "serve", "--config", path)
}

func TestSettingsAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]string{
		"# a comment\n\ndata = /d\n#size = 5\n":  "/d 1",
		"\ufeffdata=/d\r\n\tsize = 0512 \r\n":    "/d 512",
		"\xff\xfed\x00a\x00t\x00a\x00=\x00x\x00": "x 1",
		"; caf\xe9\rdata = /d\rsize = 2":         "/d 2",
		"data = /d # fast\nsize = 2\t; MiB":      "/d 2",
		`data = "/my #1 disk" # "fast"`:          "/my #1 disk 1",
		"data\u00a0=\u00a0'/d'\nsize = \"3\"":    "/d 3",
		"data = /o'neil/a#b;c=d e":               "/o'neil/a#b;c=d e 1",
		"data = \\\\host\\d$\\new\\\nsize = 2":   `\\host\d$\new\ 2`,
	} {
		if got, err := withSettings(t, text); err != nil || got != want {
			t.Errorf("%q is read as %q (%v), want %q", text, got, err, want)
		}
	}
}

func TestBadSettingsAreRefusedWithCauseAndPlace(t *testing.T) {
	for line, says := range map[string]string{
		"data =":            "empty",
		`data = ""`:         "empty",
		"data = # the disk": "empty",
		"data = ${DISK}/d":  "nothing is expanded",
		"data = ~/d":        "nothing is expanded",
		`data = "/d`:        "stray quote",
		"data = “/d”":       "stray quote",
		"data = /d\u200b":   "invisible",
		"data = /caf\xe9":   "UTF-8",
		"data: /d":          "NAME = VALUE",
		"= /d":              "NAME = VALUE",
		"[server]":          "no sections",
		"--data = /d":       "no setting",
		"config = other":    "no setting",
		"size = 3":          "line 1 too",
		"log-level = loud":  "invalid argument",
	} {
		if got, err := withSettings(t, "size = 2\r\n"+line); !isRefusal(err, says) || !isRefusal(err, "conf, line 2: ") {
			t.Errorf("%q is read as %q (%v), want %q", line, got, err, says)
		}
	}
}

func TestNothingIsEmptyByAccident(t *testing.T) {
	for _, test := range []struct {
		stdin string
		args  []string
		says  string
	}{
		{"", []string{"serve", "--data", ""}, "empty"},
		{"", []string{"serve", "--data=d", "--config="}, "empty"},
		{"", []string{"put", "", "v"}, "argument 1 is empty"},
		{"", []string{"put", "k"}, "--allow-empty"},
		{"\n", []string{"put", "k"}, "--allow-empty"},
		{"unrelated", []string{"put", "k", ""}, "--allow-empty"},
		{"", []string{"put", "k", "v", "--gateway", "--json"}, "another flag"},
	} {
		if got, err := run(t, test.stdin, test.args...); !isRefusal(err, test.says) {
			t.Errorf("%q gives %q (%v), want %q", test.args, got, err, test.says)
		}
	}
	for want, args := range map[string][]string{
		`default ""`:  {"put", "k", "", "--allow-empty"},
		`default " "`: {"put", "k", " "},
		"--d 10":      {"serve", "--data=--d", "--size", "010"},
		"":            {"__complete", "put", ""},
	} {
		if got, err := run(t, "", args...); err != nil || got != want {
			t.Errorf("%q gives %q (%v), want %q", args, got, err, want)
		}
	}
}

func TestVariables(t *testing.T) {
	t.Setenv("LEDGERWATCH_GATEWAY", "there")
	if got, err := run(t, "v", "put", "k"); got != `there "v"` {
		t.Errorf("got %q, %v", got, err)
	}
	t.Setenv("LEDGERWATCH_GATEWAY", "")
	if got, err := run(t, "v", "put", "k"); !isRefusal(err, "$LEDGERWATCH_GATEWAY") {
		t.Errorf("with an empty variable: got %q, %v", got, err)
	}
	if got, err := run(t, "v", "put", "k", "--gateway", "here"); got != `here "v"` {
		t.Errorf("with the flag too: got %q, %v", got, err)
	}
}

func TestWriteFileFollowsALink(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Symlink("file", "link"); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"the first", "second"} {
		err := cli.WriteFile("link", []byte(want))
		if got, _ := os.ReadFile("file"); err != nil || string(got) != want {
			t.Errorf("the file has %q (%v), want %q", got, err, want)
		}
	}
}
