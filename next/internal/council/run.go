// Package council runs one firm's councillor.
package council

import (
	"context"
	"errors"
	"log/slog"

	"quayside.example/ledgerwatch/next/charter"
)

// Config says how to run a councillor.
type Config struct {
	// Charter must name the councillor's key. It need not have the newest amendments.
	Charter *charter.Charter
	// Dir is the data folder that [Init] made.
	Dir string
	// Listen and Routes are optional, and as in package transport.
	Listen, Routes string
	// Logger is optional.
	Logger *slog.Logger
}

// Run serves until ctx ends, and then returns nil, or until the councillor must stop.
func Run(ctx context.Context, cfg Config) error {
	_, table, err := openFolder(cfg.Dir)
	if err != nil {
		return err
	}
	return errors.Join(errors.New("this build's councillor does not decide yet"), table.Close())
}
