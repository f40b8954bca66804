package session

import (
	"testing"
	"time"
)

func TestABusyShardsOldReceiptsGetMostOfARoundAndNeverAll(t *testing.T) {
	v := new(server)
	for _, last := range []uint64{1000, 1 << 20, 1 << 60} {
		v.queues = append(v.queues, &queue{held: []*heldReceipt{{position: 1}, {position: last}}, later: postponed{draining: true}})
		sizes, total := v.sliceSizes(time.Minute), uint64(0)
		for _, size := range sizes {
			total += size
		}
		if sizes[len(sizes)-1] < oldEntriesEach*3/4 || sizes[0] < oldEntriesEach/16 || total > oldEntriesEach {
			t.Errorf("the slices have %v entries", sizes)
		}
	}
}
