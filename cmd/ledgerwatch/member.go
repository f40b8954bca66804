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
	role                     charter.Role
	charter, key, routesFile string
	firm                     charter.Firm // once the key is read
}

func memberFlags(cmd *cobra.Command, role charter.Role) *member {
	m := &member{role: role}
	charterFlag(cmd, &m.charter)
	m.keyFlags(cmd)
	return m
}

func (m *member) keyFlags(cmd *cobra.Command) {
	cli.Required(cmd, &m.key, "key", "the `FILE` with the "+m.role.String()+"'s private key")
	routesFlag(cmd, &m.routesFile)
}

func charterFlag(cmd *cobra.Command, path *string) {
	cli.Required(cmd, path, "charter", "the union's charter `FILE`")
}

func routesFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "routes", "", "a JSON `FILE`, like {\"s3\": \"host:port\"}, that overrides where servers and councillors are dialled")
}

func listenFlag(cmd *cobra.Command, address *string) {
	cmd.Flags().StringVar(address, "listen", "", "the `ADDRESS` to listen on, if not the one in the charter")
}

func (m *member) load() (*charter.Charter, *keys.Private, error) {
	c, err := readCharter(m.charter)
	if err != nil {
		return nil, nil, err
	}
	key, err := m.keyIn(c)
	return c, key, err
}

// keyIn reads the member's key, which must be one of a charter's.
func (m *member) keyIn(c *charter.Charter) (*keys.Private, error) {
	key, err := keyfile.Read(m.key)
	if err != nil {
		return nil, err
	}
	if self := c.Owner(key); self == nil || self.Role != m.role {
		return nil, fmt.Errorf("the key in %s is not that of a %s in the charter: `ledgerwatch charter show` lists them, and this one is %s", m.key, m.role, key.Public())
	}
	m.firm = c.Owner(key).Firm
	return key, nil
}

// openClient returns a client that keeps nothing on disk.
func (m *member) openClient(cmd *cobra.Command, c *charter.Charter) (*client.Client, error) {
	key, err := m.keyIn(c)
	if err != nil {
		return nil, err
	}
	return client.Open(client.Config{Charter: c, Key: key, Routes: m.routesFile, Logger: cli.Logger(cmd, slog.LevelWarn)})
}
