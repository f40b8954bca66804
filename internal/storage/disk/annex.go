package disk

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// Most of the log dies young, so whatever lasts there is later copied out of it. A batch that has much of that writes it to an
// annex instead: a file of survivors, which is synced before the batch. The batch has only the addresses. So a crash leaves
// at worst some bytes in the annex that nothing names, and those are garbage like any other.

// A Life says how long a bulk row is likely to be kept. It decides only where the bytes go.
// Programs that read format 3 at most can replay a log only if all its rows were Brief.
type Life byte

// The lives of rows.
const (
	Brief   Life = iota // it stays in the log
	Lasting             // it goes to the annex if batches have enough such rows to pay for a second sync
	Settled             // it lasts, and comes in a large batch, so it goes to the annex
)

// A second sync costs less than copying lasting rows later, once batches have worthASync bytes of them. But a batch that took longer
// than promptBatch to gather counts only for its share of that time. Otherwise a slow sync would make the next batch large, and
// that would wait for two syncs and make the next larger still (journal/the-peaks-device.md).
const (
	worthASync  = 128 << 10
	promptBatch = 12 * time.Millisecond
)

// An annex is the state of the owner's writing to one.
type annex struct {
	next           address   // 0 for a new file
	lasting, usual int       // bytes of Lasting rows: in the pending batch, and in recent ones that had any
	began          time.Time // when the pending batch got its first
	now            func() time.Time
}

// takes notes a row, and reports whether it goes to the annex.
func (a *annex) takes(life Life, size int) bool {
	if life != Lasting {
		return life == Settled
	}
	if a.lasting == 0 {
		a.began = a.now()
	}
	a.lasting += size
	return max(size, a.usual) >= worthASync
}

// endBatch counts the pending batch's lasting rows among the usual. No single batch is enough to begin an annex.
func (a *annex) endBatch() {
	if a.lasting == 0 {
		return
	}
	prompt := int(time.Duration(a.lasting) * promptBatch / max(a.now().Sub(a.began), promptBatch))
	a.usual, a.lasting = (7*a.usual+min(prompt, 3*worthASync))/8, 0
}

func (d *fileDisk) Put(k BulkKey, value []byte, life Life) Hint {
	var e extent
	if b := d.batch(); d.annex.takes(life, len(value)) {
		if b.annex == nil {
			d.beginAnnex(b)
		}
		e = b.addToAnnex(k, value)
	} else {
		e = b.addBulk(k, int32(len(value)), value)
	}
	d.top.setBulk(k, e)
	return e.hint()
}

func (d *fileDisk) beginAnnex(b *batch) {
	if d.annex.next == 0 {
		d.annex.next = d.files.newSurvivors()
		d.files.keepAnnex(d.annex.next.file(), noLimit)
	}
	b.annexAt, b.annex = d.annex.next, d.takeSpare()
}

func (b *batch) annexEnd() address { return b.annexAt + address(len(b.annex)) }

func (b *batch) addToAnnex(k BulkKey, value []byte) extent {
	e := extent{at: b.annexEnd(), when: b.end(), size: int32(len(value)), last: byte(k.Number)}
	b.bytes = appendBulkHead(append(b.bytes, opAnnex), k, e.size)
	b.bytes, b.annex = binary.AppendUvarint(b.bytes, uint64(e.at)), appendChecked(b.annex, k, value)
	return e
}

// commitAnnex moves on beyond a batch.
func (d *fileDisk) commitAnnex(b *batch) {
	a := &d.annex
	if a.endBatch(); b.annex == nil {
		return
	}
	if a.next = b.annexEnd(); a.next.offset() >= d.files.full {
		d.files.keepAnnex(a.next.file(), b.end())
		a.next = 0
	}
}

// appendToAnnex writes and syncs bytes at the end of an annex, which at offset 0 is new.
func (f *files) appendToAnnex(at address, b []byte) error {
	if at.offset() == 0 {
		if err := f.create(&f.annex, at.file()); err != nil {
			return err
		}
	}
	f.annex.size += int64(len(b))
	f.noteSize(&f.annex)
	if err := writeAndSync(f.annex.File, at, b); err != nil || f.annex.size < f.full {
		return err
	}
	return f.annex.close()
}

// keepAnnex says up to which address of the log a batch may name a file.
func (f *files) keepAnnex(number uint32, until address) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.annexes[number] = until
}

// annexesBeyond returns the files that batches from an address on may name. The address must never fall.
func (f *files) annexesBeyond(at address) []uint32 {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.annexes, func(_ uint32, until address) bool { return until <= at })
	return slices.Collect(maps.Keys(f.annexes))
}
