package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

func receipted(record []*call) []*call {
	return slices.DeleteFunc(slices.Clone(record), func(c *call) bool { return c.Receipt == "" })
}

func (u *union) judgeReceipts(record []*call) {
	var bad []string
	sampled, kept := 0, receipted(record)
	for i := 0; i < len(kept); i += len(kept)/100 + 1 {
		c := kept[i]
		said, exit := u.verify(u.write("receipt", []byte(c.Receipt)))
		if sampled++; exit != genuine || !strings.Contains(said, c.Key) || c.Kind == "get" && c.Outcome == "ok" && !strings.Contains(said, c.Value[:16]) {
			bad = append(bad, fmt.Sprint(c, exit, said))
		}
	}
	u.verdict(len(bad) == 0 && sampled > 0, "receipts verify offline, and name their key and value", "%d sampled %v", sampled, few(bad))
}

// calmLag is the audit's lag, in seconds, at which it has caught up.
const calmLag = 5

func (u *union) judgeConfirmations() {
	var behind string
	var gone expiries
	took, ok := await(40*time.Second, func() bool {
		behind, gone = "", expiries{}
		for i, d := range u.doors {
			v := u.view(i)
			gone = expiries{fresh: gone.fresh + v.GivenUp, earlier: gone.earlier + v.GivenUpEarlier}
			if v.Shards == 0 || v.Unconfirmed > 0 || v.Lag > calmLag {
				behind += fmt.Sprintf("; %s has %d unconfirmed, and a lag of %.0f s", d.client, v.Unconfirmed, v.Lag)
			}
		}
		return behind == ""
	})
	u.verdict(ok, "R9 every receipt is confirmed, and the audit catches up", "after %v%s; the gateways count %d as given up, and %d of earlier runs", took, behind, gone.fresh, gone.earlier)
}
