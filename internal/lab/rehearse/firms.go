package rehearse

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab"
)

const joiner, leaver = "f6", "f5"

type firms struct{ rehearsal }

// Firms has one firm join, one change its key and one leave, replaces a councillor and a server's key, and amends the terms.
func Firms(ctx context.Context, o Options) error {
	f := &firms{rehearsal{Options: o}}
	return f.play(ctx, lab.Config{}, []step{
		{"A sixth firm joins. Four of the five sign.", f.join},
		{"It brings a server, and seats move there. It now takes five of the six.", f.addServer},
		{"Firm f1 changes its key.", f.rotate},
		{"The firms amend their terms, two of them with offline keys. The old key signs nothing.", f.amendTerms},
		{"The councillor of f2 loses its disk, and returns with a new key.", f.replaceCouncillor},
		{"Server s3 changes its key, and its seats move to its new self.", f.rotateServer},
		{"A client is added, changes its key and is revoked, and the firms set access rules.", f.changeClients},
		{"Server s1 is drained, and then stopped.", f.drain},
		{"Server s2 is evicted, without its firm's signature.", f.evict},
		{"Firm f5 leaves, and its seats move away.", f.leave},
		{"Four of the five that are left are a quorum again.", f.goOn},
	})
}

// keygen makes a key, and returns its public half.
func (f *firms) keygen(name string) (public string, err error) {
	key := keyfile.Generate()
	return key.Public().String(), keyfile.Write(f.KeyFile(name), key)
}

func (f *firms) join(ctx context.Context) error {
	public, err := f.keygen(joiner)
	if err != nil {
		return err
	}
	f.keys[joiner] = f.KeyFile(joiner)
	councillor := lab.CouncillorOf(joiner)
	councillorKey, err := f.initCouncillor(ctx, councillor)
	if err != nil {
		return err
	}
	address, err := f.NewAddress()
	if err != nil {
		return err
	}
	if err := f.amend(ctx, "f1 f2 f3 f4", fmt.Sprintf("add-firm %s %s %s %s --address %s", joiner, public, councillor, councillorKey, address)); err != nil {
		return err
	}
	return f.startNew(ctx, councillor)
}

// startNew starts a server or councillor that an amendment has named, with a charter that has it.
func (f *firms) startNew(ctx context.Context, name string) error {
	c := f.Current(ctx)
	return errors.Join(f.fetchForMembers(ctx), f.StartEnrolled(ctx, c, c.Named(name)))
}

// fetchForMembers brings the file up to date that members read when they start.
func (f *firms) fetchForMembers(ctx context.Context) error {
	_, err := f.command(ctx, "charter", "fetch", f.CharterFile(), "--key", f.KeyFile(lab.Observer))
	return err
}

func (f *firms) replaceCouncillor(ctx context.Context) error {
	councillor := lab.CouncillorOf("f2")
	if err := f.Wipe(councillor); err != nil {
		return err
	}
	public, err := f.initCouncillor(ctx, councillor)
	if err != nil {
		return err
	}
	if err := f.amend(ctx, "f2 f1 f3 f4 f6", "rotate-key "+councillor+" "+public); err != nil {
		return err
	}
	return errors.Join(f.fetchForMembers(ctx), f.Start(councillor))
}

func (f *firms) rotateServer(ctx context.Context) error {
	const server = "s3"
	c := f.Current(ctx)
	public, err := f.keygen(lab.NextName(c, server))
	if err != nil {
		return err
	}
	address, err := f.NewAddress()
	if err != nil {
		return err
	}
	if err := f.amend(ctx, "f3 f1 f2 f4 f6", fmt.Sprintf("rotate-key %s %s --address %s", server, public, address)); err != nil {
		return err
	}
	return errors.Join(f.startNew(ctx, server), f.awaitHome(ctx))
}

func (f *firms) addServer(ctx context.Context) error {
	const server = "s11"
	public, err := f.keygen(server)
	if err != nil {
		return err
	}
	address, err := f.NewAddress()
	if err != nil {
		return err
	}
	clientKey, err := f.keygen(lab.GatewayOf(joiner))
	if err != nil {
		return err
	}
	addClient := fmt.Sprintf("add-client %s %s --firm %s", lab.GatewayOf(joiner), clientKey, joiner)
	if err := f.amend(ctx, "f1 f2 f3 f4", fmt.Sprintf("add-server %s %s --firm %s --address %s", server, public, joiner, address), addClient); err != nil {
		return err
	}
	if err := f.refused(ctx, "4 of the 5", f.program, f.as("f4", "publish")...); err != nil {
		return err
	}
	f.say("   It has no client yet, so it signs a copy of the file, which f4 merges and publishes.")
	if err := errors.Join(f.sendFile("f1", joiner), f.sign(ctx, f.fileOf(joiner), joiner)); err != nil {
		return err
	}
	if _, err := f.command(ctx, "charter", "merge", f.fileOf("f4"), f.fileOf(joiner)); err != nil {
		return err
	}
	if err := errors.Join(f.tell(ctx, f.as("f4", "publish")...), f.sendFile("f4", joiner)); err != nil {
		return err
	}
	return errors.Join(f.startNew(ctx, server), f.awaitHome(ctx))
}

func (f *firms) sendFile(from, to string) error {
	file, err := os.ReadFile(f.fileOf(from))
	return errors.Join(err, os.WriteFile(f.fileOf(to), file, 0o644))
}

func (f *firms) rotate(ctx context.Context) error {
	public, err := f.keygen("f1-new")
	if err != nil {
		return err
	}
	return f.amend(ctx, "f1 f2 f3 f4 f6", "rotate-firm-key f1 "+public)
}

func (f *firms) amendTerms(ctx context.Context) error {
	if err := f.prepare(ctx, "f1", "set-term retention 2h", "set-term patience 4s", "set-term absence 20m", "set-term history 800h"); err != nil {
		return err
	}
	if err := f.refused(ctx, "former key", f.program, "charter", "sign", f.fileOf("f1"), "--key", f.keys["f1"]); err != nil {
		return err
	}
	f.keys["f1"] = f.KeyFile("f1-new")
	if err := f.signOffline(ctx, "f1"); err != nil {
		return err
	}
	approval, err := f.approval(ctx, "f2")
	if err == nil {
		_, err = f.command(ctx, approval...)
	}
	if err != nil {
		return err
	}
	return errors.Join(f.signOffline(ctx, "f2"), f.approve(ctx, "f3", "f4", joiner))
}

// signOffline is for a firm whose key is kept away from its clients.
func (f *firms) signOffline(ctx context.Context, firm string) error {
	if err := f.sign(ctx, f.fileOf(firm), firm); err != nil {
		return err
	}
	return f.tell(ctx, f.as(firm, "propose")...)
}

func (f *firms) changeClients(ctx context.Context) error {
	const client, signers = "f1-batch", "f1 f2 f3 f4 f6"
	first, badFirst := f.keygen(client)
	second, badSecond := f.keygen(client + "-new")
	rules := filepath.Join(f.Path, "rules.json")
	if err := errors.Join(badFirst, badSecond, os.WriteFile(rules, []byte(`[{"prefix": "of-f2/", "read": ["f2"], "write": ["f2"]}]`), 0o644)); err != nil {
		return err
	}
	if err := f.amend(ctx, signers, fmt.Sprintf("add-client %s %s --firm f1", client, first), "set-access "+rules); err != nil {
		return err
	}
	if err := errors.Join(f.amend(ctx, signers, "rotate-key "+client+" "+second), f.amend(ctx, signers, "revoke-client "+client)); err != nil {
		return err
	}
	return f.refused(ctx, "access rules", f.program, "get", "--gateway", f.Manifest().Gateways[0].HTTP, "of-f2/key")
}

func (f *firms) drain(ctx context.Context) error {
	const server = "s1"
	if err := errors.Join(f.amend(ctx, "f1 f2 f3 f4 f6", "drain-server "+server), f.awaitHome(ctx)); err != nil {
		return err
	}
	f.trial.Excused = append(f.trial.Excused, server)
	return f.Stop(server)
}

func (f *firms) evict(ctx context.Context) error {
	const server = "s2"
	f.trial.Excused = append(f.trial.Excused, server)
	return errors.Join(f.amend(ctx, "f1 f3 f4 f5 f6", "evict-server "+server), f.awaitHome(ctx), f.Kill(server))
}

func (f *firms) leave(ctx context.Context) error {
	f.front.takeOut(leaver)
	if err := errors.Join(f.amend(ctx, "f1 f2 f3 f4 f6", "remove-firm "+leaver), f.awaitHome(ctx)); err != nil {
		return err
	}
	for _, g := range f.Manifest().Gateways {
		if g.Firm != leaver {
			continue
		}
		if err := f.refused(ctx, "has left the union", f.program, "get", "--gateway", g.HTTP, "any-key"); err != nil {
			return err
		}
	}
	f.say("   It switches off its servers and its gateway.")
	f.trial.Without(leaver, f.serversOf(leaver))
	return f.KillAll(append(f.serversOf(leaver), lab.GatewayOf(leaver)))
}

func (f *firms) goOn(ctx context.Context) error {
	if err := f.amend(ctx, "f1 f2 f3", "set-term patience 5s"); err != nil {
		return err
	}
	if err := f.refused(ctx, "has left", f.program, "charter", "sign", f.fileOf("f1"), "--key", f.keys[leaver]); err != nil {
		return err
	}
	return f.approve(ctx, joiner)
}

// awaitHome runs `charter fetch` until that says that every seat is at home.
func (f *firms) awaitHome(ctx context.Context) error {
	const atHome = "Every seat is at home."
	return f.Await(ctx, func() error {
		said, err := f.command(ctx, f.as("f1", "fetch")...)
		if err != nil || !strings.Contains(said, atHome) {
			return errors.Join(err, errors.New(said))
		}
		f.say("   " + atHome)
		return nil
	})
}
