package lab

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
)

// A Manifest is the content of lab.json: what runs on this host. The file
// appears once every shard serves, and goes when the lab ends, even by SIGKILL.
// After a power cut it stays until the next lab starts.
type Manifest struct {
	Charter     string    `json:"charter"`
	Servers     []Server  `json:"servers"`
	Councillors []Server  `json:"councillors"`
	Gateways    []Gateway `json:"gateways"`
}

// A Server is a server's or councillor's line in the manifest.
type Server struct {
	Name string `json:"name"`
	Firm string `json:"firm"`
	Site string `json:"site,omitempty"`
	// PID is that of its latest run. It is never 0, which `kill` would take to
	// mean the caller's own group.
	PID     int    `json:"pid"`
	State   string `json:"state"` // running, paused or down
	Data    string `json:"data"`
	Log     string `json:"log"`
	Address string `json:"address"`
	Pprof   string `json:"pprof,omitempty"`
	Rogue   bool   `json:"rogue,omitempty"`
}

// A Gateway is a gateway's line in the manifest.
type Gateway struct {
	Firm  string `json:"firm"`
	PID   int    `json:"pid"`
	State string `json:"state"`
	Etcd  string `json:"etcd"`
	HTTP  string `json:"http"`
	Log   string `json:"log"`
}

// ManifestFile returns the path of lab.json.
func (d *Directory) ManifestFile() string { return filepath.Join(d.Path, "lab.json") }

// ReadManifest returns the content of lab.json.
func (d *Directory) ReadManifest() (m Manifest, err error) {
	file, err := os.ReadFile(d.ManifestFile())
	if err == nil {
		err = json.Unmarshal(file, &m)
	}
	return m, err
}

// cleanUpAfterDeath starts a shell that removes lab.json if the lab is killed
// outright, which closes the shell's input. dismiss ends it.
func (d *Directory) cleanUpAfterDeath() (dismiss func(), err error) {
	cmd := exec.Command("/bin/sh", "-c", `read -r _ || command -p rm -f -- "$@"`, "ledgerwatch-lab", d.ManifestFile(), d.controlFile())
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // it must outlive the lab's group
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	return func() {
		_, _ = input.Write([]byte("\n")) // if that fails it has ended already
		_ = cmd.Wait()
	}, err
}

// Manifest returns what runs now.
func (u *Union) Manifest() Manifest {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.manifest()
}

func (u *Union) manifest() Manifest {
	m := Manifest{Charter: u.CharterFile(), Servers: u.linesOf(u.servers), Councillors: u.linesOf(u.councillors), Gateways: []Gateway{}}
	for _, n := range launched(u.gateways) {
		m.Gateways = append(m.Gateways, Gateway{Firm: n.firm, PID: n.run.cmd.Process.Pid, State: n.state(),
			Etcd: n.etcd, HTTP: n.address, Log: u.LogFile(n.name)})
	}
	return m
}

func (u *Union) linesOf(nodes []*node) []Server {
	nodes = launched(nodes)
	lines := make([]Server, len(nodes))
	for i, n := range nodes {
		lines[i] = Server{Name: n.name, Firm: n.firm, Site: n.site, PID: n.run.cmd.Process.Pid, State: n.state(),
			Data: u.DataDir(n.name), Log: u.LogFile(n.name), Address: n.address, Pprof: n.pprof, Rogue: n.rogue}
	}
	return lines
}

// launched leaves out the nodes that have been absent so far.
func launched(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.run == nil })
}

// publish rewrites lab.json, if it is due to exist. The caller holds u.mu.
func (u *Union) publish() error {
	if !u.published {
		return nil
	}
	file, _ := json.MarshalIndent(u.manifest(), "", "  ") // strings and numbers always encode
	return replaceFile(u.ManifestFile(), append(file, '\n'), 0o644)
}
