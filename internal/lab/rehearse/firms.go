package rehearse

import (
	"context"
	"errors"
	"fmt"
	"os"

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
		{"The firms amend their terms. The old key signs nothing.", f.amendTerms},
		{"The councillor of f2 loses its disk, and returns with a new key.", f.replaceCouncillor},
		{"Server s3 changes its key, and its seats move to its new self.", f.rotateServer},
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
	return errors.Join(os.WriteFile(f.CharterFile(), c.File(), 0o644), f.StartEnrolled(ctx, c, c.Named(name)))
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
	return errors.Join(os.WriteFile(f.CharterFile(), f.Current(ctx).File(), 0o644), f.Start(councillor))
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
	if err := f.propose(ctx, fmt.Sprintf("add-server %s %s --firm %s --address %s", server, public, joiner, address), addClient); err != nil {
		return err
	}
	if err := errors.Join(f.sign(ctx, joiner, "f1", "f2", "f3"), f.refused(ctx, "4 of the 5", f.program, f.asObserver("publish")...)); err != nil {
		return err
	}
	if err := errors.Join(f.sign(ctx, "f4"), f.publish(ctx)); err != nil {
		return err
	}
	return errors.Join(f.startNew(ctx, server), f.awaitHome(ctx))
}

func (f *firms) rotate(ctx context.Context) error {
	public, err := f.keygen("f1-new")
	if err != nil {
		return err
	}
	return f.amend(ctx, "f1 f2 f3 f4 f6", "rotate-firm-key f1 "+public)
}

func (f *firms) amendTerms(ctx context.Context) error {
	if err := f.propose(ctx, "set-term retention 2h", "set-term patience 4s", "set-term absence 20m"); err != nil {
		return err
	}
	if err := f.refused(ctx, "former key", f.program, "charter", "sign", f.draft(), "--key", f.keys["f1"]); err != nil {
		return err
	}
	f.keys["f1"] = f.KeyFile("f1-new")
	return errors.Join(f.sign(ctx, "f1", "f2", "f3", "f4", joiner), f.publish(ctx))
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
	if err := f.propose(ctx, "set-term patience 5s"); err != nil {
		return err
	}
	if err := f.refused(ctx, "has left", f.program, "charter", "sign", f.draft(), "--key", f.keys[leaver]); err != nil {
		return err
	}
	return errors.Join(f.sign(ctx, "f1", "f2", "f3", joiner), f.publish(ctx))
}

// awaitHome waits until every seat is where the charter wants it.
func (r *rehearsal) awaitHome(ctx context.Context) error {
	err := r.AwaitHome(ctx)
	if err == nil {
		r.say("   Every seat is at home.")
	}
	return err
}
