package sim

import "time"

// A shard sleeps from 11 s after its last call. Clients call for burstFor in each burstEvery, and the last burst ends the storm.
const burstFor, burstEvery = 2 * time.Second, 24 * time.Second

func (w *world) planLulls() {
	w.stormFor, w.faultEvery = 3*burstEvery+burstFor, pick(w, 2*time.Second, 5*time.Second, 10*time.Second)
	w.shards++
	w.retention, w.history = pick(w, 4*time.Minute, time.Hour), 0 // under shorter terms no shard sleeps
}

// untilButInLulls is [world.until] for what would keep shards awake.
func (w *world) untilButInLulls(period time.Duration, isDone func() bool) {
	w.until(period, func() bool {
		isLull := w.Lulls && !w.isCalm() && w.now%burstEvery >= burstFor
		return !isLull && isDone()
	})
}
