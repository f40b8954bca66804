package witness

import (
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// An output is a message that a stream holds.
type output struct {
	position   uint64
	prev, hash wire.Hash // hash is left out for this server's own
	message    *replica.Message
	at         time.Duration
}

// outputs are the recent messages of one stream that their receivers' feeds have
// not yet got beyond, by receiver and in order.
type outputs [replica.NoSeat][]output

// A short list is moved down to drop its first few, and so stays in one place.
const shortList = 16

func dropFirst[T any](list []T, n int) []T {
	if len(list)-n <= shortList && cap(list) <= 4*shortList {
		return slices.Delete(list, 0, n)
	}
	clear(list[:n])
	return list[n:]
}

func (o *outputs) add(out output) {
	list := o[out.message.Seat]
	if len(list) == cap(list) {
		list = dropFirst(list, sort.Search(len(list), func(i int) bool { return out.at-list[i].at <= outputLife }))
	}
	o[out.message.Seat] = append(list, out)
}

// search starts from the front, as feeds point to messages in their order.
func search(list []output, position uint64) int {
	for i := range min(len(list), 2*spare) {
		if list[i].position >= position {
			return i
		}
	}
	return sort.Search(len(list), func(i int) bool { return list[i].position >= position })
}

// spare is how many messages are kept before the last that was pointed to.
const spare = 4

// take returns the message at a position, and drops those well before it. A connection keeps
// its order, so they will not be asked for again.
func (o *outputs) take(to replica.Seat, position uint64) (output, bool) {
	list := o[to]
	i := search(list, position)
	if i == len(list) || list[i].position != position {
		return output{}, false
	}
	out := list[i]
	if i > spare {
		o[to] = dropFirst(list, i-spare)
	}
	return out, true
}
