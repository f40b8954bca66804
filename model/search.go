// Package model is an explicit-state model checker for one shard: three members sign
// every result, and any two close an epoch through the council. It shares no code with
// the product, and is run by its tests. README.md says what it checks and what it leaves out.
package model

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
)

// A scenario bounds a search.
type scenario struct {
	inputs    string // the letters that ledgers are made of
	depth     int    // entries in a ledger; as many as there are inputs if zero
	maxEpochs uint8
	servers   uint8 // 4 if zero
	maxSigned uint8 // honest signatures on the successors of one epoch; 2 if zero
	direct    bool  // clients make direct reads
	deletes   bool  // servers delete their copies
	takes     bool  // members that have restarted take their peers' longer ledgers
	asksAgain bool  // a direct read may ask a member a second time
	strands   bool  // members that lack the base may stop
	thaws     bool  // servers give up copies of the first era that are said to have been kept
	leases    bool  // the firms name a base whoever still runs, and the named servers wait
	recovery  recovery

	maxRogues                 int
	maxCrashes, maxDiskFaults uint8
	kinds                     diskFault

	// lineUps narrows the search, to reach a deep attack quickly. It gives the servers of each epoch after the first,
	// leader first, and perhaps its base, like "ABD ADE[x]". The first placement of the rogues is then the only one.
	lineUps string

	// Assumptions. States that break them are left out.
	soundCloser bool // each epoch has one, and liveness is asked only of two sound members
	roguesApart bool // no epoch seats two
	maxHurt     int  // faulty servers since the shard was last whole, if not zero

	check property // everything if zero
}

// A search is of one scenario, with all the rules or with one switched off.
type search struct {
	scenario
	*tree
	off    *rule
	wanted []string // the scenario's line-ups
}

// An outcome has the number of states that a search visited, and the attack in words if it found one.
type outcome struct {
	states int
	attack string
}

func newSearch(s scenario, off *rule) *search {
	s.servers, s.maxSigned, s.check = cmp.Or(s.servers, 4), cmp.Or(s.maxSigned, 2), cmp.Or(s.check, everything)
	wanted := strings.Fields(s.lineUps)
	s.maxEpochs = cmp.Or(s.maxEpochs, uint8(1+len(wanted)))
	return &search{scenario: s, tree: newTree(s.inputs, cmp.Or(s.depth, len(s.inputs)), off), off: off, wanted: wanted}
}

// In epoch 0, A leads, B and C follow, and D and E are outside. Each of those two pairs is symmetric.
var placementsOfRogues = [...][]group{0: {0}, 1: {0b1, 0b100, 0b1000}, 2: {0b101, 0b110, 0b1001, 0b1100}}

func (s *search) starts() (states []state) {
	placements := placementsOfRogues[s.maxRogues]
	if s.lineUps != "" {
		placements = placements[:1]
	}
	for _, rogues := range placements {
		w := world{search: s}
		w.rogues, w.epochs[0].seats = rogues, [3]member{{server: 0}, {server: 1}, {server: 2}}
		for server := range s.servers {
			if rogues.has(server) {
				continue
			}
			w.processes[server] = process{member: member{server: server}, disk: disk{incarnations: 1}, running: true}
			if w.epochs[0].has(server) {
				w.processes[server].disk.entries = only(empty)
			}
		}
		if rogues>>s.servers == 0 && w.settle() {
			states = append(states, w.state)
		}
	}
	return states
}

// allows reports whether the scenario lets the council certify this epoch.
func (s *search) allows(number uint8, e *epoch) bool {
	if len(s.wanted) == 0 {
		return true
	}
	wanted := s.wanted[number-1]
	for seat, m := range e.seats {
		if wanted[seat] != 'A'+m.server {
			return false
		}
	}
	base := wanted[len(e.seats):]
	return base == "" || base == "["+s.text[e.base]+"]"
}

func (s *search) newStepper() *stepper { return &stepper{from: world{search: s}} }

var hashSeed = maphash.MakeSeed()

func (s *state) hash() uint64 { return maphash.Comparable(hashSeed, *s) }

// A queue of states is kept in chunks, so that it gives memory back as it is read.
type queue [][]state

func (q *queue) push(s *state) {
	const chunk = 1024
	if n := len(*q); n == 0 || len((*q)[n-1]) == chunk {
		*q = append(*q, make([]state, 0, chunk))
	}
	last := &(*q)[len(*q)-1]
	*last = append(*last, *s)
}

func (q *queue) drain(yield func(*state) bool) {
	for len(*q) > 0 {
		chunk := (*q)[0]
		(*q)[0], *q = nil, (*q)[1:]
		for i := range chunk {
			if !yield(&chunk[i]) {
				return
			}
		}
	}
}

// exhaust visits every state, breadth first. So the attack that it finds is a shortest one.
func (s *search) exhaust() outcome {
	var waiting queue
	cameFrom := map[uint64]uint64{}
	for _, start := range s.starts() {
		cameFrom[start.hash()] = 0
		waiting.push(&start)
	}
	var here, bad uint64
	steps, visit := s.newStepper(), func(_ step, w *world) {
		hash := w.hash()
		if _, seen := cameFrom[hash]; seen {
			return
		}
		cameFrom[hash] = here
		waiting.push(&w.state)
		if w.verdict() != none {
			bad = hash
		}
	}
	for from := range waiting.drain {
		here = from.hash()
		if steps.run(from, visit); bad == 0 {
			continue
		}
		var trace []uint64
		for hash := bad; hash != 0; hash = cameFrom[hash] {
			trace = slices.Insert(trace, 0, hash)
		}
		return outcome{len(cameFrom), s.explain(trace)}
	}
	return outcome{states: len(cameFrom)}
}

// wander takes random walks. Each weighs the kinds of step anew, so that
// some are calm and get far, and others are full of faults.
func (s *search) wander(seed uint64, walks int) (o outcome) {
	const stepsInWalk = 120
	random, starts, steps := rand.New(rand.NewPCG(seed, 0)), s.starts(), s.newStepper()
	for range walks {
		w := world{s, starts[random.IntN(len(starts))]}
		weights, trace := map[string]float64{vouches: 100, syncs: 100, learns: 60}, []uint64{w.hash()}
		for len(trace) <= stepsInWalk && w.stepAtRandom(steps, weights, random) {
			o.states++
			if trace = append(trace, w.hash()); w.verdict() != none {
				o.attack = s.explain(trace)
				return o
			}
		}
	}
	return o
}

// stepAtRandom reports whether there was any step to take.
func (w *world) stepAtRandom(steps *stepper, weights map[string]float64, random *rand.Rand) bool {
	from, best := w.state, 0.0
	steps.run(&from, func(st step, to *world) {
		if weights[st.text] == 0 {
			weights[st.text] = float64(int(1) << random.IntN(8))
		}
		if score := weights[st.text] / random.ExpFloat64(); score > best && to.state != from {
			w.state, best = to.state, score
		}
	})
	return best > 0
}

// explain replays the states that have these hashes, and puts the steps into words.
func (s *search) explain(trace []uint64) string {
	starts, steps := s.starts(), s.newStepper()
	w := world{s, starts[slices.IndexFunc(starts, func(s state) bool { return s.hash() == trace[0] })]}
	var lines []string
	for server := range s.servers {
		if w.rogues.has(server) {
			lines = append(lines, fmt.Sprintf("%c is a rogue", 'A'+server))
		}
	}
	for _, hash := range trace[1:] {
		before, taken := w.state, step{}
		steps.run(&before, func(st step, to *world) {
			if to.hash() == hash {
				w.state, taken = to.state, st
			}
		})
		lines = append(lines, w.describe(taken, &before))
	}
	return strings.Join(append(lines, "So "+violations[w.verdict()].text+"."), "\n")
}

func (w *world) describe(st step, before *state) string {
	text := fmt.Sprint(st.who, " ", strings.ReplaceAll(st.text, "NUMBER", fmt.Sprint(st.argument)))
	if strings.Contains(text, "LEDGER") {
		text = strings.ReplaceAll(text, "LEDGER", w.text[st.argument])
	}
	if e := &w.epochs[w.last]; w.last > before.last {
		text = fmt.Sprintf("The council certifies epoch %d of era %d: %v, base [%s]", w.last, e.era, e.seats, w.text[e.base])
	}
	for history, newest := range w.newest {
		if newest != before.newest[history] {
			text += fmt.Sprintf("; a client accepts [%s]", w.text[newest])
		}
	}
	return text
}
