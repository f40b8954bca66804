package console_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/next/internal/lab/labtest"
)

// A browser is one tab of headless Chromium, driven over a pipe by the DevTools
// protocol: JSON messages, each ended by a zero byte.
type browser struct {
	*testing.T
	to, from *os.File
	reader   *bufio.Reader
	calls    int
	tab      string
	// What the pages did that none should, and all that they asked the network for.
	faults, fetched []string
}

type object = map[string]any

func newBrowser(t *testing.T) *browser {
	cmd := exec.Command(labtest.Tool(t, "chromium"), "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--hide-scrollbars", "--remote-debugging-pipe", "--user-data-dir="+labtest.Dir(t))
	if os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox") // or it does not start
	}
	commands, to, _ := os.Pipe()
	from, replies, _ := os.Pipe()
	cmd.ExtraFiles = []*os.File{commands, replies}
	cmd.Stderr, cmd.WaitDelay = new(strings.Builder), 10*time.Second // so that Wait waits for its children too
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	commands.Close()
	replies.Close()
	b := &browser{T: t, to: to, from: from, reader: bufio.NewReader(from)}
	t.Cleanup(func() {
		to.Close() // which ends it
		from.Close()
		defer time.AfterFunc(labtest.Patience, func() { cmd.Process.Kill() }).Stop()
		cmd.Wait()
	})
	target := call[struct{ TargetID string }](b, "Target.createTarget", object{"url": "about:blank"})
	b.tab = call[struct{ SessionID string }](b, "Target.attachToTarget", object{"targetId": target.TargetID, "flatten": true}).SessionID
	for _, domain := range []string{"Page", "Runtime", "Log", "Network"} {
		b.do(domain+".enable", nil)
	}
	b.look(1360, "light")
	return b
}

func call[T any](b *browser, method string, params object) (result T) {
	b.Helper()
	b.calls++
	request, _ := json.Marshal(struct {
		ID     int    `json:"id"`
		Tab    string `json:"sessionId,omitempty"`
		Method string `json:"method"`
		Params object `json:"params,omitempty"`
	}{b.calls, b.tab, method, params})
	b.to.Write(append(request, 0))
	b.from.SetReadDeadline(time.Now().Add(labtest.Patience))
	for {
		line, err := b.reader.ReadBytes(0)
		if err != nil {
			b.Fatalf("%s: %v", method, err)
		}
		var m struct {
			ID            int
			Method        string
			Result, Error json.RawMessage
			Params        struct {
				Request struct{ URL string }
				Entry   struct{ Source string }
			}
		}
		json.Unmarshal(line[:len(line)-1], &m)
		switch {
		case m.ID == b.calls:
			if m.Error != nil || json.Unmarshal(m.Result, &result) != nil {
				b.Fatalf("%s: %s", method, line)
			}
			return result
		case m.Method == "Network.requestWillBeSent":
			b.fetched = append(b.fetched, m.Params.Request.URL)
		case m.Method == "Runtime.exceptionThrown", m.Method == "Page.javascriptDialogOpening", m.Params.Entry.Source == "security":
			b.faults = append(b.faults, string(line))
		}
	}
}

func (b *browser) do(method string, params object) { b.Helper(); call[any](b, method, params) }

// eval returns the value of a script, in which $ and $$ find elements.
func eval[T any](b *browser, script string) T {
	b.Helper()
	got := call[struct {
		Result           struct{ Value T }
		ExceptionDetails json.RawMessage
	}](b, "Runtime.evaluate", object{"expression": script, "returnByValue": true, "awaitPromise": true, "includeCommandLineAPI": true})
	if got.ExceptionDetails != nil {
		b.Fatalf("%s: %s", script, got.ExceptionDetails)
	}
	return got.Result.Value
}

func (b *browser) text(selector string) string {
	b.Helper()
	return eval[string](b, fmt.Sprintf(`$$(%q).filter(e => e.checkVisibility()).map(e => e.innerText).join("\n")`, selector))
}

// await waits until what a selector finds shows all of the texts.
func (b *browser) await(selector string, texts ...string) {
	b.Helper()
	deadline := time.Now().Add(labtest.Patience)
	for _, want := range texts {
		for !strings.Contains(b.text(selector), want) {
			if time.Now().After(deadline) || len(b.faults) > 0 {
				b.Fatalf("%s never showed %q; faults: %q; the page:\n%s", selector, want, b.faults, b.text("body"))
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (b *browser) click(selector string) {
	b.Helper()
	eval[any](b, fmt.Sprintf(`$(%q).click()`, selector))
}

func (b *browser) look(width int, scheme string) {
	b.do("Emulation.setDeviceMetricsOverride", object{"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false})
	b.do("Emulation.setEmulatedMedia", object{"features": []object{{"name": "prefers-color-scheme", "value": scheme}}})
}

// screenshot saves the whole page in the directory LEDGERWATCH_SCREENSHOTS, if that is set.
// It is off by default, as no test reads the pictures. Set it to look at a change to the console. Nothing was measured, and it has no
// journal entry.
func (b *browser) screenshot(name string) {
	if dir := os.Getenv("LEDGERWATCH_SCREENSHOTS"); dir != "" {
		clip := eval[object](b, `({x: 0, y: 0, scale: 1, width: innerWidth, height: document.documentElement.scrollHeight})`)
		shot := call[struct{ Data []byte }](b, "Page.captureScreenshot", object{"clip": clip, "captureBeyondViewport": true})
		if err := os.WriteFile(filepath.Join(dir, name+".png"), shot.Data, 0o644); err != nil {
			b.Error(err)
		}
	}
}
