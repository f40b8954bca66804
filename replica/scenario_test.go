package replica_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

var (
	// This pins new rules. It is off by default, as it would hide an accidental change. Give it after a deliberate one. Nothing was
	// measured, and it has no journal entry.
	update = flag.Bool("update", false, "rewrite the transcripts in testdata")
	union  = replicatest.NewUnion("test", 1)
)

// TestScenarios runs the files in testdata, whose README describes them.
func TestScenarios(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("no scenarios")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			want, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			p, got := newPlay(t), []string(nil)
			for line := range strings.Lines(string(want)) {
				if !strings.HasPrefix(line, " ") {
					got = append(append(got, line), p.run(strings.TrimSpace(line))...)
				}
			}
			p.Audit()
			if *update {
				if err := os.WriteFile(file, []byte(strings.Join(got, "")), 0o644); err != nil {
					t.Fatal(err)
				}
				return
			}
			for i, line := range append(slices.Collect(strings.Lines(string(want))), "") {
				if now := append(got, "")[i]; now != line {
					t.Fatalf("%s:%d is now\n%sand was\n%sA change to any entry needs a new rules version; then run with -update.", file, i+1, now, line)
				}
			}
		})
	}
}

// The library's behaviour is part of the rules, and the scenarios cannot reach all of it.
func TestRaftLibraryIsPinned(t *testing.T) {
	pinned := map[int]string{10: "go.etcd.io/raft/v3 v3.7.0"}[replica.EntryRules]
	mod, err := os.ReadFile("../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	var found []string
	for line := range strings.Lines(string(mod)) {
		if line, _, _ = strings.Cut(line, "//"); strings.Contains(line, "go.etcd.io/raft/") {
			found = append(found, strings.TrimSpace(line))
		}
	}
	if !slices.Equal(found, []string{pinned}) {
		t.Fatalf("go.mod has %q, but rules version %d means %q: another library needs another version", found, replica.EntryRules, pinned)
	}
}

// A play is a scenario in progress.
type play struct {
	*replicatest.Shard
	t       *testing.T
	cut     []replica.Seat
	held    []replicatest.Envelope
	backups map[replica.Seat]replicatest.Log
	writes  []replica.Request
	filled  int

	said, shown []string // by the last command
	quiet       bool
}

func newPlay(t *testing.T) *play {
	p := &play{Shard: union.New(t, 0), t: t, backups: map[replica.Seat]replicatest.Log{}}
	p.Observe = func(s *replicatest.Server, _ *replica.Input, logged []replicatest.Entry) {
		for i, e := range logged {
			text := s.Name() + ": " + replica.Describe(p.Charter(), 0, e.Bytes)
			p.said = append(p.said, text)
			// An arrival repeats what its sender logged.
			if kind := replica.KindOf(e.Bytes); !p.quiet && kind != replica.KindReceive {
				p.shown = append(p.shown, fmt.Sprintf("  %3d %s\n", len(s.Entries)-len(logged)+i+1, text))
			}
		}
	}
	return p
}

func (p *play) run(line string) []string {
	verb, rest, _ := strings.Cut(line, " ")
	switch verb {
	case "", "#":
		return nil
	case "expect", "never":
		found := slices.ContainsFunc(p.said, func(text string) bool {
			for part := range strings.SplitSeq(rest, " ... ") {
				var ok bool
				if _, text, ok = strings.Cut(text, part); !ok {
					return false
				}
			}
			return true
		})
		if found != (verb == "expect") {
			p.t.Errorf("%q fails on:\n%s", line, strings.Join(p.said[max(0, len(p.said)-40):], "\n"))
		}
		return nil
	}
	before := p.heads()
	p.said, p.shown = nil, nil
	line, p.quiet = strings.CutPrefix(line, "quietly ")
	for command := range strings.SplitSeq(line, ";") {
		p.do(strings.Fields(command))
	}
	if heads := p.heads(); heads != before {
		p.shown = append(p.shown, heads)
	}
	return p.shown
}

func (p *play) heads() string {
	text := "    ="
	for _, s := range p.Servers {
		text += fmt.Sprintf(" %s@%d:%s", s.Name(), s.Head().Position, s.Head().Hash.Short())
	}
	return text + "\n"
}

func (p *play) server(name string) *replicatest.Server {
	i := slices.IndexFunc(p.Servers[:], func(s *replicatest.Server) bool { return s.Name() == name })
	if i < 0 {
		p.t.Fatalf("%q is no command and holds no seat", name)
	}
	return p.Servers[i]
}

func (p *play) number(text string) uint64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		p.t.Fatal(err)
	}
	return n
}

func (p *play) between(from, to string) func(replicatest.Envelope) bool {
	a, b := p.server(from).Seat, p.server(to).Seat
	return func(e replicatest.Envelope) bool { return e.Seat == a && e.Message.Seat == b }
}

func (p *play) do(words []string) {
	switch words[0] {
	case "settle":
		p.Settle(p.cut...)
	case "join":
		p.Join(p.cut...)
	case "deliver":
		for _, e := range p.Take(p.between(words[1], words[2])) {
			p.Deliver(e)
		}
	case "force":
		for _, e := range p.Take(p.between(words[1], words[2])) {
			unverified := *e.Input
			unverified.Verified = false
			p.Deliver(replicatest.Envelope{Input: &unverified})
			p.held = append(p.held, e)
		}
	case "drop":
		p.Take(p.between(words[1], words[2]))
	case "hold":
		p.held = append(p.held, p.Take(p.between(words[1], words[2]))...)
	case "release":
		p.Flight, p.held = append(p.Flight, p.held...), nil
	case "cut":
		p.cut = append(p.cut, p.server(words[1]).Seat)
	case "heal":
		p.cut = nil
	case "status":
		for _, s := range p.Servers {
			v, role := s.View(), "has no leader"
			if v.Waiting {
				role = "waits to join"
			} else if v.Lead == s.Seat {
				role = "leads"
			} else if v.Lead != replica.NoSeat {
				role = "follows " + p.Servers[v.Lead].Name()
			}
			text := fmt.Sprintf("%s %s in term %d, log (%d, %d], commit %d, root %s", s.Name(), role, v.Term, v.Base, v.Last, v.Commit, v.Root.Short())
			p.said, p.shown = append(p.said, text), append(p.shown, "      "+text+"\n")
		}
	default:
		p.act(p.server(words[0]), words[1], words[2:])
	}
}

var localEvents = map[string]replica.LocalEvent{
	"tick": replica.Tick, "canvass": replica.Canvass, "campaign": replica.Campaign, "depose": replica.Depose, "forget": replica.Forget,
	"transfer": replica.Transfer, "reoffer": replica.Reoffer, "install": replica.Install, "rejoin": replica.Rejoin,
	"condemn": replica.Condemn, "checkpoint": replica.Checkpoint,
}

func (p *play) act(s *replicatest.Server, verb string, args []string) {
	switch verb {
	case "get":
		s.Serve(p.Get([]byte(args[0])))
	case "put", "delete":
		p.writes = append(p.writes, p.write(verb, args))
		s.Serve(p.writes[len(p.writes)-1])
	case "resend":
		s.Serve(p.writes[p.number(args[0])-1])
	case "fill":
		for range p.number(args[0]) {
			p.filled++
			s.Serve(p.write("put", []string{fmt.Sprint("fill", p.filled), "x", "client", "2", "seq", fmt.Sprint(p.filled), "done", fmt.Sprint(p.filled)}))
			p.Settle(p.cut...)
		}
	case "backup":
		p.backups[s.Seat] = s.Log
	case "restart":
		s.Restart()
	case "rollback":
		s.RestartFrom(p.backups[s.Seat])
	case "blank":
		s.OpenBlank(false)
	case "wipe":
		s.RestartFrom(replicatest.Log{})
	default:
		seat := replica.Seat(0)
		if len(args) > 0 {
			seat = p.server(args[0]).Seat
		}
		if localEvents[verb] == 0 {
			p.t.Fatalf("%q is no command", verb)
		}
		s.LogEvent(localEvents[verb], seat)
	}
}

func (p *play) write(verb string, args []string) replica.Request {
	q := replica.Request{Op: replica.Delete, Client: p.Client(0), Key: []byte(args[0]), Session: 1, Seq: uint64(len(p.writes) + 1)}
	if args = args[1:]; verb == "put" {
		q.Op, q.Value, q.Size, args = replica.Put, wire.Sum([]byte(args[0])), uint32(len(args[0])), args[1:]
		if string(q.Key) == "big" {
			q.Size = replica.MaxValue
		}
	}
	for option := range slices.Chunk(args, 2) {
		switch n := p.number(option[1]); option[0] {
		case "if":
			q.If, q.Expect = true, n
		case "client":
			q.Client = p.Client(int(n - 1))
		default:
			*map[string]*uint64{"session": &q.Session, "seq": &q.Seq, "done": &q.Done}[option[0]] = n
		}
	}
	return p.Sign(q)
}
