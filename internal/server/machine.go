package server

import (
	"fmt"
	"io"
	"os"
	"time"
)

// A machine is watched for the signs that it was resumed from a snapshot of its memory.
type machine struct {
	generationFile, generation string
	checked                    time.Time
}

func openMachine(generationFile string) (m *machine, err error) {
	m = &machine{generationFile: generationFile, checked: time.Now()}
	m.generation, err = m.readGeneration()
	return m, err
}

func (m *machine) readGeneration() (string, error) {
	const most = 4 << 10
	if m.generationFile == "" {
		return "", nil
	}
	f, err := os.Open(m.generationFile)
	if err != nil {
		return "", fmt.Errorf("cannot read the machine's generation id: %w", err)
	}
	defer f.Close()
	id, err := io.ReadAll(io.LimitReader(f, most+1))
	if len(id) > most {
		return "", fmt.Errorf("%s is too long to be a generation id", m.generationFile)
	}
	return string(id), err
}

// check is a [Setup.CheckMachine].
func (m *machine) check() error {
	now := time.Now()
	jump := now.Round(0).Sub(m.checked.Round(0)) - now.Sub(m.checked) // of the wall clock, against the monotonic one
	if m.checked = now; jump.Abs() > clockJump {
		return fmt.Errorf("%w: its clock has jumped by %v", ErrResumed, jump.Round(time.Millisecond))
	}
	generation, err := m.readGeneration()
	if err == nil && generation != m.generation {
		return fmt.Errorf("%w: its generation id has changed", ErrResumed)
	}
	return err
}
