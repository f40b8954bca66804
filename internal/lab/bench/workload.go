package bench

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

const (
	keySize  = 32
	zipfSkew = 0.99
	// MinValue is the least mean size of a value, so that the smallest has room
	// for its write's number and as much again that depends on it.
	MinValue = 32

	// In a shifting load the popular keys move this often, and the largest value is so many times the smallest.
	shiftEvery = 5 * time.Second
	sizeSpread = 32
)

type kind uint8

const (
	get kind = iota
	insert
	put
	swap
	pay
)

func (k kind) String() string { return [...]string{"get", "insert", "put", "swap", "payment"}[k] }

// A Mix is the percentage of gets, inserts, puts and compare-and-swaps.
type Mix [4]int

// PeakMix is the busiest hour of the load that Ledgerwatch is built for.
var PeakMix = Mix{get: 79, insert: 11, put: 5, swap: 5}

// ParseMix reads a mix written like "79,11,5,5".
func ParseMix(text string) (Mix, error) {
	var m Mix
	_, err := fmt.Sscanf(text+"\n", "%d,%d,%d,%d\n", &m[get], &m[insert], &m[put], &m[swap])
	if err != nil || slices.Min(m[:]) < 0 || m[get]+m[insert]+m[put]+m[swap] != 100 {
		return m, fmt.Errorf("%q is not a mix: write the percentages of get, insert, put and compare-and-swap, adding up to 100, like %v", text, PeakMix)
	}
	return m, nil
}

func (m Mix) String() string { return fmt.Sprintf("%d,%d,%d,%d", m[get], m[insert], m[put], m[swap]) }

func (m Mix) draw(rng *rand.Rand) kind {
	n := rng.IntN(100)
	for k := get; k < swap; k++ {
		if n -= m[k]; n < 0 {
			return k
		}
	}
	return swap
}

// popularity returns a way to draw one of n keys. The standard library's Zipf
// needs a skew above 1. This is exact and needs no table: it picks a point in the
// area under the continuous curve, and keeps it if it lies in the part of a rank's
// strip that is as large as that rank's weight (Hörmann and Derflinger, 1996).
func popularity(n int, uniform bool) func(*rand.Rand) uint64 {
	if uniform {
		return func(rng *rand.Rand) uint64 { return rng.Uint64N(uint64(n)) }
	}
	const power = 1 - zipfSkew
	area := func(x float64) float64 { return math.Expm1(power*math.Log(x)) / power }
	low, high := area(1.5)-1, area(float64(n)+0.5)
	return func(rng *rand.Rand) uint64 {
		for { // nearly always once
			a := low + rng.Float64()*(high-low)
			x := math.Exp(math.Log1p(a*power) / power)
			rank := min(max(math.Round(x), 1), float64(n))
			// No strip rejects any of its upper half.
			if x >= rank || a >= area(rank+0.5)-math.Pow(rank, -zipfSkew) {
				return uint64(rank) - 1
			}
		}
	}
}

// records derives keys and values from their numbers, so that checking a value
// needs no copy of it. Neither can be compressed, which would flatter the ratios.
type records struct {
	salt     uint64 // fresh for each run
	meanSize int
	spread   bool                    // sizes vary widely
	tagOf    func(key uint64) uint64 // nil unless keys have tags
}

// noise is a fast generator in the manner of wyrand.
type noise uint64

func (n *noise) next() uint64 {
	*n += 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(*n), uint64(*n)^0xe7037ed1a0b428db)
	return high ^ low
}

func (n *noise) fill(b []byte) {
	for ; len(b) >= 8; b = b[8:] {
		binary.LittleEndian.PutUint64(b, n.next())
	}
	for i := range b {
		b[i] = byte(n.next())
	}
}

func (r records) key(key uint64) []byte {
	b, n := make([]byte, keySize), noise(r.salt+key)
	if n.fill(b); r.tagOf != nil {
		copy(b, append(strconv.AppendUint([]byte{'{'}, r.tagOf(key), 36), '}'))
	}
	return b
}

// value returns, in buffer if it fits, what a write gives a key. It starts with the write's masked number.
func (r records) value(buffer []byte, key, write uint64) []byte {
	mask := r.mask(key)
	n := noise(mask + write)
	size := r.size(n.next())
	b := slices.Grow(buffer[:0], size)[:size]
	binary.LittleEndian.PutUint64(b, mask^write)
	n.fill(b[8:])
	return b
}

// size is from half to one and a half times the mean or, if spread, as likely to be in one octave as in another.
func (r records) size(random uint64) int {
	if !r.spread {
		return r.meanSize - r.meanSize/2 + int(random%uint64(r.meanSize/2*2+1))
	}
	smallest := float64(r.meanSize) * math.Log(sizeSpread) / (sizeSpread - 1)
	return int(smallest*math.Pow(sizeSpread, float64(random)/math.MaxUint64) + 0.5)
}

// shift returns the key that has a rank at some time into a shifting run, among n keys.
func (r records) shift(rank uint64, at time.Duration, n int) uint64 {
	offset := noise(r.salt + uint64(at/shiftEvery))
	return (rank + offset.next()%uint64(n)) % uint64(n)
}

// writeOf returns the write that a value claims to come from.
func (r records) writeOf(key uint64, value []byte) (write uint64, ok bool) {
	if len(value) < 8 {
		return 0, false
	}
	return binary.LittleEndian.Uint64(value) ^ r.mask(key), true
}

func (r records) mask(key uint64) uint64 {
	n := noise(^r.salt + key)
	return n.next()
}
