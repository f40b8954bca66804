// Package roguetest holds the tests that set rogues loose in unions of real
// processes, under load, and demand P3 and P4: every lie that an honest member
// sees is proven, and nobody honest is framed.
//
// The tests named TestLong... run only with LEDGERWATCH_LONG=1.
package roguetest
