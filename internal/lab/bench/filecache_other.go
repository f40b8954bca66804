//go:build !linux

package bench

import "errors"

func keepCached(string, int64) (int64, error) { return 0, errors.ErrUnsupported }
