package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var nodeName = regexp.MustCompile(`\b(s|council-f)\d+\b`)

// reasons stops shards in each way that needs no lost disk. The status must name just those shards, with the true cause
// and a remedy that names only what is down. Doing that must make them serve.
func reasons(t *trial) {
	t.do("kill", "council-f1")
	t.rule(statusTrue, t.within(minute, func() bool { return strings.Contains(fmt.Sprint(t.view().Warnings), "council-f1") }),
		"with the council one failure from losing its quorum, the warnings are %q", t.view().Warnings)
	t.do("kill", "council-f2")
	stopped := t.sharedBy(1, "s3")
	t.do("kill", "s3")
	t.followStatus("no council", stopped)
	if t.mend(); !t.settle() {
		return
	}

	stopped = t.sharedBy(2, "s1", "s2")
	t.do("pause", "s1", "s2")
	t.do("kill", "s1", "s2")
	t.expectCause("no third firm", slices.DeleteFunc(t.sharedBy(1, "s1", "s2"), func(shard int) bool { return slices.Contains(stopped, shard) }))
	t.followStatus("members away", stopped)
}

func (t *trial) expectCause(cause string, shards []int) (v view) {
	ok := t.within(minute, func() bool {
		v = t.view()
		return slices.Equal(v.stoppedBy(cause), shards)
	})
	t.rule(statusTrue, ok && shards != nil, "shards %v have stopped for %q, and status shows %v", shards, cause, v.Stopped)
	return v
}

func (t *trial) followStatus(cause string, shards []int) {
	named := nodeName.FindAllString(fmt.Sprint(t.expectCause(cause, shards).Stopped), -1)
	for _, node := range named {
		t.rule(statusTrue, t.ailing[node] == "kill", "for %q the remedy names %s, which runs", cause, node)
	}
	t.do("start", named[:min(1, len(named))]...) // any one of them is said to be enough
	t.expectService(statusTrue, "the remedy for "+cause)
}
