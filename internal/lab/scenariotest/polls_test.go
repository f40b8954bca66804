package scenariotest

import (
	"fmt"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

func TestAClientDoesNotKeepAskingACouncillorWhoseAnswerIsLate(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		polls := map[charter.ID]int{}
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
			if _, isPoll := f.(*frame.Poll); isPoll && from == bob && union.Is(to, charter.Councillor) {
				polls[to]++
				return nil
			}
			return f
		})
		s.Kill(a, b)
		s.Call(bob, get("k"), 4*second, func(*session.Result, error) {})
		s.Wait(4 * second)
		for id, n := range polls {
			if n > 8 {
				s.Errorf("%s was polled %d times in 4 s", union.Called(id), n)
			}
		}
		s.Tamper(nil)
		s.Start(a, b)
		s.expect(bob, "k", "old")
	})
}

func TestAClientFetchesAnEpochUntilMoreCouncillorsHaveAnsweredThanCanBeRogues(t *testing.T) {
	councillors := union.Councillors()
	rogues := len(councillors) - union.Quorum()
	for _, prompt := range []int{rogues, rogues + 1} {
		t.Run(fmt.Sprint(prompt, " answer"), func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				s.Tamper(drop[*frame.Poll](bob, councillors[prompt:]...))
				s.Kill(c)
				s.Wait(10 * second)
				copies := 0
				s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
					if d, ok := f.(*frame.Decisions); ok && d.Polled && to == bob {
						copies += len(d.Epochs)
					}
					return f
				})
				if s.Wait(10 * second); (copies > 0) != (prompt == rogues) {
					s.Errorf("the others sent %d more copies", copies)
				}
			})
		})
	}
}
