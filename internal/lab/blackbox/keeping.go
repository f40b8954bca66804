package main

import "math/rand/v2"

// keeping counts a gateway's receipts while their witness is away for longer than
// retention. Not one may go: neither as time passes, nor when the gateway is killed.
func keeping(away string, back ...string) scene {
	return func(u *union, _ *rand.Rand) {
		u.fault(away, "s3")
		from, owed := u.now(), 0
		sleep(15)
		u.load.halt()
		for _, c := range u.load.calls() {
			if c.Door == 0 && c.answered() && c.Began > from {
				owed++
			}
		}
		sleep(3) // for the last of them to reach the disk
		before := u.view(0).Unconfirmed
		u.hold("kill", "start", "gateway-f1", 0)
		sleep(4)
		after := u.view(0).Unconfirmed
		u.verdict(owed > 0 && before >= owed && after >= owed, "R9 receipts are kept for a witness that is away, on disk too",
			"%d answers; %d receipts, and %d after a crash", owed, before, after)
		u.fault(back...)
		u.recover("a witness's absence")
	}
}
