package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
)

// twins is a rogue server that follows no script, after "Twins: BFT Systems Made Robust"
// by Bano and others. It runs several processes of the unmodified server under one key,
// and every so often plays a random trick: it starts or stops one, or changes who talks
// to which. It knows nothing of the protocol, so it tries what nobody thought of.
type twins struct {
	*member
	processes []*process
	started   int // processes so far
	tricks    []trick
	gap       time.Duration // between tricks, at most
	restUntil time.Duration // it lets its last trick work until then
	stopped   bool          // it plays no more tricks

	// shown holds the process that each member talks to. One that has ended is silence.
	shown   map[*member]*process
	usual   *process // for the members that are not in shown
	conduct conduct
	// A patient rogue keeps what a process and a member say while they are apart, and delivers it when they meet.
	patient bool
	kept    []keptFrame
}

// A keptFrame waits for its process to be shown to its member.
type keptFrame struct {
	process *process
	other   *member
	deliver func()
}

// maxKept bounds those frames. Later ones are dropped.
const maxKept = 512

// conduct is how the rogue treats frames, until its next trick changes that.
type conduct struct {
	overhear bool    // every process hears everything
	shared   kindSet // any process may send these to anyone
	withheld kindSet // these do not leave
	ignored  kindSet // these do not arrive
	delayed  kindSet // these leave up to delay late
	delay    time.Duration
	forging  float64 // the chance that a frame to a victim is altered, and signed anew
	victims  []*member
}

// A kindSet has a bit for each type of frame, which is the first byte of its encoding.
type kindSet uint64

func (s kindSet) has(encoded []byte) bool { return s>>(encoded[0]%64)&1 != 0 }

func kindOf(f frame.Frame) kindSet {
	encoded, _ := frame.Encode(nil, f)
	return 1 << (encoded[0] % 64)
}

// someKinds draws none, a few, half or most of the types of frame.
func (w *world) someKinds() kindSet {
	a, b, c := w.rand.Uint64(), w.rand.Uint64(), w.rand.Uint64()
	return kindSet(pick(w, 0, a&b&c, a&b, a, a|b))
}

type trick struct {
	name string
	play func(*twins)
}

// maxTwins bounds the processes that a rogue runs at once.
const maxTwins = 4

// Most rogues know the first tricks, and each of the others with some chance. One that
// is soon proven guilty has little time for harm, so those that leave evidence are rare.
var (
	basicTricks = []trick{
		{"starts a twin", (*twins).startTwin},
		{"divides the union", (*twins).divide},
		{"shows one replica another process", (*twins).showOne},
	}
	quietTricks = []trick{
		{"shows each member any process", (*twins).showAny},
		{"swaps two processes", (*twins).swap},
		{"shows everyone one process", func(t *twins) { t.showAll(t.anyProcess()) }},
		{"restarts", func(t *twins) { t.restart(t.anyProcess().disk.Clone()) }},
		{"pleads loss", func(t *twins) { t.restart(t.anyPastDisk()) }},
		{"pauses a process", (*twins).pause},
		{"falls silent to one replica", func(t *twins) { t.shown[t.w.anyHolder()] = nil }},
		{"lets its processes overhear", func(t *twins) { t.conduct.overhear, t.conduct.shared = t.w.chance(0.5), t.w.someKinds() }},
		{"withholds", func(t *twins) { t.conduct.withheld = t.w.someKinds() }},
		{"ignores", func(t *twins) { t.conduct.ignored = t.w.someKinds() }},
		{"delays", func(t *twins) { t.conduct.delayed, t.conduct.delay = t.w.someKinds(), t.w.spell()/2 }},
		{"meddles", (*twins).meddle},
	}
	boldTricks = []trick{
		{"copies a running process", (*twins).fork},
		{"forges", (*twins).startForging},
		{"tampers with a process", (*twins).tamper},
	}
)

// recruit turns whole firms rogue.
func (w *world) recruit() {
	for recruited := 0; recruited < w.rogueFirms; {
		// Most often the holder of a seat 0, since a leader has most to lie about.
		first := w.seats(w.anyShard())[pick(w, 0, 0, 1, 2)]
		if w.chance(0.05) {
			first = pick(w, w.servers...)
		}
		if first.rogue {
			continue
		}
		recruited++
		for _, m := range w.members {
			if m.Firm != first.Firm {
				continue
			}
			m.rogue = true
			w.result.Plan += fmt.Sprint("; rogue ", m)
			if m.Server {
				m.twins = newTwins(m)
			}
		}
	}
}

func newTwins(m *member) *twins {
	w := m.w
	t := &twins{member: m, shown: map[*member]*process{}, gap: pick(w, 500*ms, sec, 2*sec, 4*sec), patient: w.chance(0.5)}
	t.tricks = slices.Concat(basicTricks, some(w, 0.35, quietTricks), some(w, 0.25, boldTricks))
	switch {
	case w.scripted:
		t.tricks = append(some(w, pick(w, 0, 0.3), t.tricks), trick{"follows a script", (*twins).followScript})
		t.gap *= 2 // a script needs time to strike
	case w.chance(0.2): // without twins it stays in good standing, and is often the leader
		t.tricks = append(some(w, 0.1, quietTricks), pick(w, boldTricks...))
	}
	return t
}

// begin starts the rogue's first process, unless it has done so.
func (t *twins) begin() {
	if t.started > 0 {
		return
	}
	t.restart(t.nextDisk)
	t.stopped = t.w.aimed() // it has one attack, and keeps to that
	if t.w.splits {         // until then it keeps its good standing
		t.restUntil = splitBy
	}
	t.w.after(t.w.between(0, t.w.storm/2), t.play)
}

func (t *twins) play() {
	w := t.w
	if t.stopped || t.retired {
		return
	}
	if len(t.processes) == 0 {
		t.restart(t.anyPastDisk())
	}
	if len(t.processes) > 0 && w.now >= t.restUntil {
		trick := pick(w, t.tricks...)
		w.count("tricks: " + trick.name)
		w.logf("%s %s", t, trick.name)
		t.backups = append(t.backups, t.anyProcess().disk.Clone())
		trick.play(t)
		t.reconnect()
	}
	w.after(max(t.restUntil-w.now, w.between(0, t.gap)), t.play)
}

// reconnect follows any change of who talks to which process.
func (t *twins) reconnect() {
	t.kept = slices.DeleteFunc(t.kept, func(k keptFrame) bool {
		meet := k.process == t.shownTo(k.other)
		if meet {
			t.w.after(0, k.deliver)
		}
		return meet || k.process.ended
	})
	var text string
	for _, m := range t.w.members {
		if t.w.Log != nil && m != t.member {
			text += fmt.Sprintf(" %s:%d", m, t.shownTo(m).numberOrZero())
		}
	}
	t.w.logf("%s shows%s; %+v", t, text, t.conduct)
}

func (p *process) numberOrZero() int {
	if p == nil || p.ended {
		return 0
	}
	return p.number
}

// chooseEnding decides what the rogue does once the other faults have ended.
func (t *twins) chooseEnding() {
	if t.w.aimed() {
		return
	}
	ending := pick(t.w, "goes on", "stays as it is", "stays as it is", "falls silent", "behaves", "behaves")
	t.w.logf("%s %s", t, ending)
	t.stopped = ending != "goes on"
	switch {
	case ending == "falls silent":
		t.endAll()
	case ending == "behaves" && len(t.processes) > 0:
		t.conduct = conduct{}
		t.restart(t.anyProcess().disk.Clone())
		if t.w.turnsAway {
			t.w.logf("%s turns every client away", t)
			t.conduct.ignored = kindOf(&frame.Requests{}) | kindOf(&frame.Relay{})
		}
	}
}

func (t *twins) anyProcess() *process { return pick(t.w, t.processes...) }

// anyPastDisk returns a copy of a disk that the rogue once had, or an empty one.
func (t *twins) anyPastDisk() *storage.Memory {
	if len(t.backups) == 0 || t.w.chance(0.3) {
		return storage.NewMemory()
	}
	return pick(t.w, t.backups...).Clone()
}

// anyDisk returns a copy of a disk that is in use, most often one that a replica has been shown.
func (t *twins) anyDisk() *storage.Memory {
	if len(t.processes) == 0 || t.w.chance(0.2) {
		return t.anyPastDisk()
	}
	return cmp.Or(t.shownTo(t.w.anyHolder()), t.anyProcess()).disk.Clone()
}

// adopt adds a process to those that run, in place of the oldest if there are too many.
func (t *twins) adopt(p *process) {
	if len(t.processes) == maxTwins {
		t.end(t.processes[0])
	}
	t.processes = append(t.processes, p)
	p.run()
}

// launch starts a process on a disk, and returns nil if it refuses to start.
func (t *twins) launch(disk *storage.Memory) *process {
	p := t.newProcess(t.w.rand.Uint64())
	t.started++
	p.number, p.disk, p.cacheBytes = t.started, disk, 1<<20
	if p.boot(); p.ended {
		return nil
	}
	t.adopt(p)
	return p
}

func (t *twins) end(p *process) {
	p.ended = true
	t.processes = slices.DeleteFunc(t.processes, func(q *process) bool { return q == p })
}

func (t *twins) endAll() {
	for len(t.processes) > 0 {
		t.end(t.processes[0])
	}
}

func (t *twins) restart(disk *storage.Memory) {
	t.endAll()
	t.showAll(t.launch(disk))
}

// startTwin starts one more process, and shows it to some.
func (t *twins) startTwin() { t.showSome(t.launch(t.anyDisk())) }

// fork copies a process with its memory, so that both go on with the same streams.
func (t *twins) fork() {
	original := t.anyProcess()
	t.started++
	if p := original.replicate(t.started); !p.ended {
		t.adopt(p)
		for _, m := range t.w.members {
			if t.shownTo(m) == original && t.w.chance(0.5) {
				t.shown[m] = p
			}
		}
	}
}

func (t *twins) pause() {
	if p := t.anyProcess(); !p.paused {
		p.paused = true
		t.w.after(t.w.spell(), p.resume)
	}
}

func (t *twins) followScript() {
	name := pick(t.w, rogue.Behaviours()...).Name
	t.order(t.anyProcess(), name)
}

func (t *twins) order(p *process, name string) {
	t.w.logf("%s is ordered: %s", p, name)
	p.do(func() {
		p.apply(func(q *process) { _ = q.core.(*rogue.Rogue).Order(name) }) // the name is that package's own
	})
}

func (t *twins) shownTo(m *member) *process {
	if p, chosen := t.shown[m]; chosen {
		return p
	}
	return t.usual
}

func (t *twins) showAll(p *process) {
	clear(t.shown)
	t.usual = p
}

func (t *twins) showSome(p *process) {
	for _, m := range some(t.w, 0.5, t.w.members) {
		t.shown[m] = p
	}
}

func (t *twins) showOne() { t.shown[t.w.anyHolder()] = t.anyProcess() }

func (t *twins) showAny() {
	for _, m := range t.w.members {
		if len(t.processes) > 0 {
			t.shown[m] = t.anyProcess()
		}
	}
}

// divide is a run of the Twins method: a few rounds, each with its own division of the union
// into two sides, and a twin on each. The network may keep the last two sides apart.
func (t *twins) divide() {
	w := t.w
	var pair [2]*process
	for i := range pair {
		if pair[i] = t.oldOrNewProcess(); pair[i] == nil {
			return
		}
	}
	rounds, longest := 1+w.rand.IntN(4), pick(w, 20*ms, 200*ms, sec)
	var round func()
	round = func() {
		side := some(w, 0.5, w.members)
		t.showAll(pair[0])
		for _, m := range side {
			t.shown[m] = pair[1]
		}
		t.reconnect()
		if rounds--; rounds > 0 {
			w.after(w.between(0, longest), round)
		} else if side = slices.DeleteFunc(side, func(m *member) bool { return m == t.member }); w.chance(0.5) {
			w.sunder(&cut{inside: side, bridge: t.member, out: true, in: true}, w.between(sec, 8*sec))
		}
	}
	round()
	t.restUntil = w.now + w.between(0, 6*sec)
}

// straddle forks a process, and puts one branch on each side of a partition that lasts for d. Neither side
// can prove that meanwhile. After a time the rogue may let some types of frame cross, or go back to its tricks.
func (t *twins) straddle(side []*member, d time.Duration) {
	w := t.w
	if len(t.processes) == 0 || t.stopped {
		return
	}
	original := cmp.Or(t.shownTo(side[0]), t.anyProcess())
	t.started++
	twin := original.replicate(t.started)
	if twin.ended {
		return
	}
	w.count("tricks: forks across a long partition")
	t.adopt(twin)
	t.showAll(original)
	for _, m := range side {
		t.shown[m] = twin
	}
	t.conduct, t.restUntil = conduct{}, w.now+w.between(d/2, 3*d)
	t.reconnect()
	w.after(w.between(d/3, d), func() {
		if !t.stopped {
			if t.conduct.shared = w.someKinds(); slices.ContainsFunc(w.honest(w.servers), func(m *member) bool { return m.process == nil }) {
				t.conduct.shared |= kindOf(&frame.ApprovalAsk{}) // if that is the arbiter, each side's move needs its leaver, who is on the other
			}
			t.reconnect()
		}
	})
}

func (t *twins) oldOrNewProcess() *process {
	if len(t.processes) > 0 && t.w.chance(0.3) {
		return t.anyProcess()
	}
	return t.launch(t.anyDisk())
}

// swap has the members that talk to one process talk to another, and the reverse.
func (t *twins) swap() {
	a, b := t.shownTo(t.w.anyHolder()), t.anyProcess()
	for _, m := range t.w.members {
		switch t.shownTo(m) {
		case a:
			t.shown[m] = b
		case b:
			t.shown[m] = a
		}
	}
}

// hear passes a frame that came for the rogue to the processes that it chooses.
func (t *twins) hear(sender *process, peer transport.Peer, b []byte) {
	if t.conduct.ignored.has(b) || t.retired {
		return
	}
	for _, p := range slices.Clone(t.processes) {
		t.pass(p, sender.member, t.conduct.overhear || t.conduct.shared.has(b), func() {
			p.do(func() {
				if p.checker.Charter().Member(sender.ID) != nil {
					p.receive(sender, peer, b)
				}
			})
		})
	}
}

// pass delivers a frame between a process and a member now, later or never.
func (t *twins) pass(p *process, other *member, regardless bool, deliver func()) {
	switch {
	case regardless || p == t.shownTo(other):
		deliver()
	case t.patient && other.Server && len(t.kept) < maxKept:
		t.kept = append(t.kept, keptFrame{p, other, deliver})
	}
}

// speak decides what becomes of a frame that one of the rogue's processes sends.
func (t *twins) speak(p *process, out frame.Outgoing, b []byte) {
	w, c := t.w, t.conduct
	if w.charter.Member(out.To.Member) == nil || t.retired || c.withheld.has(b) || isProof(out.Frame) {
		return
	}
	t.pass(p, w.member(out.To.Member), c.shared.has(b), func() {
		if w.chance(c.forging) && slices.Contains(c.victims, w.member(out.To.Member)) {
			b = p.forge(p.ID, out.To.Member, b)
		}
		if c.delayed.has(b) {
			w.after(w.between(0, c.delay), func() { p.transmit(out, b) })
		} else {
			p.transmit(out, b)
		}
	})
}

// isProof reports whether a frame would help to convict someone, as a rogue never does.
func isProof(f frame.Frame) bool {
	e, ok := f.(*frame.Evidence)
	if ok {
		_, ok = e.Item.(evidence.Proof)
	}
	return ok
}
