package main

import (
	"fmt"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
)

// noSite stands for none in `charter amend set-site`. It is no valid name.
const noSite = "-"

// settingSite returns the changes that put some members in a site.
func settingSite(site string, names []string) (changes []charter.Change, err error) {
	if len(names) == 0 {
		return nil, cli.UsageError("name the servers and councillors that are there: write " + usageOf(charter.SetSite))
	}
	if site == noSite {
		site = ""
	}
	for _, name := range names {
		changes = append(changes, charter.Change{Kind: charter.SetSite, Name: name, Site: site})
	}
	return changes, nil
}

func inSite(site string) string {
	if site == "" {
		return ""
	}
	return " in site " + site
}

func siteLosses(c *charter.Charter) (losses []charter.SiteLoss) {
	for _, site := range c.Sites() {
		losses = append(losses, c.LossOf(site))
	}
	return losses
}

// describeSites says what the loss of each site would stop.
func describeSites(c *charter.Charter) string {
	if !c.HasSites() {
		return "No sites are named, so a shard's three copies may all be in one building.\n"
	}
	rows := []string{"SITE\tSERVERS\tCOUNCILLORS\tITS LOSS WOULD STOP"}
	for _, loss := range siteLosses(c) {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%s", loss.Site, loss.Servers, loss.Councillors, describeLoss(c, loss)))
	}
	text := cli.Table(rows)
	if rest := c.LossOf(""); rest.Servers+rest.Councillors > 0 {
		text += fmt.Sprintf("Servers that name no site: %d. Councillors: %d. Each is taken to be in a site of its own.\n", rest.Servers, rest.Councillors)
	}
	return text
}

func describeLoss(c *charter.Charter, loss charter.SiteLoss) string {
	var stops []string
	if all := len(c.Councillors()); loss.StopsCouncil {
		stops = append(stops, fmt.Sprintf("the council, which needs %d of its %d", c.Quorum(), all))
	}
	if loss.ShardsStopped > 0 {
		stops = append(stops, fmt.Sprintf("%d of %d shards", loss.ShardsStopped, c.Shards()))
	}
	if loss.ShardsLost > 0 {
		stops[len(stops)-1] += fmt.Sprintf(", of which %d have EVERY COPY there", loss.ShardsLost)
	}
	if loss.StopsWrites {
		stops = append(stops, "all writes")
	}
	if loss.StopsReads {
		stops = append(stops, fmt.Sprintf("all reads within %v", c.Limits().Lease))
	}
	if len(stops) == 0 {
		return "nothing"
	}
	return strings.Join(stops, "; ")
}
