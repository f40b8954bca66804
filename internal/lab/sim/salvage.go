package sim

import (
	"errors"
	"io"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
)

// A SalvageFault is what happens each time that a server makes a salvage file.
type SalvageFault int

// The faults. A server may stop after the first two, which is no breach.
const (
	NoFault       SalvageFault = iota
	FolderIsFull               // the file cannot be written
	SyncFails                  // it is written, but the server gets an error
	DiesAfterFile              // it is written, and the server is killed before its next commit
)

var errSalvageFault = errors.New("the script has broken the salvage folder")

// SetSalvageFault sets a server's, until the next call.
func (s *Stage) SetSalvageFault(id charter.ID, f SalvageFault) { s.w.machines[id].salvageFault = f }

type salvageFolder struct {
	salvage.Memory
	machine *machine
}

func (f salvageFolder) Keep(name string, write func(io.Writer) error) error {
	fault := f.machine.salvageFault
	if fault == FolderIsFull {
		return errSalvageFault
	}
	err := f.Memory.Keep(name, write)
	switch fault {
	case SyncFails:
		return errSalvageFault
	case DiesAfterFile:
		f.machine.kill()
	}
	return err
}
