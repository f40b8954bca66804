// Package overloadtest holds the tests that offer unions of real processes more
// than they can take.
package overloadtest
