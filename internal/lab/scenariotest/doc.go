// Package scenariotest plays the attacks and mishaps that broke earlier designs against the present one, on the simulator's stage.
//
// Each scenario is judged by what clients are told, and by the simulator's oracle. Those in limits_test.go go beyond what the design
// promises to bear. They show exactly what a loss takes, and that it does not happen if any one part is left out.
//
// To see the story of one, run it with -v and LEDGERWATCH_STORY=1.
package scenariotest
