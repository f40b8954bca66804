package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/council"
	"quayside.example/ledgerwatch/internal/keyfile"
)

// Members that are neither servers (s1, s2, …) nor load clients (c1, c2, …).
const (
	councillorPrefix = "council-" // and then its firm's name
	gatewayPrefix    = "gateway-" // and then its firm's name
	// Observer is the client with which the lab looks at its union. No partition
	// or delay applies to it.
	Observer = "observer"
)

// GatewayOf returns the name of a firm's gateway.
func GatewayOf(firm string) string { return gatewayPrefix + firm }

// CouncillorOf returns the name of a firm's councillor.
func CouncillorOf(firm string) string { return councillorPrefix + firm }

// A Directory holds everything about one union. Until the union first runs it
// holds only the charter and the keys, and may be copied to other hosts.
type Directory struct {
	Path    string // absolute
	Charter *charter.Charter
}

// OpenDirectory returns the directory of a union, which need not be running.
func OpenDirectory(path string) (*Directory, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	d := &Directory{Path: path}
	file, err := os.ReadFile(d.CharterFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no union in %s: start one with `ledgerwatch-lab up --dir %[1]s`", path)
	} else if err != nil {
		return nil, err
	}
	if d.Charter, err = charter.Parse(file); err != nil {
		return nil, fmt.Errorf("%s: %w", d.CharterFile(), err)
	}
	return d, nil
}

// CharterFile returns the path of the signed charter.
func (d *Directory) CharterFile() string { return filepath.Join(d.Path, "charter.json") }

// KeyFile returns the path of a firm's, server's or client's private key. A councillor's is in its [Directory.DataDir].
func (d *Directory) KeyFile(name string) string { return filepath.Join(d.Path, "keys", name+".key") }

// DataDir returns the path of a server's, councillor's or gateway's disk.
func (d *Directory) DataDir(name string) string { return filepath.Join(d.Path, "data", name) }

// ArchiveDir returns the path of a server's archive.
func (d *Directory) ArchiveDir(name string) string { return filepath.Join(d.Path, "archive", name) }

// newKey makes a key where a member of that role keeps it, and returns its public half.
func (d *Directory) newKey(name string, role charter.Role) (string, error) {
	if role == charter.Councillor {
		public, err := council.Init(d.DataDir(name))
		if err != nil {
			return "", err
		}
		return public.String(), nil
	}
	key := keyfile.Generate()
	return key.Public().String(), keyfile.Write(d.KeyFile(name), key)
}

// LogFile returns the path of what a server, councillor or gateway printed, in all its runs.
func (d *Directory) LogFile(name string) string { return filepath.Join(d.Path, "logs", name+".log") }

// RoutesFile returns the path of the file that says where a member dials.
func (d *Directory) RoutesFile(name string) string {
	return filepath.Join(d.Path, "routes", name+".json")
}

// OrdersFile returns the path of the file that tells a rogue how to behave.
func (d *Directory) OrdersFile(name string) string { return filepath.Join(d.Path, "orders", name) }

// LoadClients returns the names of the client identities that are free for load.
func (d *Directory) LoadClients() []string {
	var names []string
	for _, id := range d.Charter.Clients() {
		if name := d.Charter.Member(id).Name; name != Observer && !strings.HasPrefix(name, gatewayPrefix) {
			names = append(names, name)
		}
	}
	return names
}

// ClientConfig returns the configuration of a client that suffers the lab's
// partitions and delays. It has no Dir, and logs nothing.
func (d *Directory) ClientConfig(name string) (client.Config, error) {
	key, err := keyfile.Read(d.KeyFile(name))
	cfg := client.Config{Charter: d.Charter, Key: key, Logger: slog.New(slog.DiscardHandler)}
	if d.hasRoutes(name) {
		cfg.Routes = d.RoutesFile(name)
	}
	return cfg, err
}

// hasRoutes is false for the observer, for a member that was enrolled since the lab started, and where no lab runs.
func (d *Directory) hasRoutes(name string) bool {
	_, err := os.Stat(d.RoutesFile(name))
	return err == nil
}

// OpenClient opens a client with [Directory.ClientConfig]. The caller closes it.
func (d *Directory) OpenClient(name string) (*client.Client, error) {
	cfg, err := d.ClientConfig(name)
	if err != nil {
		return nil, err
	}
	return client.Open(cfg)
}

// membersOf returns every member that a charter has ever had.
func membersOf(c *charter.Charter) []*charter.Member {
	var all []*charter.Member
	for id := charter.ID(1); c.Member(id) != nil; id++ {
		all = append(all, c.Member(id))
	}
	return all
}

// listeners returns the servers, and then the councillors.
func (d *Directory) listeners() []charter.ID {
	return slices.Concat(d.Charter.Servers(), d.Charter.Councillors())
}

// replaceFile writes a file so that no reader sees half of it.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", content, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// lock takes a directory's lock, which lasts until the file is closed or this
// process dies.
func lock(dir string, wait bool) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, "lab.lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	how := syscall.LOCK_EX
	if !wait {
		how |= syscall.LOCK_NB
	}
	if err := syscall.Flock(int(f.Fd()), how); err != nil {
		_ = f.Close()
		return nil, fmt.Errorf("another lab is using %s (%w): stop it, or choose another directory", dir, err)
	}
	return f, nil
}
