package main

import (
	"fmt"
	"os"
	"path/filepath"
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

func (u *union) judgeConfirmations() {
	var behind string
	took, ok := await(40*time.Second, func() bool {
		behind = ""
		for i, d := range u.doors {
			if v := u.view(i); v.Shards == 0 || v.Unconfirmed > 0 || v.Lag > 5 {
				behind += fmt.Sprintf("; %s has %d unconfirmed, and a lag of %.0f s", d.client, v.Unconfirmed, v.Lag)
			}
		}
		return behind == ""
	})
	u.verdict(ok, "R9 every receipt is confirmed, and the audit catches up", "after %v%s", took, behind)
}

// judgeExpiries reads the gateways' logs, since their status does not tell a receipt
// that was confirmed from one that was given up.
func (u *union) judgeExpiries() {
	var expired []string
	for _, path := range must(filepath.Glob(u.dir + "/logs/*.log")) {
		for line := range strings.Lines(string(must(os.ReadFile(path)))) {
			if strings.Contains(line, "level=WARN") && strings.Contains(line, "receipts") && strings.Contains(line, "witness=") {
				expired = append(expired, strings.TrimSpace(line))
			}
		}
	}
	u.verdict(len(expired) == 0, "R9 no receipt is given up unconfirmed", "%d times %v", len(expired), few(expired))
}
