package transport

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"quayside.example/ledgerwatch/charter"
)

const routesPoll = 100 * time.Millisecond

// route returns where to dial a server. A wrong route can only lose frames:
// whoever answers must still hold the server's key.
func (t *Transport) route(to *charter.Member) string {
	return cmp.Or((*t.routes.Load())[to.Name], to.Address)
}

// A routesFile keeps a transport's routes equal to those in its file.
type routesFile struct {
	t    *Transport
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
			f.poll()
		case <-f.t.ctx.Done():
			return
		}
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

	var routes map[string]string
	text, err := os.ReadFile(t.cfg.Routes)
	if err == nil {
		err = json.Unmarshal(text, &routes)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		if f.settled { // and so not merely half written
			t.log.Warn(`keeping the old routes; write the file like {"s3": "host:port"}`, "file", t.cfg.Routes, "why", err)
		}
		return
	}
	t.routes.Store(&routes)
	for i := range t.links {
		for lane := range lanes {
			if l := t.links[i][lane].Load(); l != nil {
				l.reroute()
			}
		}
	}
}
