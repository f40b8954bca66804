package rogue

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// These are the orders to draw a few habits, and keep to them until the next order. Each habit alters, splits, repeats or withholds
// one kind of frame or statement, towards some peers. They last, since a rogue that only flipped coins would soon let a shard through by luck.
const (
	Random        = "random"
	RandomAndBold = "random-and-bold" // also some that may convict it
)

// A gambler is a rogue with a source of chance, which it has seeded from its host's.
type gambler struct {
	*Rogue
	*rand.Rand
}

func oneOf[T any](g gambler, among ...T) T { return among[g.IntN(len(among))] }

// A habit is one way to misbehave, with parts that are drawn when it begins.
type habit struct {
	name  string
	begin func(gambler) conduct
}

// Unless it is bold it has one of these, so that its peers have something to get over.
var obstacles = []habit{
	{"withholds statements", withholdStatements}, {"withholds entries", withholdEntries}, {"ignores frames", ignoreFrames},
	{"withholds all", func(g gambler) conduct { return withholdEntries(g).then(conduct{say: withhold[*epoch.Vouch](g.Rogue)}) }},
	{"divides members", divideMembers}, {"divides members", divideMembers}, {"settles above writes", settleAboveWrites},
}

// Those would meet nobody while it has no seat. It can only be asked to take one.
var candidatesObstacles = []habit{{"withholds statements", withholdStatements}, {"speaks as ghosts", speakAsGhosts}, {"speaks as ghosts", speakAsGhosts}}

// No proof comes of these, so only the policy can end them.
var quietHabits = []habit{
	{"drops frames", dropFrames}, {"delays frames", delayFrames}, {"repeats frames", repeatFrames}, {"gives watermarks", giveWatermarks},
	{"withholds statements", withholdStatements}, {"ignores frames", ignoreFrames},
	{"alters pings", alterPings}, {"alters reports", alterReports}, {"alters reports", alterReports}, {"speaks as ghosts", speakAsGhosts},
	{"speaks as ghosts", speakAsGhosts}, {"alters pings", alterPings},
	{"quarrels", func(g gambler) conduct { return g.quarrel() }}, {"lengthens ledgers", func(g gambler) conduct { return longerLedger(g.Rogue) }},
	{"garbles", func(g gambler) conduct { return garble(g.Rogue) }},
}

// These may convict it, which does not by itself let the others close.
var boldHabits = []habit{{"splits entries", splitEntries}, {"splits entries", splitEntries}, {"sends decoys", sendDecoys}, {"alters promises", alterPromises}}

func (r *Rogue) atRandom(chief []habit) conduct {
	g := gambler{r, rand.New(rand.NewChaCha8(r.randomHash()))}
	if len(r.held()) == 0 {
		chief = candidatesObstacles
	}
	var habits []habit
	for range g.IntN(4) {
		habits = append(habits, oneOf(g, quietHabits...))
	}
	for range 1 + g.IntN(2) {
		habits = append(habits, oneOf(g, chief...))
	}
	if g.IntN(2) == 0 {
		habits = append(habits, habit{"closes no epoch", closeNoEpoch})
	}
	g.Shuffle(len(habits), func(i, j int) { habits[i], habits[j] = habits[j], habits[i] })
	var all conduct
	for _, h := range habits {
		r.setup.Logger.Info("the rogue has a habit", "habit", h.name)
		all = all.then(h.begin(g))
	}
	return all.then(conduct{tick: func() { r.struck = true }})
}

// then returns a conduct in which whatever the first lets pass goes through the second.
func (c conduct) then(next conduct) conduct {
	return conduct{
		hear: chained(c.hear, next.hear), send: chained(c.send, next.send), say: chained(c.say, next.say),
		lead: func(o offer) bool { return c.lead != nil && c.lead(o) || next.lead != nil && next.lead(o) },
		tick: func() {
			for _, tick := range []func(){c.tick, next.tick} {
				if tick != nil {
					tick()
				}
			}
		},
	}
}

func chained[P any, T comparable](hooks ...func(P, T) T) func(P, T) T {
	return func(peer P, passing T) T {
		var none T
		for _, hook := range hooks {
			if hook != nil && passing != none {
				passing = hook(peer, passing)
			}
		}
		return passing
	}
}

// some returns a test that holds for about one value in so many, and always gives the same for one value.
func some[T comparable](g gambler, oneIn int) func(T) bool {
	drawn := map[T]bool{}
	return func(v T) bool {
		if _, isDrawn := drawn[v]; !isDrawn {
			drawn[v] = g.IntN(oneIn) == 0
		}
		return drawn[v]
	}
}

// victims picks all members, or about half of them.
func (g gambler) victims() func(charter.ID) bool { return some[charter.ID](g, oneOf(g, 1, 2)) }

// aim picks some types of frame or statement, towards some members, always or by chance.
func (g gambler) aim(typesInOne int) func(charter.ID, any) bool {
	isVictim, isOfType, oneIn := g.victims(), some[reflect.Type](g, typesInOne), oneOf(g, 1, 1, 1, 2)
	return func(id charter.ID, v any) bool {
		return isVictim(id) && isOfType(reflect.TypeOf(v)) && g.IntN(oneIn) == 0
	}
}

// period returns a time from one tick to a few time-outs.
func (g gambler) period() time.Duration { return 20 * time.Millisecond << g.IntN(8) }

func dropFrames(g gambler) conduct {
	isHit := g.aim(4)
	return conduct{send: func(peer transport.Peer, f frame.Frame) frame.Frame {
		if isHit(peer.Member, f) {
			return nil
		}
		return f
	}}
}

func ignoreFrames(g gambler) conduct { return conduct{hear: dropFrames(g).send} }

func delayFrames(g gambler) conduct {
	isHit, delay := g.aim(3), g.period()
	return conduct{send: func(to transport.Peer, f frame.Frame) frame.Frame {
		if !isHit(to.Member, f) {
			return f
		}
		g.after(delay, g.copyOf(to, f))
		return nil
	}}
}

// repeatFrames sends some of the last that it has sent again and again.
func repeatFrames(g gambler) conduct {
	const kept, atOnce = 32, 4
	var repeats []func()
	isHit := g.aim(2)
	return conduct{send: func(to transport.Peer, f frame.Frame) frame.Frame {
		if isHit(to.Member, f) {
			repeats = slices.Insert(repeats[:min(len(repeats), kept)], 0, g.copyOf(to, f))
		}
		return f
	}, tick: g.every(g.period(), func() {
		for range min(len(repeats), atOnce) {
			oneOf(g, repeats...)()
		}
	})}
}

// copyOf returns what sends a frame later, as it is now. The Node may use its parts again meanwhile.
func (g gambler) copyOf(to transport.Peer, f frame.Frame) (send func()) {
	encoded, _ := frame.Encode(f)
	return func() {
		if again, err := frame.Decode(g.setup.Checker, g.self.Server, encoded); err == nil {
			g.setup.Send(to, again)
		}
	}
}

func withholdStatements(g gambler) conduct {
	isHit := g.aim(2)
	return conduct{say: func(to charter.ID, s epoch.Statement) epoch.Statement {
		if isHit(to, s) {
			return nil
		}
		return s
	}}
}
