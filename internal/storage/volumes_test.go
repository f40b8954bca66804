package storage

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/replica"
)

// refilledFrom gives up the records, installs another's, and restarts.
func (w *writer) refilledFrom(sender *writer) *writer {
	orPanic(w.GiveWay(nil))
	w.installFrom(sender)
	orPanic(w.DropFallback())
	flush(w.disk)
	w.load()
	return w
}

func (w *writer) serves(version []byte) bool {
	return got(w.Linked(got(replica.ParseVersion(version)).Link())) != nil
}

// keepsSpares drops those that the writer itself has no use for.
func (w *writer) keepsSpares() bool {
	got(w.DropSpares(1, w.Lack()))
	return w.HasSpares()
}

func TestVersionsOutlastAnyNumberOfRefillsUntilTheyExpire(t *testing.T) {
	const term = 10 * time.Hour
	sender, r := newWriter(t).write("aaa"), newWriter(t).write("aaa")
	for range 4 {
		r.refilledFrom(sender.write("bb")).keepsSpares()
	}
	orPanic(r.GiveWay(nil))
	orPanic(r.FallBack())
	orPanic(r.Reset())
	if !r.after(term-time.Hour, term).serves(sender.versions[1]) {
		t.Fatal("the oldest version is lost")
	}
	if r.after(2*time.Hour, term).HasSpares() || r.serves(sender.versions[1]) {
		t.Fatal("a spare does not expire")
	}
}

func TestSpareIsKeptOnlyWhileItMayHaveWhatIsMissing(t *testing.T) {
	const term = 10 * time.Hour
	for name, c := range map[string]struct {
		refill func(sender, r *writer)
		kept   bool
	}{
		"all is fetched": {func(sender, r *writer) {
			r.write("aaa").refilledFrom(sender.write("aaa").write("bb")).fillFrom(sender)
		}, false},
		"later versions are withheld": {func(sender, r *writer) {
			r.write("aaa").refilledFrom(sender.write("aaa").write("bb"))
		}, true},
		"the rest have expired in both": {func(sender, r *writer) {
			r.write("aaa").after(2*term, term).refilledFrom(sender.write("aaa").after(2*term, term).write("bb")).fillFrom(sender)
		}, false},
		"they have expired only at the sender": {func(sender, r *writer) {
			r.write("aaa").refilledFrom(sender.write("aaa").after(2*term, term).write("bb")).fillFrom(sender)
		}, true},
		"it was missing the same": {func(sender, r *writer) {
			r.installFrom(sender.write("aaa"))
			r.refilledFrom(sender)
		}, false},
		"it has only what a snapshot brought, and that has been replaced": {func(sender, r *writer) {
			r.installFrom(sender.write("aaa"))
			r.refilledFrom(sender.write("aa"))
		}, true},
		"it is of a longer branch, and has what came before the fork": {func(sender, r *writer) {
			r.write("aaa").branch = "given up"
			r.write("bbbb").refilledFrom(sender.write("aaa").write("bb"))
		}, true},
	} {
		sender, r := newWriter(t), newWriter(t)
		if c.refill(sender, r); r.keepsSpares() != c.kept {
			t.Errorf("%s: the spare is kept: %t", name, !c.kept)
		}
	}
}

func TestOneReplicaAloneFreesNoLeaversSpare(t *testing.T) {
	sender, leaver, holder := newWriter(t).write("aaa"), newWriter(t).write("aaa"), newWriter(t)
	holder.installFrom(sender)
	orPanic(leaver.Reset())
	if got(leaver.DropSpares(2, Lack{}, holder.Lack(), holder.Lack())) {
		t.Fatal("it is freed on one word")
	}
	if holder.fillFrom(leaver); !got(leaver.DropSpares(2, Lack{}, holder.Lack())) {
		t.Fatal("it is kept after two have the versions")
	}
}
