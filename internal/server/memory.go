package server

import "quayside.example/ledgerwatch/charter"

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

// SeatsDealt counts the seats that a server has once all are at home. Those that it holds for absent servers
// are left out, so that they cannot keep it from starting again.
func SeatsDealt(c *charter.Charter, server charter.ID) (seats int) {
	for shard := range charter.Shard(c.Shards()) {
		for _, id := range c.Home(shard) {
			if id == server {
				seats++
			}
		}
	}
	return seats
}
