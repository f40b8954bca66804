package timemodel

import "slices"

// A pace holds the constants of the design by intervals.
type pace struct {
	span                    int64   // how far ahead a reserve is set, and the widest interval that counts
	gatewayPoll, serverPoll int64   // councillors poll as often as gateways
	drift, slew, margin     float64 // the margin must cover two drifts and one slew
}

var (
	truePace  = pace{2000 * ms, 100 * ms, 500 * ms, 0.001, 0.0025, 0.005}
	harshPace = pace{400 * ms, 40 * ms, 80 * ms, 0.05, 0.05, 0.17} // so that drift and lapses show in a short run
)

func scale(d int64, by float64) int64 { return int64(float64(d) * by) }

// A reply is a councillor's answer to a poll, with two moments by the reader's timer.
type reply struct {
	number, reserve, wall int64
	list                  int // of councillors, under which it promises
	hasLeft               bool
	round                 int // of the poll
	sent, received        int64
}

// A reader is any machine that polls the councillors.
type reader struct {
	*world
	rate      float64 // of its timer
	lost      int64   // the time for which its timer stood still
	out, back int64   // added to its polls and their replies
	knows     int     // the newest list of councillors that it has
	isCutFrom map[*councillor]bool
	replies   map[*councillor][]reply
	earliest  int64
	round     int // of its last poll
}

func (w *world) newReader(period int64) *reader {
	r := &reader{world: w, rate: 1 + w.drift*float64(2*w.IntN(2)-1), isCutFrom: map[*councillor]bool{}, replies: map[*councillor][]reply{}}
	w.readers = append(w.readers, r)
	due := w.Int64N(period)
	w.every(w.gatewayPoll, func() {
		if _, ok := r.read(); !ok || w.now >= due {
			r.poll()
		}
		for due <= w.now {
			due += period
		}
	})
	return r
}

func (r *reader) timer() int64 { return scale(r.now-r.lost, r.rate) }

func (r *reader) poll() {
	r.round++
	sent, round := r.timer(), r.round
	for _, k := range r.councillors {
		r.after(r.delay()+r.out, func() {
			if k.isDown || r.isCutFrom[k] {
				return
			}
			p := k.answer()
			r.after(r.delay()+r.back, func() {
				p.round, p.sent, p.received = round, sent, r.timer()
				isOld := func(o reply) bool { return p.received-o.received > r.span }
				r.replies[k] = append(slices.DeleteFunc(r.replies[k], isOld), p)
			})
		})
	}
}

// bounds returns what one reply says of its councillor's number now. The upper bound is never once the promise may be over.
func (r *reader) bounds(p reply) (lower, upper int64) {
	now, fast, slow := r.timer(), 1+r.margin, 1-r.margin
	switch r.without {
	case "from sending":
		p.sent = p.received
	case "from receiving":
		p.received = p.sent
	case "upper margin":
		fast = 1
	case "lower margin":
		slow = 1
	}
	lower, upper = p.number+scale(now-p.received, slow), p.number+scale(now-p.sent, fast)
	if r.has("lower cap") {
		lower = min(lower, p.reserve)
	}
	if upper >= p.reserve && r.has("upper lapses") {
		upper = never
	}
	return lower, upper
}

func (w *world) quorum(list int) int {
	if q := (len(w.lists[list])+1)/2 + 1; w.has("quorum") {
		return q
	}
	return (len(w.lists[list]) + 1) / 2
}

// read raises earliest, and returns latest if there is one.
func (r *reader) read() (latest int64, ok bool) { return r.readFrom(0) }

// readFrom is read by the polls from some round on.
func (r *reader) readFrom(round int) (latest int64, ok bool) {
	lowers, uppers := make([]int64, 0, 16), make([]int64, 0, 16)
	for _, k := range r.lists[r.knows] {
		lower, upper := int64(0), never
		for _, p := range r.replies[k] {
			if p.round >= round && (p.list == r.knows && !p.hasLeft || !r.has("one list")) {
				l, u := r.bounds(p)
				lower, upper = max(lower, l), min(upper, u)
			}
		}
		lowers, uppers = append(lowers, lower), append(uppers, upper)
	}
	slices.Sort(lowers)
	slices.Sort(uppers)
	q := r.quorum(r.knows)
	r.earliest, latest = max(r.earliest, lowers[len(lowers)-q]), uppers[q-1]
	ok = latest != never && (latest-r.earliest <= r.span || !r.has("narrow")) && (latest >= r.start || !r.has("start"))
	r.passed = max(r.passed, r.earliest)
	r.note(ok && latest < r.passed && r.lost == 0, fell)
	return latest, ok
}

// hold calls then once latest has reached n. It calls refuse if no honest machine can have given n.
func (r *reader) hold(n int64, then func(latest int64), refuse func()) {
	again := func() { r.hold(n, then, refuse) }
	switch latest, ok := r.read(); {
	case !ok:
		r.retry(never, again)
	case n > latest+r.span:
		refuse()
	case n > latest:
		r.retry(n-latest, again)
	default:
		then(latest)
	}
}

func (r *reader) withLatest(then func(int64)) { r.hold(0, then, nil) }

// withPolledLatest goes only by polls that it sends from now on, so it is right even if the timer has stood still.
func (r *reader) withPolledLatest(then func(int64)) {
	r.poll()
	round := r.round
	var latest int64
	r.until(func() (ok bool) { latest, ok = r.readFrom(round); return ok }, func() { then(latest) })
}

// waitOut calls then once earliest has reached n.
func (r *reader) waitOut(n int64, then func()) {
	if r.read(); r.earliest >= n {
		then()
	} else {
		r.retry(n-r.earliest, func() { r.waitOut(n, then) })
	}
}

func (r *reader) retry(d int64, do func()) { r.after(min(max(d, ms/50), 10*ms), do) }
