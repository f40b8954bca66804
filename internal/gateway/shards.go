package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/reference"
)

// A Stoppage lists the shards that do not serve for one reason.
type Stoppage struct {
	Cause  client.Cause    `json:"cause"`
	Reason string          `json:"reason"` // with the remedy
	Shards []charter.Shard `json:"shards"`
}

// A Duty lists the shards for which a server does something.
type Duty struct {
	Server string          `json:"server"`
	Shards []charter.Shard `json:"shards"`
}

// ShardStatus is one item in the body of /v1/shards.
type ShardStatus struct {
	Shard    charter.Shard `json:"shard"`
	Epoch    uint64        `json:"epoch"`
	Era      int           `json:"era"`
	Members  []string      `json:"members"` // the leader first
	StandIns []string      `json:"stand_ins"`
	AtHome   bool          `json:"at_home"`
	Serving  bool          `json:"serving"`
}

// causes lists why a shard may not serve, the worst first.
var causes = []client.Cause{
	client.GoneBack, client.Frozen, client.DisksLost, client.MembersAway, client.NoCouncil, client.NoThirdFirm, client.CutOff, client.Filling, client.Changing, client.Slow,
}

func (l *lookout) shards(ctx context.Context) []ShardStatus {
	polled, list := l.client.Refresh(ctx), []ShardStatus{}
	c := l.client.Charter()
	for _, h := range polled.Shards {
		list = append(list, ShardStatus{h.Shard, h.Epoch, h.Era, names(c, h.Members[:]), names(c, h.StandIns), h.AtHome, h.Serving})
	}
	return list
}

func names(c *charter.Charter, members []charter.ID) []string {
	list := make([]string, len(members))
	for i, id := range members {
		list[i] = c.Called(id)
	}
	return list
}

func countShards(polled client.Status, counts func(*client.ShardStatus) bool) (n int) {
	for i := range polled.Shards {
		if counts(&polled.Shards[i]) {
			n++
		}
	}
	return n
}

func serving(polled client.Status) int {
	return countShards(polled, func(h *client.ShardStatus) bool { return h.Serving })
}

func stoppages(polled client.Status) []Stoppage {
	list, places := []Stoppage{}, map[string]int{}
	for _, h := range polled.Stopped() {
		if _, listed := places[h.Reason]; !listed {
			places[h.Reason], list = len(list), append(list, Stoppage{Cause: h.Cause, Reason: h.Reason})
		}
		group := &list[places[h.Reason]]
		group.Shards = append(group.Shards, h.Shard)
	}
	slices.SortStableFunc(list, func(a, b Stoppage) int {
		return cmp.Compare(slices.Index(causes, a.Cause), slices.Index(causes, b.Cause))
	})
	return list
}

// duties turns a list of servers for each shard into a list of shards for each server.
func duties(c *charter.Charter, polled client.Status, serversOf func(*client.ShardStatus) []charter.ID) []Duty {
	shards := map[charter.ID][]charter.Shard{}
	for i := range polled.Shards {
		for _, id := range serversOf(&polled.Shards[i]) {
			shards[id] = append(shards[id], polled.Shards[i].Shard)
		}
	}
	list := []Duty{}
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		list = append(list, Duty{c.Called(id), shards[id]})
	}
	return list
}

// ListShards lists shards with commas between them.
func ListShards(shards []charter.Shard) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", ",")
}

// ailment is why every health check fails: that its key is revoked, or that no shard serves, which is how a gateway that is cut off sees the union.
// One stopped shard is no reason, as another gateway would find it just as stopped.
func (l *lookout) ailment() string {
	if l.client.Charter().Member(l.self.ID).Standing != charter.Active {
		return "an amendment has revoked or replaced this gateway's key"
	}
	if err := reference.Serves(l.client.Charter().Rules()); err != nil {
		return err.Error()
	}
	status := l.client.Status()
	if serving(status) == 0 || !status.KnowsTime {
		status = l.client.Refresh(context.Background())
	}
	switch {
	case serving(status) == 0:
		return "no shard serves this gateway: see `ledgerwatch status`"
	case !status.KnowsTime:
		return noTime
	}
	return l.handicap(true)
}

const noTime = "too few councillors tell this gateway the union's time: see `ledgerwatch status`"
