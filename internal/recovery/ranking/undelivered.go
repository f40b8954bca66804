package ranking

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// Undelivered returns the servers that show a receipt for which nobody else has the records, and that have given two other firms nothing.
// A rogue can show any receipt that it has seen. An honest server looks the same if its answers are lost, so only the firms may pass one over.
//
// Attack: a rogue says that the best disk supplies nothing. Defence: it takes two firms' word.
func (v Survey) Undelivered(c *charter.Charter) (servers []charter.ID) {
	for _, d := range v.Disks {
		isCloser := slices.ContainsFunc(v.Closers(), func(closer Disk) bool { return closer.Server == d.Server })
		if d.served == nil || d.served.Era != v.Era || d.isFrozen() || isCloser { // nobody fetches an earlier era's records
			continue
		}
		firms, isSeconded := map[charter.Firm]bool{}, false
		for _, other := range v.Disks {
			if firm := c.Member(other.Server).Firm; firm != c.Member(d.Server).Firm && other.hasTriedFor(d) {
				firms[firm] = true
			}
			isSeconded = isSeconded || other.Server != d.Server && other.Receipt.Compare(d.Receipt) >= 0
		}
		if len(firms) >= 2 && !isSeconded {
			servers = append(servers, d.Server)
		}
	}
	return servers
}

// hasTriedFor reports whether it has asked in vain for what another disk shows. One with a still newer receipt asks only for the records at that.
func (d Disk) hasTriedFor(other Disk) bool {
	return slices.Contains(d.askedInVain, other.Server) && d.final <= other.Receipt.Index
}
