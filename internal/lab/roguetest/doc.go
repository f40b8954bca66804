// Package roguetest holds the tests that set rogues loose in unions of real
// processes, under load, and demand P3 and P4: no lie is accepted, each ends in
// a proof or in an admission of loss, and nobody honest is framed.
//
// The tests named TestLong... run only with LEDGERWATCH_LONG=1.
package roguetest
