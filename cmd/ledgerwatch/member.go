package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/keys"
)

// A member is the flags of a command that speaks to servers with a key of its own.
type member struct {
	role                     string // server or client
	charter, key, routesFile string
}

func memberFlags(cmd *cobra.Command, role string) *member {
	m := &member{role: role}
	cli.Required(cmd, &m.charter, "charter", "the union's charter `FILE`")
	m.keyFlags(cmd)
	return m
}

func (m *member) keyFlags(cmd *cobra.Command) {
	cli.Required(cmd, &m.key, "key", "the `FILE` with the "+m.role+"'s private key")
	m.routesFlag(cmd)
}

func (m *member) routesFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&m.routesFile, "routes", "", "a JSON `FILE`, like {\"s3\": \"host:port\"}, that overrides where servers are dialled")
}

func (m *member) load() (*charter.Charter, *keys.Private, error) {
	c, err := readCharter(m.charter)
	if err != nil {
		return nil, nil, err
	}
	key, err := m.keyIn(c)
	return c, key, err
}

// loadToRun is load for a member that will spread its charter.
func (m *member) loadToRun(log *slog.Logger) (*charter.Charter, *keys.Private, error) {
	c, _, key, err := m.loadWithRestores(log)
	return c, key, err
}

// loadWithRestores is loadToRun. It also returns what a server would go by if it took each of the unpublished restores.
func (m *member) loadWithRestores(log *slog.Logger) (c *charter.Charter, restores []*charter.Charter, key *keys.Private, err error) {
	d, whole, err := readInForce(m.charter)
	if err != nil {
		return nil, nil, nil, err
	}
	if key, err = m.keyIn(whole); err != nil {
		return nil, nil, nil, err
	}
	c = client.StartingCharter(d, whole, key)
	furthest := c
	for v := c.Version() + 1; v <= whole.Version() && m.role == "server"; v++ {
		if whole.At(v).RestoredAt() == v {
			d.Unpublished = v + 1
			furthest = client.StartingCharter(d, whole, key)
			restores = append(restores, furthest)
		}
	}
	if furthest != whole {
		log.Warn("leaving out an amendment until the servers have it; if they do not, run `ledgerwatch charter publish`", "file", m.charter, "amendment", furthest.Version()+1)
	}
	return c, restores, key, nil
}

// keyIn reads the member's key, which must be one of a charter's.
func (m *member) keyIn(c *charter.Charter) (*keys.Private, error) {
	key, err := keyfile.Read(m.key)
	if err != nil {
		return nil, err
	}
	if self := c.Owner(key); self == nil || self.Server != (m.role == "server") {
		return nil, fmt.Errorf("the key in %s is not that of a %s in the charter: `ledgerwatch charter show` lists them, and this one is %s", m.key, m.role, key.Public())
	}
	return key, nil
}

// openClient returns a client that keeps nothing on disk.
func (m *member) openClient(cmd *cobra.Command, c *charter.Charter, key *keys.Private) (*client.Client, error) {
	return client.Open(client.Config{Charter: c, Key: key, Routes: m.routesFile, Logger: cli.Logger(cmd, slog.LevelWarn)})
}
