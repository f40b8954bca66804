//go:build !linux

package tuning

import "time"

func (*LoadMeter) shared(time.Time) (machine, quota supply) { return machine, quota }
