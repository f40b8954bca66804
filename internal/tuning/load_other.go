//go:build !linux

package tuning

func readTurns() turns { return turns{} }
