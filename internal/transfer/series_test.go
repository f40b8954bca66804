package transfer_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// series makes each set of changes in turn, and returns a full export after the first and one of changes after each other.
func (u *union) series(prefix string, changes ...records) (paths []string) {
	o := transfer.ExportOptions{Prefix: []byte(prefix)}
	for i, some := range changes {
		u.write(u.c1, some)
		paths = append(paths, u.export(o))
		o = transfer.ExportOptions{Since: paths[i]}
	}
	return paths
}

func (u *union) has(key, want string) {
	u.Helper()
	if got := must(u.c1.Get(labtest.Context(u), []byte(key))).Value; string(got) != want {
		u.Errorf("%q holds %q, and should hold %q", key, got, want)
	}
}

// L2082: an import stalls before each of its batches in turn, while it is run again and the next one follows.
func TestALateImportUndoesNothing(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	for stallAt := range 3 {
		key := fmt.Sprint(stallAt, "/balance")
		paths := from.series(key[:2], records{key: "100"}, records{key: "200"}, records{key: "300"}, records{key: "400"})
		must(to.load(paths[0]))
		batches := 0
		to.before = func(r *http.Request) {
			if r.URL.Path != gateway.LoadPath {
				return
			}
			if batches++; batches == stallAt+1 {
				must(to.load(paths[1]))
				must(to.load(paths[2]))
			}
		}
		if _, err := to.load(paths[1]); err == nil || !strings.Contains(err.Error(), "another import") {
			t.Errorf("the import that stalled before batch %d gave %v", stallAt, err)
		}
		to.has(key, "300")
		if _, err := to.load(paths[3]); err != nil {
			t.Error(err)
		}
		to.has(key, "400")
	}
}

// L2083, and L622 for a program that uses the condition of imports.
func TestASeriesOutlastsAConflictAndNeverGoesBack(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	a := from.series("a/", records{"a/y": "1"}, records{"a/x": "2", "a/y": "2"}, records{"a/y": "3"})
	must(to.load(a[0]))
	must(to.c1.CompareAndSwap(labtest.Context(t), []byte("a/x"), reference.StillAbsent, []byte("ours")))
	if done := must(to.load(a[1])); done.Kept != 1 {
		t.Errorf("the program's write is not reported: %+v", done)
	}
	must(to.load(a[2]))
	to.has("a/x", "ours")
	to.has("a/y", "3")

	b := from.series("b/", records{"b/x": "1"}, records{"b/y": "2"}, records{"b/y": "3"})
	for _, i := range []int{0, 1, 2, 0} {
		must(to.load(b[i]))
	}
	to.refuses(string(must(os.ReadFile(b[1]))), "in order")
	to.has("b/y", "3")
	for _, path := range from.series("b/", records{"b/z": "1"}, records{"b/y": "4"}) { // a later full export begins a series of its own
		must(to.load(path))
	}
	to.has("b/y", "4")
}

// H2522: a second copy of an import deletes the key between the first one's get and its look at the history.
func TestTwoCopiesOfAnImportsDeleteLeaveRoomForTheNextPut(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	paths := from.series("a/", records{"a/x": "1"}, records{"a/x": gone}, records{"a/x": "3"})
	must(to.load(paths[0]))
	var hasTried, hasAsked atomic.Bool // a probe of the shard can ask for the heads too, before the first try
	to.Lose(func(_ string, f frame.Frame) bool {
		has := func(op reference.Op) bool {
			asks, ok := f.(*frame.Requests)
			return ok && slices.ContainsFunc(asks.Calls, func(c frame.Call) bool { return c.Request.Op == op && string(c.Request.Key) == "a/x" })
		}
		hasTried.CompareAndSwap(false, has(reference.Delete))
		isLost := hasTried.Load() && has(reference.GetHeads)
		hasAsked.CompareAndSwap(false, isLost)
		return isLost
	})
	loaded := make(chan error, 1)
	go func() {
		_, err := to.load(paths[1])
		loaded <- err
	}()
	for !hasAsked.Load() && len(loaded) == 0 {
		time.Sleep(time.Millisecond)
	}
	key := []byte("a/x")
	revision := must(to.c1.Get(labtest.Context(t), key)).Revision
	mark := fmt.Sprint("import\n", revision, " ", wire.Sum([]byte(from.Charter.Union().String()+"a/")))
	must(to.c1.Do(labtest.Context(t), client.Op{Kind: client.Delete, Key: key, If: true, Expect: revision, IdempotencyKey: mark, IdempotencyBody: key}))
	to.Lose(func(string, frame.Frame) bool { return false })
	if err := <-loaded; err != nil {
		t.Fatal(err)
	}
	must(to.load(paths[2]))
	to.has("a/x", "3")
}

// H2524: nginx refuses such a path.
func TestAnImportPutsNoZeroByteInAPath(t *testing.T) {
	t.Parallel()
	u := start(t, 1, only("c1", ""))
	paths := start(t, 1).series("a/", records{"a/x": "1"}, records{"a/x": "2"})
	u.before = func(r *http.Request) {
		if strings.Contains(r.URL.Path, "\x00") {
			t.Errorf("it asks for %q", r.URL.Path)
		}
	}
	must(u.load(paths[0]))
	must(u.load(paths[1]))
	u.has("a/x", "2")
}

// W1543: whatever its name, an account is listed, counted and moved like any other.
func TestNoNameHidesAnAccount(t *testing.T) {
	t.Parallel()
	from, to, hash := start(t, 1), start(t, 1), strings.Repeat("0", 32)
	from.refuses(`{"key": "acct/b\u0000imported x", "value": "0"}`, "reserve")
	var names []string
	for _, ending := range []string{"bookmark " + hash + hash, "y", "{" + hash + "}" + hash} {
		key := []byte("acct/b" + export.Reserved + ending)
		must(from.c1.CompareAndSwap(labtest.Context(t), key, reference.StillAbsent, []byte("0")))
		must(from.c1.Txn(labtest.Context(t), client.Txn{Then: []client.Action{{Kind: client.Add, Key: key, By: 100}}}))
		names = append(names, string(key))
	}
	done := must(to.gateway().Import(t.Context(), bytes.NewReader(must(os.ReadFile(from.export(transfer.ExportOptions{})))), nil))
	if done.Export.Records != len(names) || done.Written != len(names) {
		t.Errorf("of %d accounts, the export counts %d and the import %d", len(names), done.Export.Records, done.Written)
	}
	for _, u := range []*union{from, to} {
		if got := u.list("acct/", ""); !slices.Equal(got, names) {
			t.Errorf("the listing has %q", got)
		}
	}
}

// restored is a union whose gateway shows a charter with one more amendment, which restores a shard.
type restored struct{ *union }

func (u restored) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/v1/charter" {
		return u.union.RoundTrip(r)
	}
	twin, _ := chartertest.New(4, 4, 2, 1, func(d *charter.Draft) { d.Access = u.Charter.Access() }) // whose councillors' keys the test has
	restore := charter.Change{Kind: charter.Recover, Epoch: 1, Term: "2027-01-05T12:00:00Z", Seats: []string{"s1", "s2", "s3"}, Base: "empty"}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(chartertest.Amended(twin, restore).File()))}, nil
}

// W2253
func TestARestoreMakesASeriesBeginAgain(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	paths := from.series("", records{"k": "0"}, records{"k": "1"}, records{"k": "2"})
	must(to.load(paths[0]))
	must(to.load(paths[1]))
	g := to.gateway()
	g.Transport = restored{to}
	must(0, g.Connect(t.Context()))
	for step, i := range []int{2, 0, 1, 2} {
		_, err := g.Import(t.Context(), bytes.NewReader(must(os.ReadFile(paths[i]))), nil)
		if isRefused := err != nil && strings.Contains(err.Error(), "restored"); step == 0 && !isRefused || step > 0 && err != nil {
			t.Errorf("step %d, with export %d: %v", step, i, err)
		}
	}
	to.has("k", "2")
}

// H2524
func TestAFullImportThatIsRepeatedAfterAQuietDayLeavesTheSeriesInPlace(t *testing.T) {
	t.Parallel()
	to := start(t, 1, only("c1", ""))
	paths := start(t, 1).series("a/", records{"a/x": "1"}, records{"b/outside": "1"}, records{"a/x": "2"})
	for _, i := range []int{0, 1, 0, 2} {
		if _, err := to.load(paths[i]); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFileThatIsNotOfLinesIsToldTheirForm(t *testing.T) {
	t.Parallel()
	g := start(t, 1).gateway()
	const a, b = `{"key": "a", "value": "1"}`, `{"key": "b", "value": "2"}`
	for _, file := range []string{a + "\r" + b, "[\n" + a + ",\n" + b + "\n]", "[" + a + "]"} {
		if _, err := g.Import(t.Context(), strings.NewReader(file), nil); err == nil || !strings.Contains(err.Error(), "one whole object on each line") {
			t.Errorf("%q got %v", file, err)
		}
	}
}

// H2901
func TestAnEmptyImportThatIsRepeatedLeavesTheSeriesInPlace(t *testing.T) {
	t.Parallel()
	to := start(t, 1, only("c1", ""))
	paths := start(t, 1).series("a/", records{"a/x": "1"}, records{"b/outside": "1"}, records{"b/outside": "2"}, records{"a/x": "2"})
	for _, i := range []int{0, 1, 2, 0, 1, 3} {
		if _, err := to.load(paths[i]); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := to.load(paths[1]); err == nil {
		t.Error("an empty export takes the series back behind a change")
	}
	to.has("a/x", "2")
}

// L3120. One union is exported as two series, of which one has a longer prefix. Either may be the first here.
func TestASeriesUndoesNothingOfAnother(t *testing.T) {
	t.Parallel()
	from := start(t, 1)
	from.write(from.c1, records{"a/x": "1"})
	wide, narrow := from.export(transfer.ExportOptions{}), from.export(transfer.ExportOptions{Prefix: []byte("a/")})
	for _, order := range [][2]string{{wide, narrow}, {narrow, wide}} {
		to, first, second := start(t, 1, only("c1", "")), order[0], order[1]
		from.write(from.c1, records{"a/x": "2"})
		older := from.export(transfer.ExportOptions{Since: second})
		from.write(from.c1, records{"a/x": "3"})
		for _, path := range []string{first, second, from.export(transfer.ExportOptions{Since: first})} {
			must(to.load(path))
		}
		if done := must(to.load(older)); done.Kept != 1 {
			t.Errorf("the other series' write is not reported: %+v", done)
		}
		to.has("a/x", "3")
	}
}

// L3121. Two files of changes end at one revision, and the longer is interrupted.
func TestOnlyItsOwnFileFinishesAnImport(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	days := from.series("a/", records{"a/x": "monday"}, records{"a/x": "tuesday"})
	cut := must(from.c1.Put(labtest.Context(t), []byte("a/y"), []byte("wednesday"))).Revision
	both, last := from.export(transfer.ExportOptions{Since: days[0], Revision: cut}), from.export(transfer.ExportOptions{Since: days[1], Revision: cut})
	must(to.load(days[0]))
	batches := 0
	to.before = func(r *http.Request) {
		if r.URL.Path == gateway.LoadPath {
			if batches++; batches == 2 {
				to.refuses(string(must(os.ReadFile(last))), "finish each")
			}
		}
	}
	must(to.load(both))
	to.has("a/x", "tuesday")
}

// L3360. The key has changed, and changed back.
func TestAnotherSeriesKeyIsReportedThoughItIsTheSame(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	must(to.load(from.series("", records{"a/x": "1"})[0]))
	narrow := from.series("a/", records{}, records{"a/x": "1"})
	must(to.load(narrow[0]))
	if done := must(to.load(narrow[1])); done.Kept != 1 {
		t.Errorf("the other series' key is not reported: %+v", done)
	}
}

// H3361.
func TestAMoveTakesOverWhatATrialHasImported(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	for _, path := range append(from.series("a/", records{"a/x": "1"}), from.series("", records{}, records{"a/x": "2"})...) {
		must(to.load(path))
	}
	to.has("a/x", "2")
}

// H3361. The trial's series goes on with changes that are older than the move's. One key has changed back.
func TestATrialTakesNothingBackFromAMove(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	from.write(from.c1, records{"a/x": "1", "a/y": "1"})
	all := from.export(transfer.ExportOptions{})
	trial := from.series("a/", records{}, records{"a/x": "2", "a/y": "2"})
	from.write(from.c1, records{"a/x": "1", "a/y": "3"})
	for _, path := range []string{trial[0], all, from.export(transfer.ExportOptions{Since: all})} {
		if done := must(to.load(path)); done.Kept != 0 {
			t.Errorf("the move has conflicts: %+v", done)
		}
	}
	if done := must(to.load(trial[1])); done.Kept != 2 {
		t.Errorf("the move's keys are not reported: %+v", done)
	}
	to.has("a/x", "1")
	to.has("a/y", "3")
}

// H3361. The revisions of two unions say nothing of each other.
func TestAMoveTakesNothingOverFromAnotherUnion(t *testing.T) {
	t.Parallel()
	other, from, to := start(t, 2), start(t, 1), start(t, 1, only("c1", ""))
	for _, path := range append(other.series("a/", records{"a/x": "1"}), from.series("", records{"a/x": "1"}, records{"a/x": "2"})...) {
		must(to.load(path))
	}
	to.has("a/x", "1")
}

// L3420. A key is put and then goes back to what it was. Between those, the series that owns it takes an export of changes.
func TestOlderChangesUndoNothingThatAnotherSeriesFoundTheSame(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	for i, c := range []struct {
		owner, other      string
		isFull, isDeleted bool
	}{{"", "a/", false, true}, {"", "a/", true, true}, {"", "a/", true, false}, {"a/", "", false, true}, {"a/", "", true, true}, {"a/", "", true, false}} {
		root := fmt.Sprint(i, "/")
		key, ctx := root+"a/hold", labtest.Context(t)
		release := func() {
			if from.write(from.c1, records{key: "0"}); c.isDeleted {
				must(from.c1.Delete(ctx, []byte(key)))
			}
		}
		release()
		owner, other := from.series(root+c.owner, records{})[0], from.series(root+c.other, records{})[0]
		from.write(from.c1, records{key: "100"})
		older, newer := from.export(transfer.ExportOptions{Since: owner}), transfer.ExportOptions{Since: other}
		if release(); c.isFull {
			newer = transfer.ExportOptions{Prefix: []byte(root + c.other)}
		}
		for _, path := range []string{owner, other, from.export(newer), owner} {
			if done := must(to.load(path)); done.Kept != 0 {
				t.Errorf("%+v: there are conflicts: %+v", c, done)
			}
		}
		to.refuses(string(must(os.ReadFile(older))), "could undo")
		from.write(from.c1, records{key: "7"})
		must(to.load(from.export(transfer.ExportOptions{Since: owner})))
		to.has(key, "7")
	}
}

// L3366. The bookmark is as 13fd760d writes it.
func TestASeriesThatAnOlderProgramBeganIsRefused(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	paths := from.series("a/", records{"a/x": "1"}, records{"a/x": "2"})
	to.before = func(r *http.Request) {
		if r.URL.Path == gateway.LoadPath {
			r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(must(io.ReadAll(r.Body)), []byte("with marks"), []byte("          "))))
		}
	}
	must(to.load(paths[0]))
	to.refuses(string(must(os.ReadFile(paths[1]))), "older program")
}

// L3428. One key is as 13fd760d imports it.
func TestASeriesWhoseFullImportAnOlderProgramLeftIsRefused(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	paths := from.series("a/", records{"a/x": "1", "a/y": "1"}, records{"a/x": "0", "a/y": "2"})
	must(to.c1.Do(labtest.Context(t), client.Op{Kind: client.Put, Key: []byte("a/x"), Value: []byte("1"), If: true, Expect: reference.StillAbsent}))
	if done := must(to.load(paths[0])); done.Same != 1 || done.Written != 1 || done.Kept != 0 {
		t.Errorf("the full import is not finished: %+v", done)
	}
	to.refuses(string(must(os.ReadFile(paths[1]))), "older program")
	to.has("a/y", "1")
}

// L3540. The newest import leaves the trial's bookmark where it was: it has a conflict, or is of a third prefix.
func TestAMoveTakesNothingOverFromANewerImport(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	for root, newest := range map[string]string{"0/": "0/a/b/", "1/": "1/a/"} {
		key, other := root+"a/b/k", root+"a/b/x"
		from.write(from.c1, records{other: "1", "1/a/b/k": "0"})
		trial, move := from.series(root+"a/b/", records{}), from.series(root, records{}, records{key: "100", other: "2"})
		for _, path := range []string{trial[0], move[0], from.series(newest, records{key: "0"})[0]} {
			must(to.load(path))
		}
		if done := must(to.load(move[1])); !slices.Contains(done.Examples, key) {
			t.Errorf("the newer import's key is not reported: %+v", done)
		}
		to.has(key, "0")
	}
}

// L3544. The first series has no bookmark, as if its import had been interrupted.
func TestASeriesIsHeldBackThoughItHasNoBookmark(t *testing.T) {
	t.Parallel()
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	all := from.series("", records{"a/x": "0"}, records{"a/x": "100"})
	must(to.c1.Delete(labtest.Context(t), []byte(gateway.BookmarkInfix+must(to.load(all[0])).Export.Union)))
	must(to.load(from.series("a/", records{"a/x": "0"})[0]))
	must(to.load(all[0]))
	to.refuses(string(must(os.ReadFile(all[1]))), "could undo")
	from.write(from.c1, records{"a/x": "7"})
	must(to.load(from.export(transfer.ExportOptions{Since: all[0]})))
	to.has("a/x", "7")
}

// L3601. The restore has lost nothing, and the older series is imported again first.
func TestAHoldOutlastsARestore(t *testing.T) {
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	older := from.series("", records{"a/k": "0"}, records{"a/k": "100"})
	must(to.load(older[0]))
	must(to.load(from.series("a/", records{"a/k": "0"})[0]))
	to.refuses(string(must(os.ReadFile(older[1]))), "could undo")
	to.loadAfterARestore(older)
	to.has("a/k", "0")
}

// H3604.
func TestAWholeSeriesPassesItsHoldAfterARestore(t *testing.T) {
	knownbug.Open(t, "H3604", "and should hold")
	from, to := start(t, 1), start(t, 1, only("c1", ""))
	all := from.series("", records{"a/k": "0"}, records{"x": "1"})
	for _, path := range append(slices.Clone(all), from.series("a/", records{"a/other": "0"})...) {
		must(to.load(path))
	}
	from.write(from.c1, records{"x": "2"})
	to.loadAfterARestore(append(all, from.export(transfer.ExportOptions{Since: all[1]})))
	to.has("x", "2")
}

func TestAnImportLeavesNoLockThatNobodyHolds(t *testing.T) {
	knownbug.Open(t, "import-revives-a-lock", "the lock is held by nobody")
	from, to := start(t, 1), start(t, 1)
	lock := session.Leased(client.Action{Kind: client.Put, Key: []byte("jobs/lock")}, 7)
	must(from.c1.Txn(labtest.Context(t), client.Txn{Then: []client.Action{lock}}))
	must(to.load(from.export(transfer.ExportOptions{})))
	if must(to.c1.Get(labtest.Context(t), lock.Key)).Found {
		t.Error("the lock is held by nobody, for good")
	}
}

// loadAfterARestore passes over refusals.
func (u *union) loadAfterARestore(paths []string) {
	g := u.gateway()
	g.Transport = restored{u}
	must(0, g.Connect(u.Context()))
	for _, path := range paths {
		_, _ = g.Import(u.Context(), strings.NewReader(string(must(os.ReadFile(path)))), nil)
	}
}
