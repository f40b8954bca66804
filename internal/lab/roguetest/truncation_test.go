package roguetest

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/storage"
)

// A cycle is longer than grace and retention together. Each half of the run has
// six, so a log that kept everything would almost double from one to the other.
const (
	retention = 2 * time.Second
	grace     = 4 * time.Second
	cycle     = retention + grace + time.Second
	warmUp    = 2 * cycle
	half      = 6 * cycle
	flat      = 1.4 // the most that the second half's peak may be of the first's
)

// peaks are one server's highest figures in one half of the run.
type peaks struct {
	log, rows, files uint64
	lag              time.Duration
}

func TestLongLogsStayFlat(t *testing.T) {
	long(t)
	for _, behaviour := range []string{rogue.Honest, "withhold-release", "lazy-witness"} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			tr := begin(t, lab.Terms{Retention: retention, Grace: grace, History: retention}) // versions must go too
			tr.Must(tr.Rogue(villain, behaviour))
			tr.Throughout(warmUp, tr.honestTrusted)
			servers := tr.honest()
			last, falls := make([]uint64, len(servers)), make([]int, len(servers))
			var halves [2][]peaks
			for h := range halves {
				halves[h] = make([]peaks, len(servers))
				for range half / cycle {
					tr.Throughout(cycle, func() error {
						statuses, err := tr.probe.ask(servers)
						for i, status := range statuses {
							if status.LogBytes < last[i] {
								falls[i]++
							}
							p := &halves[h][i]
							last[i], p.log, p.lag = status.LogBytes, max(p.log, status.LogBytes), max(p.lag, status.AuditLag)
						}
						return errors.Join(err, tr.honestTrusted())
					})
					rows, files := tr.weigh(servers[0].Name)
					p := &halves[h][0]
					p.rows, p.files = max(p.rows, rows), max(p.files, files)
				}
			}
			var worst [2]peaks
			for i, m := range servers {
				first, second := halves[0][i], halves[1][i]
				if falls[i] < 10 || float64(second.log) > flat*float64(first.log) || float64(second.rows) > flat*float64(first.rows) || second.lag > first.lag+retention {
					t.Errorf("%s truncated %d times, and its peaks went from %+v to %+v", m.Name, falls[i], first, second)
				}
				for h, p := range [...]peaks{first, second} {
					worst[h] = peaks{max(worst[h].log, p.log), max(worst[h].rows, p.rows), max(worst[h].files, p.files), max(worst[h].lag, p.lag)}
				}
			}
			t.Logf("figures: truncation, rogue %s: peaks %+v and then %+v", behaviour, worst[0], worst[1])
			if _, struck := tr.Struck(villain, behaviour); !struck && behaviour != rogue.Honest {
				t.Error("the rogue never acted")
			}
			tr.unharmed()
		})
	}
}

// weigh returns the bytes in all the rows of a server's disk, and in its files.
// A file is collected only once it is full, which at this load takes minutes. So
// it is the rows, of every kind, that show whether anything is kept for ever.
func (tr *trial) weigh(server string) (rows, files uint64) {
	tr.Helper()
	backup := filepath.Join(tr.Path, "weighed")
	tr.Must(tr.Pause(server))
	err := os.CopyFS(backup, os.DirFS(tr.DataDir(server)))
	tr.Must(errors.Join(err, tr.Resume(server)))
	tr.Must(filepath.WalkDir(backup, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			info, _ := entry.Info() // the copy is this test's alone
			files += uint64(info.Size())
		}
		return err
	}))
	disk, err := storage.OpenDisk(backup, storage.Options{Logger: slog.New(slog.DiscardHandler)})
	tr.Must(err)
	err = disk.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
		rows += uint64(len(key) + len(value))
		return true
	})
	tr.Must(errors.Join(err, disk.Close(), os.RemoveAll(backup)))
	return rows, files
}
