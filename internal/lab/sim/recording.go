package sim

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/internal/storage"
)

// A recording is all that a rogue's process has been given. A server is deterministic,
// so replaying that copies the process with its memory, as a snapshot of its machine would.
type recording struct {
	firstDisk *storage.Memory
	calls     []call
	replaying bool
	// tampering is how many more of the reference's steps are altered.
	tampering int
}

// A call is one entry into a server's code, with what the server could see meanwhile.
type call struct {
	clock    time.Duration
	dataSent uint64
	do       func(*process)
}

// apply calls into a process's own code. do must use the process that it is given, which may be a copy.
func (p *process) apply(do func(*process)) {
	if p.twins == nil {
		do(p)
		return
	}
	defer func() {
		if failure := recover(); failure != nil {
			p.failed(failure)
		}
	}()
	p.calls = append(p.calls, call{p.clock, p.dataSent, do})
	do(p)
}

// boot opens a rogue's server on the process's disk.
func (p *process) boot() {
	p.firstDisk = p.disk.Clone()
	p.apply(func(q *process) {
		var err error
		if cfg := q.nodeConfig(); q.w.scripted {
			q.core, err = rogue.New(cfg)
		} else {
			cfg.Step = q.tamperedStep
			q.core, err = server.NewNode(cfg)
		}
		if err != nil {
			q.failed(err)
		}
	})
}

// sealAtOnce is seal for a rogue, which does not wait for its disk.
func (p *process) sealAtOnce() {
	var frames []frame.Outgoing
	p.apply(func(q *process) {
		batch, err := q.core.Seal()
		if err == nil {
			err = batch.Synced()
		}
		if err != nil {
			q.failed(err)
		} else if q == p {
			frames = batch.Frames
		}
	})
	p.sealing = false
	for _, out := range frames {
		p.sendUnlessMalformed(out)
	}
	frames = nil // the recording keeps the variable
}

// sendUnlessMalformed is send for a frame that tampering may have made impossible to encode.
func (p *process) sendUnlessMalformed(out frame.Outgoing) {
	defer func() { _ = recover() }()
	p.send(out)
}

// replicate returns a copy of a rogue's process, which has yet to run.
func (p *process) replicate(number int) *process {
	q := p.newProcess(p.seed)
	q.number, q.born, q.offset, q.rate = number, p.born, p.offset, p.rate
	q.firstDisk, q.disk, q.cacheBytes = p.firstDisk, p.firstDisk.Clone(), p.cacheBytes
	q.replaying = true
	for i := 0; i < len(p.calls) && !q.ended; i++ {
		q.clock, q.dataSent = p.calls[i].clock, p.calls[i].dataSent
		q.apply(p.calls[i].do)
	}
	q.replaying = false
	if q.ended || *q.random != *p.random || q.jobCount != p.jobCount {
		p.w.breach(noError, "%s is not deterministic: its copy has taken another course", p)
	}
	for _, id := range slices.Sorted(maps.Keys(q.jobs)) {
		q.scheduleJob(id)
	}
	return q
}
