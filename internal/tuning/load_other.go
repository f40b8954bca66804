//go:build !linux

package tuning

import "time"

func (*LoadMeter) supplies(time.Time) (machine, quota supply) { return machine, quota }
