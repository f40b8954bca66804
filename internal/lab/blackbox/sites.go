package main

import (
	"encoding/json"
	"os"
	"slices"
	"time"
)

// inSite returns the servers and councillors of a site.
func (t *trial) inSite(site string) (nodes []string) {
	var lab struct{ Servers, Councillors []struct{ Name, Site string } }
	file, err := os.ReadFile(t.path("lab.json"))
	must(err)
	must(json.Unmarshal(file, &lab))
	for _, node := range slices.Concat(lab.Servers, lab.Councillors) {
		if node.Site == site {
			nodes = append(nodes, node.Name)
		}
	}
	return nodes
}

// sitesAreLost takes one site of four away, and after its return another.
func sitesAreLost(t *trial) {
	since := t.now()
	for i, how := range []string{"kill", "pause"} {
		nodes := t.inSite([]string{"site1", "site3"}[i])
		t.do(how, nodes...)
		if t.replaced(nodes...); len(nodes) != 4 {
			t.rule(siteLost, false, "a site should have two servers and two councillors, and has %v", nodes)
		}
		if t.mend(); !t.settle() {
			return
		}
	}
	t.noneFails(siteLost, since, 5*time.Second)
}
