package chaos_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/chaos"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// A scene is a small union under a recorded load, to which a test does things.
type scene struct {
	*labtest.Scene
	trial *chaos.Trial
	wiped []string
}

func stage(t *testing.T, cfg lab.Config) *scene {
	cfg.Firms, cfg.Servers, cfg.Shards, cfg.Clients, cfg.Procs = 4, cmp.Or(cfg.Servers, 6), 6, 2, 2
	return &scene{Scene: labtest.Stage(t, cfg)}
}

func (s *scene) load() *scene {
	var err error
	s.trial, err = chaos.Begin(s.Directory, chaos.Load{Seed: 1, Rate: 400, Recovery: labtest.Patience})
	s.Must(err)
	s.Cleanup(s.trial.Close)
	s.served()
	return s
}

func (s *scene) amend(changes ...charter.Change) {
	s.Helper()
	s.Must(s.Amend(labtest.Context(s), changes...))
}

// served waits until every shard has served some more.
func (s *scene) served() {
	s.Helper()
	s.trial.Mark()
	s.Eventually("every shard to serve", func() error { return s.trial.Served(10) })
}

// whole waits until every seat is held by a replica that has caught up.
func (s *scene) whole() {
	s.Helper()
	s.Eventually("every replica to catch up", func() error { return s.trial.Whole(s.Context()) })
}

// vacated waits until a server has no seat left.
func (s *scene) vacated(server charter.ID) {
	s.Helper()
	s.Must(s.AwaitVacated(labtest.Context(s), server))
}

func (s *scene) wipe(server string) {
	s.Must(s.Wipe(server))
	s.wiped = append(s.wiped, server)
}

func (s *scene) judge() *chaos.Report {
	s.trial.DisksLost = s.wiped
	report := s.trial.Judge(s.Context())
	if s.Log(report); report.Err() != nil {
		s.FailNow()
	}
	return report
}

// failedNothing is judge for changes that callers should not notice.
func (s *scene) failedNothing() {
	s.judge()
	h := s.trial.History()
	if s.Must(h.NoneFailed()); h.Outcomes()[history.Answered] != len(h.Operations) {
		s.Fatalf("some calls never ended: %v", h.Outcomes())
	}
}

// verifies demands an exit status of ledgerwatch-verify, with the charter's file as it is now.
func (s *scene) verifies(file []byte, status int) {
	s.Helper()
	path := filepath.Join(s.Path, "evidence")
	s.Must(os.WriteFile(path, file, 0o644))
	s.exits(status, "ledgerwatch-verify", "--charter", s.CharterFile(), path)
}

// exits runs one of our programs in the union's directory, demands an exit status, and returns what it printed.
func (s *scene) exits(status int, name string, args ...string) string {
	s.Helper()
	program, err := s.Program(s.Context(), name)
	s.Must(err)
	said, err := s.Expect(labtest.Context(s), status, program, args...)
	s.Must(err)
	return said
}

// held waits until a client holds evidence of some kinds against a server, and returns the files.
func (s *scene) held(c *client.Client, server string, kinds ...string) (files [][]byte) {
	s.Eventually("the evidence", func() error {
		c.Refresh(s.Context())
		for _, e := range c.Evidence() {
			if e.Server == server && slices.Contains(kinds, e.Kind) {
				files = append(files, c.EvidenceFile(e.ID))
			}
		}
		if files == nil {
			return fmt.Errorf("there is no %s against %s", strings.Join(kinds, " or "), server)
		}
		return nil
	})
	return files
}

func TestARollingRestartFailsNoRequest(t *testing.T) {
	s := stage(t, lab.Config{Terms: lab.Terms{Servers: 4}}).load()
	for _, server := range s.Manifest().Servers {
		s.Must(s.Stop(server.Name))
		s.served()
		s.Must(s.Start(server.Name))
		s.whole()
	}
	s.failedNothing()
}

func TestLongSeatsAreRefilled(t *testing.T) {
	labtest.Long(t)
	for how, lose := range map[string]func(*scene){
		"exposed": func(s *scene) {
			s.Must(s.Rogue("s1", "bad-checkpoint")) // it gives no wrong answer, so the history must still hold
			proof := s.held(s.Client(lab.Observer), "s1", "fork", "deviation")[0]
			s.vacated(1)
			s.amend(charter.Change{Kind: charter.EvictServer, Name: "s1"})
			s.verifies(proof, lab.Guilty)
		},
		"absent":  func(s *scene) { s.Must(s.Kill("s1")) },
		"drained": func(s *scene) { s.amend(charter.Change{Kind: charter.DrainServer, Name: "s1"}) },
		"evicted": func(s *scene) { s.amend(charter.Change{Kind: charter.EvictServer, Name: "s1"}) },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			var cfg lab.Config
			switch how {
			case "absent":
				cfg.Absence = 5 * time.Second
			case "exposed":
				cfg.Rogues = []string{"s1"}
			}
			s := stage(t, cfg).load()
			s.trial.Excused = []string{"s1"}
			lose(s)
			s.vacated(1)
			s.whole()

			// With s1 gone, its shards have three replicas again only if the move was real.
			seats := s.Charter.Seats(s.Charter.ShardsOf(1)[0])
			peer := s.Charter.Member(slices.Max(seats[:])).Name
			s.Must(s.Kill("s1"))
			s.wipe(peer)
			s.served()
			s.Must(s.Start(peer))
			s.whole() // with no help from s1
			s.served()
			// Only s1 can show the wiped witness the log behind its last replies. If it is
			// still a member it must come back and do so, and then nothing is excused.
			if how == "absent" || how == "drained" {
				s.Must(s.Start("s1"))
				s.trial.Excused = nil
			}
			s.judge()
		})
	}
}

func TestLongAmendmentsFailNoRequest(t *testing.T) {
	labtest.Long(t)
	t.Parallel()
	s := stage(t, lab.Config{Terms: lab.Terms{Servers: 4}}).load()
	ctx := labtest.Context(t)
	enrol := func(kind charter.Kind, name, firm string) string {
		name, err := s.Enrol(ctx, charter.Change{Kind: kind, Name: name, Firm: firm})
		s.Must(err)
		return name
	}
	open := func(name string) *client.Client {
		dir, err := lab.OpenDirectory(s.Path)
		s.Must(err)
		c, err := dir.OpenClient(name)
		s.Must(err)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	var receipts [][]byte
	may := func(c *client.Client, key string, read, write bool) {
		t.Helper()
		for kind, allowed := range map[client.Kind]bool{client.Get: read, client.Put: write} {
			// A shard takes on new rules by its log, a moment after its servers know them.
			s.Eventually("the access rules", func() error {
				r, err := c.Do(ctx, client.Op{Kind: kind, Key: []byte(key)})
				if allowed && err == nil {
					receipts = append(receipts, r.Receipt())
				} else if allowed || !errors.Is(err, client.ErrDenied) {
					return fmt.Errorf("%v of %q should be allowed: %v, but got %v", kind, key, allowed, fmt.Sprint(err))
				}
				return nil
			})
		}
	}

	teller, clerk := open(enrol(charter.AddClient, "teller", "f1")), open(enrol(charter.AddClient, "clerk", "f2"))
	for i := range 24 { // so that every server has signed some
		may(teller, fmt.Sprint("open/", i), true, true)
	}
	s.amend(charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{
		{Prefix: "till/", Read: []string{charter.Everyone}, Write: []string{"teller"}}, {Prefix: "till/safe/", Read: []string{"f1"}}}})
	may(teller, "till/a", true, true)
	may(clerk, "till/a", true, false)
	may(teller, "till/safe/a", true, false)
	may(clerk, "till/safe/a", false, false)
	s.amend(charter.Change{Kind: charter.RevokeClient, Name: "clerk"})
	may(clerk, "open/a", false, false)
	may(open(enrol(charter.RotateKey, "teller", "")), "till/a", true, true)
	may(teller, "till/a", false, false)

	enrol(charter.AddServer, "s5", "f1")
	enrol(charter.RotateKey, "s2", "")
	s.vacated(2)
	s.Must(s.AwaitHome(labtest.Context(t)))
	if c := s.Current(t.Context()); len(c.ShardsOf(c.Named("s5").ID)) == 0 {
		t.Fatal("s5 has no seat")
	}
	s.served()
	s.failedNothing()
	for _, receipt := range receipts {
		s.verifies(receipt, lab.NoGuilt)
	}
}

// One replica is gone for good and another restarts, so their shards wait until the firms give up the first.
func TestLongAWaiverEndsTheWait(t *testing.T) {
	labtest.Long(t)
	t.Parallel()
	s := stage(t, lab.Config{}).load()
	s.trial.Excused = []string{"s1"}
	s.Must(s.Kill("s1"))
	s.served()
	s.Must(s.Kill("s2"), s.Start("s2"))
	var waivers []charter.Change
	c := s.Charter
	for _, shard := range c.ShardsOf(1) {
		if _, holds := c.SeatOf(shard, 2); holds {
			seat, _ := c.SeatOf(shard, 1)
			seats := c.Seats(shard)
			seats[seat] = c.Successors(shard, seat)[0]
			waivers = append(waivers, c.Waiver(shard, seats))
		}
	}
	s.Eventually("s2 to wait", func() error {
		if n := s.Status(t.Context()).Servers[1].Waiting; n != len(waivers) {
			return fmt.Errorf("s2 waits on %d shards, and not on %d", n, len(waivers))
		}
		return nil
	})
	s.amend(waivers...)
	s.served()
	s.amend(charter.Change{Kind: charter.EvictServer, Name: "s1"})
	s.vacated(1)
	s.judge()
}

// With every disk lost, nobody has the log behind a reply. Its server admits that, which settles
// the challenge for it with no help from the firms, and stays on its record.
func TestLongAnAdmissionOfLossSettlesAChallenge(t *testing.T) {
	labtest.Long(t)
	t.Parallel()
	s := stage(t, lab.Config{Terms: lab.Terms{Servers: 4, Patience: 2 * time.Second}})
	c := s.Client(lab.Observer)
	r, err := c.Put(labtest.Context(t), []byte("key"), nil)
	s.Must(err)
	item, err := evidence.Decode(s.Charter.Union(), r.Receipt())
	s.Must(err)
	stream := item.(*evidence.Receipt).Authenticator.Stream
	accused := s.Charter.Member(stream.Server).Name
	for _, server := range s.Manifest().Servers {
		s.wipe(server.Name)
		s.Must(s.FoundAgain(s.Context(), server.Name))
	}
	for _, server := range s.Manifest().Servers {
		s.Must(s.Start(server.Name))
	}
	s.load()
	// The client may have had its receipt confirmed before the loss, so it is shown again.
	audit, err := c.AuditReceipt(labtest.Context(t), r.Receipt(), nil)
	if err != nil || !audit.Lost || audit.Verdict != "none" {
		t.Fatalf("the audit should end with an admission of loss, but gave %+v (%v)", audit, err)
	}
	admission := s.held(c, accused, "loss")[0]
	for _, g := range s.Manifest().Gateways {
		s.Eventually("the metrics", func() error {
			metrics, err := g.Call(t.Context(), http.MethodGet, "/metrics", nil)
			if !regexp.MustCompile(`ledgerwatch_server_admitted_losses.*server="` + accused + `"\} 1\n`).Match(metrics) {
				return errors.Join(err, fmt.Errorf("the gateway of %s does not count the admission", g.Firm))
			}
			return nil
		})
	}
	s.judge()
	s.verifies(admission, lab.NoGuilt)
}
