package drafting

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
)

// DealSites deals each firm's servers, and the councillors, to site1, site2, … in turn. Each firm begins at its councillor's site.
func DealSites(d *charter.Draft, sites int) {
	site := func(turn int) string { return fmt.Sprint("site", turn%sites+1) }
	turns := map[string]int{}
	for i := range d.Councillors {
		m := &d.Councillors[i]
		m.Site, turns[m.Firm] = site(i), i
	}
	for i := range d.Servers {
		m := &d.Servers[i]
		m.Site = site(turns[m.Firm])
		turns[m.Firm]++
	}
}
