//go:build !linux || race

package tuning

type hugePages struct{}

func useHugePages(int) hugePages { return hugePages{} }

func (hugePages) prepare(uint64) {}
