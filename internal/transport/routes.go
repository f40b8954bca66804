package transport

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/stall"
	"quayside.example/ledgerwatch/internal/textfile"
)

// No frame is sent by routes older than routesFresh, unless the file takes over routesPatience to read. The file is looked at when
// one is sent, and only seldom otherwise, so that an idle member can sleep.
const routesFresh, routesPatience, routesPoll = 100 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second

// route returns where to dial a server. A wrong route can only lose frames:
// whoever answers must still hold the server's key.
func (t *Transport) route(to *charter.Member) string {
	return cmp.Or((*t.routes.Load())[to.Name], to.Address)
}

// readRoutes returns none if no file is named.
func readRoutes(file string) (routes map[string]string, err error) {
	if file == "" {
		return routes, nil
	}
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(textfile.Decode(text), &routes)
	}
	if err != nil {
		return nil, fmt.Errorf(`cannot read the routes in %s (%w): write that file like {"s3": "host:port"}`, file, err)
	}
	return routes, nil
}

// A routesFile keeps a transport's routes equal to those in its file.
type routesFile struct {
	t *Transport

	mu       sync.Mutex
	polledAt time.Time
	polling  stall.Job

	// These belong to that job.
	seen fs.FileInfo // nil while the file is missing
	// settled is set once the file has been read twice unchanged. Timestamps are
	// coarse, so a write just after the first read may leave no other trace.
	settled bool
}

func (f *routesFile) run() {
	ticker := time.NewTicker(routesPoll)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			f.refresh()
		case <-f.t.ctx.Done():
			return
		}
	}
}

// refresh polls the file, if there is one and that is due.
func (f *routesFile) refresh() {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.polledAt) >= routesFresh {
		f.polledAt = time.Now()
		f.polling.Do(routesPatience, f.poll)
	}
}

func (f *routesFile) poll() {
	t := f.t
	info, _ := os.Stat(t.cfg.Routes) // reading reports any error
	same := info == nil && f.seen == nil ||
		info != nil && f.seen != nil && os.SameFile(info, f.seen) && info.Size() == f.seen.Size() && info.ModTime().Equal(f.seen.ModTime())
	if same && f.settled {
		return
	}
	f.seen, f.settled = info, same

	routes, err := readRoutes(t.cfg.Routes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		if f.settled { // and so not merely half written
			t.log.Warn("keeping the old routes", "why", err)
		}
		return
	}
	t.routes.Store(&routes)
	for _, l := range t.links.Range {
		l.(*link).reroute()
	}
}
