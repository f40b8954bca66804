// Package clock tells each machine the union's time as an interval, from earliest to latest.
//
// Each councillor has a [Keeper], whose number never falls. Its [Reply] to a poll promises that the number follows the councillor's
// timer up to a reserve, which is on its disk. Only there may it jump or wait. So a [Reader] can bound each number between polls.
// Latest is above the numbers of one quorum, and earliest below those of another. Two quorums share an honest councillor, so
//
//	no machine's latest is below an earliest that any machine had before.
//
// That holds if honest timers run within 0.1% of the true rate, and at most one councillor is faulty. Wall clocks, delays, pauses and
// restarts may be anything. Package model/time has the rules that build on it.
//
// The package does no I/O. Each "now" is a reading of the caller's own timer.
package clock

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// Span is how far ahead a reserve is set, and the widest interval that gives a latest.
const Span = 2 * time.Second

// How often a reader polls while it has a latest. Without one, all poll as gateways do, unless replies are slow: more polls would make those slower.
const (
	GatewayPace = 100 * time.Millisecond
	ServerPace  = 240 * time.Millisecond // a server polls at its next tick, and so four times a second
	latePace    = 490 * time.Millisecond // while replies come too late to give a latest
)

// renewAfter is how much of its promise a councillor uses before it renews it. It looks at each poll, so 1.8 s or more are always left.
const renewAfter = 150 * time.Millisecond

// When the councillors fall silent, each machine's latest lapses at another moment: for a server, 1.55 s after the last reply to anyone
// at the soonest. A write that was dated in between could be neither taken nor shown, and its key could not be read until they return.
// So those who begin writes give up first, by [Reader.Silence], and each leaves the next time to finish.
const (
	// GatewayBears is the silence after which a client begins no write or transaction.
	GatewayBears = time.Second
	// LeaderBears is that after which a leader dates no entry. Its last reply may be a ServerPace older than the client's.
	LeaderBears = 1400 * time.Millisecond
)

// DemandPace is the least time between a reader's polls, however many calls demand one.
const DemandPace = 2 * time.Millisecond

const (
	// A bound runs fast or slow by one part in margin. That covers two timers' errors of 0.1%, and a councillor's steering by 0.25%.
	margin = 200
	span   = reference.Time(Span)
)

// Limit is above every time in a reply, and far above [reference.EndOfTime]. No sum of such a time and a timer's reading overflows.
const Limit reference.Time = 1 << 62

// A Round numbers one reader's polls, from 1.
type Round uint64

// An Ask is a poll. The councillor only repeats it in its reply.
type Ask struct {
	Process uint64 // so that a restarted reader ignores replies to the process before it
	Round   Round
	Sent    time.Duration
}

// A State says what a reply's number is good for.
type State uint8

// The states of a councillor.
const (
	// Joining is that of one which has not yet started under any list. Its number means nothing.
	Joining State = iota
	// Resuming is that of one which has promised nothing since its process began.
	Resuming
	// Serving is the only state in which a reply is a promise.
	Serving
	// Left is that of one which will never again promise under the reply's list.
	Left
)

// A Reply is a councillor's answer to a poll.
type Reply struct {
	Ask             Ask
	State           State
	List            int // the version of the charter at which its list of councillors began
	Number, Reserve reference.Time
	Wall            reference.Time // its wall clock, by which councillors steer
}

// Exactly returns the reply of a councillor that serves under a charter and has that number. It stands in for a [Keeper] in tests.
func Exactly(ask Ask, c *charter.Charter, number reference.Time) Reply {
	return Reply{Ask: ask, State: Serving, List: listOf(c).version, Number: number, Reserve: number + span, Wall: number}
}
