package witness

import (
	"sort"
	"time"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// outputsFor is how long a message is kept for feeds to point to. A feed that is
// later than that costs a full form.
const outputsFor = 4 * time.Second

// An output is a message that a stream holds.
type output struct {
	position uint64
	prev     wire.Hash
	message  *replica.Message
	at       time.Duration
}

// outputs are the recent messages of one stream that their receivers' feeds have
// not yet got beyond, by receiver and in order.
type outputs [replica.NoSeat][]output

func (o *outputs) add(out output) {
	list := o[out.message.Seat]
	for len(list) > 0 && out.at-list[0].at > outputsFor {
		list[0], list = output{}, list[1:]
	}
	o[out.message.Seat] = append(list, out)
}

func search(list []output, position uint64) int {
	return sort.Search(len(list), func(i int) bool { return list[i].position >= position })
}

// find returns the message at a position. A connection keeps its order, so those
// well before it will not be asked for again.
func (o *outputs) find(to replica.Seat, position uint64) (output, bool) {
	const spare = 4
	list := o[to]
	i := search(list, position)
	if i == len(list) || list[i].position != position {
		return output{}, false
	}
	if i > spare {
		clear(list[:i-spare])
		o[to] = list[i-spare:]
	}
	return list[i], true
}

// dropFrom forgets the messages at a position and beyond.
func (o *outputs) dropFrom(position uint64) {
	for seat, list := range o {
		o[seat] = list[:search(list, position)]
	}
}
