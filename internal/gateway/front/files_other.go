//go:build !unix

package front

func connectionLimit() int { return maxConnections }
