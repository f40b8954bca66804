//go:build !linux || race

package tuning

func useHugePages(int) {}
