package transfer

import (
	"fmt"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/gateway"
)

func TestAKeyThatComesTwiceIsFoundBeyondMemory(t *testing.T) {
	const remembered = 16
	for _, keys := range []int{10 * remembered, 10*remembered + 5, 3 * gateway.MaxItems} {
		for _, twice := range []int{-1, 0, remembered - 1, remembered, keys / 2, keys - 1} {
			s, err := new(Gateway).newSpool()
			if err != nil {
				t.Fatal(err)
			}
			s.seen.runKeys = remembered
			for i := 0; i < keys && err == nil; i++ {
				err = s.addRecord(gateway.Item{Key: fmt.Append(nil, "k", i)})
				if len(s.seen.recent) > remembered {
					t.Fatalf("%d keys are in memory", len(s.seen.recent))
				}
			}
			if twice >= 0 && err == nil {
				err = s.addRecord(gateway.Item{Key: fmt.Append(nil, "k", twice)})
			}
			if err == nil {
				err = s.finish()
			}
			if (err == nil) != (twice < 0) || err != nil && !strings.Contains(err.Error(), fmt.Sprintf(`"k%d" comes twice`, twice)) {
				t.Errorf("%d keys, with number %d twice: %v", keys, twice, err)
			}
			s.close()
		}
	}
}
