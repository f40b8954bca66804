package lab

import "quayside.example/ledgerwatch/charter"

// Succeed makes the lab that of a successor union. Every process must be down, and nothing else may be using the lab.
func (u *Union) Succeed(successor *charter.Charter) error {
	if err := replaceFile(u.CharterFile(), successor.File(), 0o644); err != nil {
		return err
	}
	u.Directory = &Directory{Path: u.Path, Charter: successor}
	observer, err := u.OpenClient(Observer)
	if err != nil {
		return err
	}
	observer, u.observer = u.observer, observer
	return observer.Close()
}
