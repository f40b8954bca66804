package chaos_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// command runs ledgerwatch in the union's directory, as an operator would, and returns what it printed.
func (s *scene) command(args ...string) string {
	s.Helper()
	return s.exits(0, "ledgerwatch", args...)
}

// keepReading reads a key through every gateway until stop is called. Each read may fail, but
// any answer must be that value.
func (s *scene) keepReading(key, value string) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var reading sync.WaitGroup
	for _, g := range s.Manifest().Gateways {
		door := s.Door(g)
		reading.Go(func() {
			for lab.Sleep(ctx, 20*time.Millisecond) == nil {
				reading.Add(1)
				door.Start(client.Op{Kind: client.Get, Key: []byte(key)}, client.DefaultTimeout, func(r *client.Result, err error) {
					defer reading.Done()
					if err == nil && string(r.Value) != value {
						s.Errorf("the gateway of %s read an acknowledged write as %+v", g.Firm, r)
					}
				})
			}
		})
	}
	stop = func() { cancel(); reading.Wait() }
	s.Cleanup(stop)
	return stop
}

// Two replicas that come back empty are a quorum, and must not serve as if the shard were new.
func TestTwoLostDisksWaitForTheAmendmentThatStatusNames(t *testing.T) {
	const key, value = "trade", "f1 pays f2"
	for _, survivor := range []string{"leader", "follower"} {
		t.Run("the "+survivor+" survives", func(t *testing.T) {
			s := &scene{Scene: labtest.Stage(t, lab.Config{Procs: 2, Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 1, Clients: 2}})}
			ctx, g := labtest.Context(t), s.Manifest().Gateways[0]
			_, err := g.Call(ctx, http.MethodPut, "/v1/kv/"+key, []byte(value))
			s.Must(err)
			s.Eventually("all three replicas to have it", func() error {
				if v, err := g.View(ctx); err != nil || v.Receipts > 0 {
					return errors.Join(err, errors.New("the write is not confirmed"))
				}
				return nil
			})
			s.load()
			stopReading := s.keepReading(key, value)

			seats := s.Charter.Seats(0)
			holders := slices.DeleteFunc(s.Status(ctx).Servers, func(h client.ServerStatus) bool { return !slices.Contains(seats[:], h.ID) })
			kept := slices.IndexFunc(holders, func(h client.ServerStatus) bool { return (h.Leads > 0) == (survivor == "leader") })
			if kept < 0 {
				t.Fatalf("there is no %s among %+v", survivor, holders)
			}
			wiped := slices.Delete(holders, kept, kept+1)
			s.wipe(wiped[0].Name)
			s.wipe(wiped[1].Name)
			s.trial.Mark()
			s.Must(s.Start(wiped[0].Name), s.Start(wiped[1].Name))

			var status string
			s.Eventually("the status", func() error {
				status = s.command("status", "--gateway", g.HTTP)
				if !strings.Contains(status, "data lost on "+wiped[0].Name) || !strings.Contains(status, "data lost on "+wiped[1].Name) {
					return fmt.Errorf("the status does not name both lost disks:\n%s", status)
				}
				return nil
			})
			metrics, err := g.Call(ctx, http.MethodGet, "/metrics", nil)
			if s.Must(err); !strings.Contains(string(metrics), `ledgerwatch_shards_ailing{condition="lost"} 1`) {
				t.Error("the metrics do not count the shard")
			}
			if _, err := g.Call(ctx, http.MethodGet, "/v1/kv/"+key, nil); err == nil || !strings.Contains(err.Error(), "503") || s.trial.Served(1) == nil {
				t.Fatalf("the shard should serve nothing until the firms accept the loss, but a read ended with %v", err)
			}

			advice := regexp.MustCompile(`(?m)^ +ledgerwatch (charter amend .*)$`).FindStringSubmatch(status)
			if advice == nil {
				t.Fatalf("the status names no amendment:\n%s", status)
			}
			t.Log(status)
			file, err := os.ReadFile(s.CharterFile())
			s.Must(err, os.WriteFile(filepath.Join(s.Path, "union.json"), file, 0o644))
			s.command(strings.Fields(advice[1])...)
			for _, firm := range []string{"f1", "f2", "f3"} {
				s.command("charter", "sign", "union.json", "--key", s.KeyFile(firm))
			}
			s.command("charter", "publish", "union.json", "--key", s.KeyFile(lab.Observer))

			s.served()
			s.whole()
			if got, err := g.Call(ctx, http.MethodGet, "/v1/kv/"+key, nil); string(got) != value {
				t.Errorf("after the amendment the write reads as %q (%v)", got, err)
			}
			s.Eventually("the status", func() error {
				if status = s.command("status", "--gateway", g.HTTP); strings.Contains(status, "charter amend") {
					return fmt.Errorf("the status still asks for an amendment:\n%s", status)
				}
				return nil
			})
			stopReading()
			// A leader has every write that was acknowledged. A follower may lack the last few,
			// which is the loss that the amendment accepts.
			if survivor == "leader" {
				s.judge()
			}
		})
	}
}

func TestAReceiptOverHTTPIsSignedByTwoFirms(t *testing.T) {
	s := stage(t, lab.Config{Terms: lab.Terms{Servers: 4}}).load()
	firmOf := func(signed *chain.Authenticator) charter.Firm { return s.Charter.Member(signed.Stream.Server).Firm }
	for _, call := range []struct {
		method, unless string
		status         int
	}{
		{http.MethodGet, "", http.StatusNotFound},
		{http.MethodPut, "", http.StatusOK},
		{http.MethodPut, "*", http.StatusPreconditionFailed},
		{http.MethodGet, "", http.StatusOK},
		{http.MethodDelete, "", http.StatusOK},
	} {
		request, err := http.NewRequestWithContext(labtest.Context(t), call.method, "http://"+s.Manifest().Gateways[0].HTTP+"/v1/kv/trade", nil)
		if s.Must(err); call.unless != "" {
			request.Header.Set("If-None-Match", call.unless)
		}
		response, err := http.DefaultClient.Do(request)
		s.Must(err)
		s.Must(response.Body.Close())
		text := response.Header.Get("Ledgerwatch-Receipt")
		file, err := base64.StdEncoding.DecodeString(text)
		s.Must(err)
		item, err := evidence.Decode(s.Charter.Union(), file)
		s.Must(err)
		receipt := item.(*evidence.Receipt)
		if response.StatusCode != call.status || receipt.Ack == nil || firmOf(&receipt.Authenticator) == firmOf(&receipt.Ack.Authenticator) {
			t.Fatalf("%+v gave %s, with the receipt %+v", call, response.Status, receipt)
		}
		s.verifies([]byte(text), lab.NoGuilt)
		receipt.Ack.Authenticator.Signature[0] ^= 1
		s.verifies(evidence.File(s.Charter, receipt), lab.Invalid) // so the verifier checks the second signature too
	}
}
