package sim

import (
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A timedNode is both parts of a councillor.
type timedNode struct {
	*councillor.Node
	keeper *councillor.Timekeeper
}

func (n timedNode) Handle(from transport.Peer, f frame.Frame) {
	if councillor.IsForTimekeeper(f) {
		n.keeper.Handle(from, f)
	} else {
		n.Node.Handle(from, f)
	}
}

func (p *process) startTimekeeper() (keeper *councillor.Timekeeper) {
	save := func(r clock.Record) {
		if p.w.oneIn(2) { // a crash may or may not lose what is not yet synced
			p.timeRecord = r
		}
		p.after(p.syncTime(), func() {
			p.timeRecord = r
			keeper.Saved()
		})
	}
	keeper = councillor.NewTimekeeper(councillor.TimeSetup{
		Host: p, Checker: p.checker, Self: p.ID, Key: chartertest.KeyOf(p.file, p.ID), Process: p.w.rand.Uint64(), Saved: p.timeRecord, Save: save, Logger: p.logger(),
	})
	var tick func()
	tick = func() { p.after(keeper.Tick(), tick) }
	p.after(0, tick)
	return keeper
}
