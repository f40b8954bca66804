package server

import (
	"cmp"

	"quayside.example/ledgerwatch/charter"
)

// workMiB is what a server with up to fewSeats needs beside its caches, while one firm sends all that it can.
const workMiB, fewSeats = 360, 64

// seatsInMiB is how many further seats fit in a MiB. Each is allowed 100 KiB, and the collector needs room above that.
const seatsInMiB = 6

// minCacheMiB is the least that the caches are given by default.
const minCacheMiB = 16

// LeastMemoryMiB is the lowest limit that leaves room beside the caches for a server's seats, its work and its garbage.
func LeastMemoryMiB(cacheMiB, seats int) int {
	return workMiB + max(0, seats-fewSeats)/seatsInMiB + 3*cacheMiB/2
}

// DefaultCacheMiB gives the caches a quarter of the limit, or what fits beside the rest. A limit of 0 is none.
func DefaultCacheMiB(memoryMiB, seats int) int {
	if memoryMiB == 0 {
		return 128
	}
	return max(minCacheMiB, min(memoryMiB/4, (memoryMiB-LeastMemoryMiB(0, seats))/3*2))
}

// DefaultMemoryMiB returns the limit and the caches of a server that was given no limit. The machine's memory is 0 if it is unknown,
// and the caches' if none was given. Other processes may share the machine, so the caches do not grow with it.
func DefaultMemoryMiB(machineMiB, givenCacheMiB, seats int) (memoryMiB, cacheMiB int) {
	memoryMiB = machineMiB / 4 * 3
	cacheMiB = cmp.Or(givenCacheMiB, min(DefaultCacheMiB(0, seats), DefaultCacheMiB(memoryMiB, seats)))
	if machineMiB == 0 {
		return 0, cacheMiB
	}
	return max(memoryMiB, LeastMemoryMiB(cacheMiB, seats)), cacheMiB
}

// GarbageMiB is how much garbage may gather between collections. Beyond the most, they cost too little to matter.
func GarbageMiB(memoryMiB int) int {
	const most = 256
	if memoryMiB == 0 {
		return most
	}
	return min(most, memoryMiB/4)
}

// mostSeats is the inverse of [LeastMemoryMiB]. It returns 0 if there is no limit.
func mostSeats(memoryMiB, cacheMiB int) int {
	if memoryMiB == 0 {
		return 0
	}
	return fewSeats + max(0, memoryMiB-LeastMemoryMiB(cacheMiB, 0))*seatsInMiB + seatsInMiB - 1
}

// checkSeat reports whether a seat in a shard fits in the server's memory, and warns the first time that one does not.
// A seat that it has always fits, and one for an absent server must leave room for all of its own.
func (s *shards) checkSeat(number charter.Shard) bool {
	most, asked := s.n.setup.MostSeats, s.find(number)
	if most == 0 || len(s.all) <= most || asked.ClaimsSeat() {
		return true
	}
	seats := 0
	for _, sh := range s.all {
		if sh.ClaimsSeat() || sh.IsHome() && !asked.IsHome() {
			seats++
		}
	}
	if seats >= most && !s.hasRefused {
		s.hasRefused = true
		s.n.setup.Logger.Warn("this server refuses seats that do not fit in its memory: raise --memory-mib, or lower --cache-mib", "seats", seats)
	}
	return seats < most
}

func (h host) IsOverfull() bool {
	seats := 0
	for _, sh := range h.n.shards.all {
		if sh.ClaimsSeat() {
			seats++
		}
	}
	most := h.n.setup.MostSeats
	return most > 0 && seats > most || h.n.lacksRoom()
}

// SeatsNeeded counts the seats that a server has once all are at home, and half as many again for absent servers.
// One of four firms leaves each of the others a third more.
func SeatsNeeded(c *charter.Charter, server charter.ID) (seats int) {
	for shard := range charter.Shard(c.Shards()) {
		for _, id := range c.Home(shard) {
			if id == server {
				seats++
			}
		}
	}
	return seats + seats/2
}
