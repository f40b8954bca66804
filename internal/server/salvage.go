package server

import (
	"fmt"
	"io"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/reference"
)

func (h host) Fail(err error) { _ = h.n.batcher.fail(err) }

func (h host) Salvage(s charter.Shard, era int, kept uint64) error {
	n, c, cut := h.n, h.n.store.Copy(s), salvage.Cut{Shard: s, Era: era, Kept: kept}
	name := salvage.Name(c, cut)
	if name == "" {
		return c.Err()
	}
	err := n.setup.Salvage.Keep(name, func(w io.Writer) error {
		n.setup.Logger.Warn("a shard may have given up writes that this server holds; they go into a salvage file", "shard", s, "file", name)
		return salvage.Write(w, charter.NewSigner(n.charter(), n.setup.Key), c, cut, reference.TimeOf(n.setup.Wall()))
	})
	if err != nil {
		return fmt.Errorf("cannot write the salvage file %s: %w", name, err)
	}
	n.salvaged.staleAt = 0
	return nil
}

// salvaged are the names of the files that the firm has yet to sign off. It does that in the folder, while the server runs.
type salvaged struct {
	names   []string
	staleAt time.Duration
}

func (n *Node) listSalvaged() []string {
	if now := n.setup.Now(); now >= n.salvaged.staleAt {
		n.salvaged.staleAt = now + time.Second
		if names, err := n.setup.Salvage.Pending(); err != nil {
			n.setup.Logger.Warn("cannot list the salvage files", "why", err)
		} else {
			n.salvaged.names = names[:min(len(names), frame.MaxSalvaged)]
		}
	}
	return n.salvaged.names
}
