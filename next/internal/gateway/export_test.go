package gateway

import (
	"maps"
	"slices"
)

// Routes returns the router's patterns.
func (g *Gateway) Routes() []string { return slices.Collect(maps.Keys(g.routes())) }
