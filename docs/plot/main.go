// Command plot draws the result lines of `ledgerwatch-lab bench`, `outage` and
// compare as SVG, on standard output.
//
//	go run ./docs/plot -y read_p99_ms,write_p99_ms -log -limit 50 on.jsonl off.jsonl
//	go run ./docs/plot -x servers -y server_cpu_us_per_op sizes.jsonl
//
// There is a line for each file, system and field. Every run is a dot, and where
// several share an x the line takes the highest, which is the worst.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

type point struct{ x, y float64 }

type series struct {
	name   string
	points []point
}

// words are the fields as people say them.
var words = map[string]string{
	"rate": "operations a second, offered", "ops_s": "operations a second", "servers": "servers", "at_s": "seconds",
	"read_p99_ms": "read p99, ms", "write_p99_ms": "write p99, ms", "read_p50_ms": "read median, ms", "write_p50_ms": "write median, ms",
	"server_cpu_us_per_op": "server CPU per operation, µs", "audit_bytes_s_per_server": "audit bytes a second per server",
	"audit_ratio": "audit ÷ data", "audit_lag_s": "audit lag, s", "server_rss_mib": "largest server, MiB",
}

func say(field string) string { return cmp.Or(words[field], field) }

func main() {
	var c chart
	x := flag.String("x", "rate", "the field to go along")
	y := flag.String("y", "read_p99_ms,write_p99_ms", "the fields to go up")
	flag.StringVar(&c.title, "title", "", "a heading")
	// Powers of ten show small values beside large ones. Off by default, as they flatten differences. Turn them on for waits with spikes.
	// Nothing was measured, and it has no journal entry.
	flag.BoolVar(&c.log, "log", false, "go up in powers of ten")
	flag.Float64Var(&c.limit, "limit", 0, "draw a dashed line at this height")
	flag.Parse()
	if err := c.read(flag.Args(), *x, strings.Split(*y, ",")); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
	fmt.Print(c.svg())
}

func (c *chart) read(files []string, x string, ys []string) error {
	c.xName = say(x)
	for _, y := range ys {
		c.yNames = append(c.yNames, say(y))
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(text) {
			var run map[string]any
			if json.Unmarshal(line, &run) != nil {
				continue // a remark
			}
			name, _ := run["system"].(string)
			if name == "" || len(files) > 1 {
				name = strings.TrimSpace(strings.TrimSuffix(filepath.Base(file), filepath.Ext(file)) + " " + name)
			}
			for _, y := range ys {
				along, hasX := run[x].(float64)
				if up, hasY := run[y].(float64); hasX && hasY && (up > 0 || !c.log) {
					c.add(name+": "+say(y), point{along, up})
				}
			}
		}
	}
	if len(c.series) == 0 {
		return fmt.Errorf("no line has both %s and %s: name files of result lines, and fields that they have", x, strings.Join(ys, " or "))
	}
	return nil
}

func (c *chart) add(name string, p point) {
	i := slices.IndexFunc(c.series, func(s series) bool { return s.name == name })
	if i < 0 {
		i, c.series = len(c.series), append(c.series, series{name: name})
	}
	c.series[i].points = append(c.series[i].points, p)
}
