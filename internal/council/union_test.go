//go:build unix

package council_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/council"
	"quayside.example/ledgerwatch/internal/council/counciltest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// TestMain is also a councillor's program, which runs until its input ends.
func TestMain(m *testing.M) {
	dir := os.Getenv("COUNCILLOR_FOLDER")
	if dir == "" {
		os.Exit(m.Run())
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	file, _ := os.ReadFile(dir + ".json")
	c, _ := charter.Parse(file)
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	if err := council.Run(ctx, council.Config{Charter: c, Dir: dir, Logger: logger}); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
}

// A union is councillors in processes of their own. The test plays its servers, and fails if
// they are ever sent an uncertified epoch, two epochs of one number, or two roots for one height.
type union struct {
	t       *testing.T
	checker *charter.Checker
	seats   []*seat
	keys    []*keys.Private
	servers map[charter.ID]*transport.Transport

	mu       sync.Mutex
	changed  chan struct{}
	present  []uint64 // by shard
	epochs   map[[2]uint64]epoch.Epoch
	roots    map[uint64]wire.Hash
	polled   map[charter.ID]*frame.Decisions
	hearTime func(from charter.ID, reply clock.Reply)
}

type seat struct {
	dir   string
	cmd   *exec.Cmd
	input io.Closer
	ended chan struct{}
}

func address(t *testing.T) string {
	a, release, err := lab.ReserveAddress()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return a
}

func newUnion(t *testing.T, firms, shards int) *union {
	u := &union{
		t: t, servers: map[charter.ID]*transport.Transport{}, changed: make(chan struct{}, 1), present: make([]uint64, shards),
		epochs: map[[2]uint64]epoch.Epoch{}, roots: map[uint64]wire.Hash{}, polled: map[charter.ID]*frame.Decisions{},
	}
	c, private := chartertest.New(firms, firms, 0, shards, func(d *charter.Draft) {
		d.Rules = charter.FifthRules
		for i := range firms {
			d.Servers[i].Address = address(t)
			d.Councillors[i].Address, d.Councillors[i].Key = address(t), u.newSeat()
		}
	})
	u.keys = private
	u.playServers(c)
	return u
}

// playServers has the test speak for those of a union from now on.
func (u *union) playServers(c *charter.Charter) {
	for _, net := range u.servers {
		net.Close()
	}
	u.checker = charter.NewChecker(c)
	for _, id := range c.Servers() {
		net, err := transport.Open(transport.Config{Charter: c, Amended: u.checker.Charter, Key: u.keys[id], Receive: u.receive})
		if err != nil {
			u.t.Fatal(err)
		}
		u.servers[id] = net
		u.t.Cleanup(func() { net.Close() })
	}
}

// newSeat makes a councillor's folder, and returns its key.
func (u *union) newSeat() string {
	s := &seat{dir: filepath.Join(u.t.TempDir(), "council")}
	key, err := council.Init(s.dir)
	if err != nil {
		u.t.Fatal(err)
	}
	u.seats = append(u.seats, s)
	u.t.Cleanup(func() {
		if s.kill(); u.t.Failed() {
			said, _ := os.ReadFile(s.dir + ".log")
			u.t.Logf("%s:\n%s", s.dir, said[max(0, len(said)-2500):])
		}
	})
	return key.String()
}

// start gives a councillor the charter as it is at that one's first start.
func (u *union) start(s *seat, env ...string) {
	if s.cmd == nil {
		os.WriteFile(s.dir+".json", u.checker.Charter().File(), 0o600)
	}
	log, _ := os.OpenFile(s.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	defer log.Close()
	cmd, ended := exec.Command(os.Args[0]), make(chan struct{})
	cmd.Env, cmd.Stderr = append(env, "COUNCILLOR_FOLDER="+s.dir, "GORACE=halt_on_error=1 atexit_sleep_ms=0"), log
	s.input, _ = cmd.StdinPipe()
	if err := cmd.Start(); err != nil {
		u.t.Fatal(err)
	}
	s.cmd, s.ended = cmd, ended
	go func() {
		defer close(ended)
		if cmd.Wait(); cmd.ProcessState.ExitCode() > 1 {
			u.t.Errorf("%s ended with %v", s.dir, cmd.ProcessState)
		}
	}()
}

func (u *union) startAll(env ...string) {
	for _, s := range u.seats {
		u.start(s, env...)
	}
}

func (s *seat) kill() {
	if s.cmd != nil {
		s.cmd.Process.Kill()
		<-s.ended
	}
}

func (u *union) killAll() {
	for _, s := range u.seats {
		s.cmd.Process.Kill()
	}
	for _, s := range u.seats {
		<-s.ended
	}
}

func (u *union) receive(from transport.Peer, _ transport.Lane, b []byte) {
	f, err := frame.Decode(u.checker, from.Member, b)
	if told, ok := f.(*frame.Time); ok {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.hearTime(from.Member, told.Reply)
		return
	}
	d, ok := f.(*frame.Decisions)
	if !ok {
		u.t.Errorf("a councillor sent %+v, %v", f, err)
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, a := range d.Amendments {
		if c, err := u.checker.Charter().Amend(a); err == nil {
			u.checker.Learn(c)
		}
	}
	for _, e := range d.Epochs {
		u.take(e)
	}
	if d.Polled {
		u.polled[from.Member] = d
	}
	select {
	case u.changed <- struct{}{}:
	default:
	}
}

func (u *union) take(e *epoch.Certified) {
	c, place := e.Decision.Certificate, [2]uint64{uint64(e.Shard), e.Number}
	if root, ok := u.roots[c.Height]; ok && root != c.Root {
		u.t.Errorf("two roots for height %d", c.Height)
	}
	u.roots[c.Height] = c.Root
	switch known, ok := u.epochs[place]; {
	case ok && known != e.Epoch:
		u.t.Errorf("two epochs for %v", place)
	case ok || c.Version > u.checker.Charter().Version():
	case e.Check(u.checker) != nil:
		u.t.Error(e.Check(u.checker))
	default:
		u.epochs[place], u.present[e.Shard] = e.Epoch, max(u.present[e.Shard], e.Number)
	}
}

func (u *union) tellCouncil(server charter.ID, f frame.Frame) {
	b, tally := frame.Encode(f)
	for _, id := range u.checker.Charter().Councillors() {
		u.servers[server].Send(transport.Peer{Member: id}, transport.Fast, b, tally)
	}
}

// repeat does something twice a second until a condition holds.
func (u *union) repeat(what string, do func(), until func() bool) {
	u.t.Helper()
	again, end := time.Tick(500*time.Millisecond), time.After(time.Minute)
	for do(); ; {
		u.mu.Lock()
		done := until()
		u.mu.Unlock()
		if done {
			return
		}
		select {
		case <-u.changed:
		case <-again:
			do()
		case <-end:
			u.t.Fatal("waited in vain for", what)
		}
	}
}

// propose returns a function by which the closers of the first so many shards propose an epoch of that number.
// Proposals with different incarnations are rivals.
func (u *union) propose(shards int, number uint64, incarnation byte) func() {
	c := u.checker.Charter()
	var epochs []epoch.Epoch
	for s := range charter.Shard(shards) {
		e := epochtest.AtHome(c, s, number)
		e.Era = epoch.First(c, s).Era
		e.Seats[2] = epochtest.Process(e.Seats[2].Server, incarnation)
		epochs = append(epochs, e)
	}
	byCloser := map[charter.ID][]*closing.Proposal{}
	for _, p := range counciltest.Proposals(c, epochs...) {
		for _, closer := range p.Next.Seats[:2] {
			byCloser[closer.Server] = append(byCloser[closer.Server], p)
		}
	}
	return func() {
		for id, list := range byCloser {
			u.tellCouncil(id, &frame.Propose{Proposals: list})
		}
	}
}

// advance takes the first so many shards to an epoch, and returns how long the council took.
func (u *union) advance(shards int, number uint64) time.Duration {
	u.t.Helper()
	send := u.propose(shards, number, 0)
	began := time.Now()
	u.repeat(fmt.Sprint("epoch ", number), send, func() bool { return slices.Min(u.present[:shards]) >= number })
	return time.Since(began)
}

// awaitVoting waits until each councillor votes, and can show every shard's present epoch under the newest councillors.
func (u *union) awaitVoting() {
	u.t.Helper()
	poll := &frame.Poll{Since: 1 << 60}
	for s := range charter.Shard(len(u.present)) {
		poll.Shards = append(poll.Shards, s)
	}
	u.mu.Lock()
	clear(u.polled)
	u.mu.Unlock()
	u.repeat("all to vote", func() { u.tellCouncil(1, poll) }, func() bool {
		c := u.checker.Charter()
		for _, id := range c.Councillors() {
			d, shown := u.polled[id], make([]uint64, len(u.present))
			if d == nil || !d.Voting {
				return false
			}
			for _, e := range d.Epochs {
				if e.Check(u.checker) == nil && slices.Equal(c.At(e.Decision.Certificate.Version).Councillors(), c.Councillors()) {
					shown[e.Shard] = e.Number
				}
			}
			if !slices.Equal(shown, u.present) {
				return false
			}
		}
		return true
	})
}
