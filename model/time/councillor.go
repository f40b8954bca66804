package timemodel

import "slices"

const leap = 50 * ms // a councillor that is further behind jumps

// A councillor keeps one firm's number, in the design by intervals.
type councillor struct {
	*reader
	isRogue, isDown bool
	starts          int
	wallError       int64
	base, baseAt    int64   // its number, at a moment by its timer
	speed           float64 // against its timer

	// These are on its disk.
	synced, reserve int64
	list            int
	hasLeft         bool
}

func (w *world) newCouncillor() *councillor {
	k := &councillor{reader: w.newReader(w.gatewayPoll), speed: 1}
	w.councillors = append(w.councillors, k)
	w.every(w.gatewayPoll/2, k.step)
	return k
}

func (k *councillor) uncapped() int64 { return k.base + scale(k.timer()-k.baseAt, k.speed) }
func (k *councillor) number() int64   { return min(k.uncapped(), k.reserve) }

func (k *councillor) answer() reply {
	p := reply{number: k.number(), reserve: k.reserve, wall: year + k.now + k.wallError, list: k.list, hasLeft: k.hasLeft}
	if k.isRogue {
		lie := k.lies[k.IntN(len(k.lies))]
		p.number, p.reserve, p.wall = p.number+lie, p.number+lie+day, p.wall+lie
		p.list, p.hasLeft = max(0, len(k.lists)-1-k.IntN(2)), false
	}
	return p
}

// step renews the promise, or lets it run out in order to jump, to wait or to leave a list.
func (k *councillor) step() {
	if k.isDown {
		return
	}
	n, isFree := k.number(), k.number() == k.reserve
	target, speed, waits := k.steer(n)
	if isFree && !waits {
		n = max(k.uncapped(), target)
	} else if target > n+leap && !k.has("jump waits") {
		n = target
	}
	if k.list < k.knows && (isFree || !k.has("leave waits")) {
		k.hasLeft = true
		if start, ok := k.handover(); ok {
			n, k.list, k.hasLeft = max(n, start), k.knows, false
		}
	}
	k.base, k.baseAt, k.speed, k.reserve = n, k.timer(), speed, max(k.reserve, n)
	if k.list == k.knows && target <= n+leap && !waits && k.reserve-n <= k.span*3/4 {
		k.synced, k.reserve = n, n+k.span
	}
}

// handover returns where to start under a new list: above a quorum of the old one that has left it, or of the new one that has started.
func (k *councillor) handover() (start int64, ok bool) {
	if !k.has("handover") {
		return 0, true
	}
	for list := k.knows - 1; list <= k.knows; list++ {
		var numbers []int64
		for _, p := range k.lastReplies(k.lists[list]) {
			if p.list == k.knows || list < k.knows && (p.hasLeft || !k.has("have left")) {
				numbers = append(numbers, p.number)
			}
		}
		slices.Sort(numbers)
		if q := k.quorum(list); len(numbers) >= q && numbers[q-1]-numbers[len(numbers)-q] <= k.span {
			return numbers[q-1], true
		}
	}
	return 0, false
}

func (k *councillor) lastReplies(of []*councillor) (last []reply) {
	for _, other := range of {
		if all := k.replies[other]; len(all) > 0 && k.timer()-all[len(all)-1].received < k.span {
			last = append(last, all[len(all)-1])
		}
	}
	return last
}

// steer is policy. It follows two councillors or a quorum of wall clocks, waits if it is alone ahead, and else leans to the middle.
func (k *councillor) steer(n int64) (target int64, speed float64, waits bool) {
	var numbers, middles, walls []int64
	for _, p := range k.lastReplies(k.lists[k.list]) {
		lower, _ := k.bounds(p)
		age := k.timer() - (p.sent+p.received)/2
		numbers, middles, walls = append(numbers, lower), append(middles, p.number+age), append(walls, p.wall+k.timer()-p.received)
	}
	heard, q := len(numbers), k.quorum(k.list)
	if heard < q {
		return 0, 1, false
	}
	slices.Sort(numbers)
	slices.Sort(middles)
	slices.Sort(walls)
	target = max(numbers[heard-2], walls[heard-q], k.start)
	if k.steersWildly {
		return max(target, n+k.Int64N(leap*5/4)), 1 + k.slew*float64(2*k.IntN(2)-1), k.oneIn(4)
	}
	aim := (middles[heard/2] + middles[(heard-1)/2]) / 2
	aim += min(max(walls[heard-q]-aim, -ms/2), ms/2)
	return target, 1 + k.slew*min(max(float64(aim-n)/float64(ms), -1), 1), n > target+k.span/2
}

// restart takes a councillor down for so long. It then waits out whatever it may have promised.
func (k *councillor) restart(outage int64) {
	k.isDown = true
	k.starts++
	if k.has("restart waits") {
		outage += scale(k.span, (1+k.margin)/k.rate)
	}
	starts := k.starts
	k.after(outage, func() {
		if k.starts != starts {
			return
		}
		if !k.has("from reserve") {
			k.reserve = k.synced
		}
		clear(k.replies)
		k.isDown, k.base, k.baseAt = false, k.reserve, k.timer()
	})
}

// amend gives some councillors new keys, and sets the number of firms. Each machine hears of that within the given time.
func (w *world) amend(firms int, within int64, isReplaced func(firm int) bool) {
	v := len(w.lists)
	var list []*councillor
	for firm := range firms {
		if old := w.lists[v-1]; firm < len(old) && !isReplaced(firm) {
			list = append(list, old[firm])
			continue
		}
		k := w.newCouncillor()
		k.isRogue, k.knows, k.list, k.hasLeft = w.rogues && firm == 0, v, v-1, true
		list = append(list, k)
	}
	w.lists = append(w.lists, list)
	for _, r := range w.readers {
		w.after(w.Int64N(within), func() { r.knows = max(r.knows, v) })
	}
}

// amendAtRandom replaces one lost disk, or changes any councillors and firms. It does nothing while a change is under way.
func (w *world) amendAtRandom() {
	v := len(w.lists) - 1
	list := w.lists[v]
	if v == 2 || slices.ContainsFunc(list, func(k *councillor) bool { return k.list < v }) {
		return
	}
	if lost := w.IntN(len(list)); w.oneIn(2) && len(list) > w.quorum(v)+1 {
		list[lost].restart(year)
		w.amend(len(list), 2*w.span, func(firm int) bool { return firm == lost })
	} else {
		rarity := 1 + w.IntN(3)
		w.amend(4+w.IntN(6), 2*w.span, func(int) bool { return w.oneIn(rarity) })
	}
}

// troubleTime does one random harm to councillors, wall clocks or polls.
func (w *world) troubleTime() {
	list, r := w.lists[len(w.lists)-1], w.readers[w.IntN(len(w.readers))]
	switch n := w.IntN(24); {
	case n < 1:
		for _, k := range list {
			k.wallError = w.Int64N(60*day) - 30*day
			k.restart(w.Int64N(w.span / 2))
		}
	case n < 4:
		list[w.IntN(len(list))].restart(w.Int64N(w.span / 2))
	case n < 6:
		by := []int64{-day, -w.span / 2, w.span / 2, day}[w.IntN(4)]
		for _, k := range list {
			k.wallError += by
		}
	case n < 8:
		w.amendAtRandom()
	case n < 16:
		r.out, r.back = w.Int64N(2)*w.Int64N(w.span/2), w.Int64N(2)*w.Int64N(w.span/2)
	default:
		for _, k := range list {
			r.isCutFrom[k] = w.oneIn(3)
		}
	}
}

// found starts the councillors at zero, with every reader, and plays until they have settled.
func (w *world) found() {
	w.lists, w.lies = make([][]*councillor, 1), []int64{-day, -w.span / 4, 0, w.span / 4, day}
	for firm := range w.firms {
		w.lists[0] = append(w.lists[0], w.newCouncillor())
		w.lists[0][firm].isRogue = w.rogues && firm == 0
		w.lists[0][firm].wallError = w.Int64N(80*ms) - 40*ms
		if w.hostile {
			w.lists[0][firm].wallError = w.Int64N(60*day) - 30*day
		}
	}
	for _, g := range w.gateways {
		g.clock = w.newReader(w.gatewayPoll)
	}
	for i := 0; i < keyCount; i += 2 {
		for m := range 3 {
			w.keys[i].shard.clocks[m] = w.newReader(w.serverPoll)
		}
	}
	w.playFor(3 * w.span)
}
