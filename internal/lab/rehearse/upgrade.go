package rehearse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/reference"
)

// previousCommit has the last programs that lack the newest rules.
const previousCommit = "13fd760d"

// The rogue firm has two servers. One lies under the old rules, and one under the new.
const rogueFirm, earlyLiar, lateLiar = "f5", "s5", "s10"

// lastSigner completes the quorum for the switch.
const lastSigner = "f4"

type upgrade struct {
	rehearsal
	old, oldVerifier string
	earlyProof       string
}

// Upgrade takes a union from the previous program to this one, a firm at a time, and then switches its rules.
func Upgrade(ctx context.Context, o Options) error {
	dir, err := filepath.Abs(cmp.Or(o.Previous, filepath.Join(o.Dir, "bin", "previous")))
	if err == nil && o.Previous == "" {
		err = lab.BuildCommit(ctx, previousCommit, "./cmd/...", dir)
	}
	if err != nil {
		return err
	}
	u := &upgrade{rehearsal: rehearsal{Options: o}, old: filepath.Join(dir, "ledgerwatch"), oldVerifier: filepath.Join(dir, "ledgerwatch-verify")}
	cfg := lab.Config{Program: u.old, Rogues: []string{earlyLiar, lateLiar}}
	if o.Previous == "" { // any other programs may know only the first
		cfg.Rules = reference.NewestRules - 1
	}
	return u.play(ctx, cfg, []step{
		{"Firms f1 and f2 upgrade, one server at a time.", func(ctx context.Context) error { return u.install(ctx, u.program, "f1", "f2") }},
		{"Firm f2 thinks again, and goes back to the previous program.", func(ctx context.Context) error { return u.install(ctx, u.old, "f2") }},
		{"A server lies while both programs are in use.", u.lieEarly},
		{"The firms sign the switch of rules too early.", u.switchEarly},
		{"The other firms upgrade.", func(ctx context.Context) error { return u.install(ctx, u.program, "f2", "f3", "f4", rogueFirm) }},
		{"The union switches its rules.", u.switchRules},
		{"Firm f1 tries to go back after the switch.", u.goBackLate},
		{"A server lies under the new rules.", u.lieLate},
	})
}

// install gives the honest servers, the councillor and the gateway of each firm another program.
func (u *upgrade) install(ctx context.Context, program string, firms ...string) error {
	for _, firm := range firms {
		putBack := u.front.takeOut(firm)
		err := u.Replace(lab.GatewayOf(firm), program)
		if putBack(); err != nil {
			return err
		}
		members := []string{lab.CouncillorOf(firm)}
		if firm != rogueFirm {
			members = append(members, u.serversOf(firm)...)
		}
		for _, server := range members {
			if err := errors.Join(u.Replace(server, program), u.awaitWhole(ctx)); err != nil {
				return err
			}
		}
	}
	ready, err := u.countReady(ctx)
	u.say("   The RULES column of `ledgerwatch status` shows that %d of %d servers are ready.", ready, terms.Servers)
	return err
}

func (u *upgrade) countReady(ctx context.Context) (int, error) {
	said, _, err := u.Exec(ctx, u.program, "status", "--gateway", u.Manifest().Gateways[0].HTTP)
	return len(regexp.MustCompile(fmt.Sprintf(`(?m)^s\d+ .*  to %d  `, reference.NewestRules)).FindAllString(said, -1)), err
}

func (u *upgrade) lieEarly(ctx context.Context) (err error) {
	if u.earlyProof, err = u.convict(ctx, earlyLiar); err != nil {
		return err
	}
	return u.verify(ctx, u.oldVerifier, u.earlyProof, lab.Guilty)
}

func (u *upgrade) switchEarly(ctx context.Context) error {
	if err := u.amend(ctx, "f1 f2 f3", fmt.Sprint("set-term rules ", reference.NewestRules)); err != nil {
		return err
	}
	approval, err := u.approval(ctx, lastSigner)
	if err != nil {
		return err
	}
	return u.refused(ctx, "10 servers or councillors are not ready", u.program, append(approval, "--firm-key", u.keys[lastSigner])...)
}

func (u *upgrade) switchRules(ctx context.Context) error {
	if err := u.tell(ctx, u.as(lastSigner, "publish")...); err != nil {
		return err
	}
	return u.AwaitViews(ctx, func(v lab.View) error {
		if v.Rules != reference.NewestRules {
			return fmt.Errorf("the rules are still %d", v.Rules)
		}
		return nil
	})
}

func (u *upgrade) goBackLate(ctx context.Context) error {
	const server = "s1"
	if err := u.Stop(server); err != nil {
		return err
	}
	before, err := describeFiles(u.DataDir(server))
	if err != nil {
		return err
	}
	serve := []string{"serve", "--charter", u.CharterFile(), "--key", u.KeyFile(server), "--data", u.DataDir(server)}
	if err := u.refused(ctx, "keep it", u.old, serve...); err != nil {
		return err
	}
	if after, err := describeFiles(u.DataDir(server)); err != nil || after != before {
		return errors.Join(errors.New("the previous program has changed the data directory"), err)
	}
	u.say("   The directory is untouched, and the new program starts from it.")
	return u.Start(server)
}

func describeFiles(dir string) (all string, err error) {
	err = filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err == nil {
			all += fmt.Sprintln(path, info.Size(), info.ModTime())
		}
		return err
	})
	return all, err
}

func (u *upgrade) lieLate(ctx context.Context) error {
	lateProof, err := u.convict(ctx, lateLiar)
	if err != nil {
		return err
	}
	verifier, err := u.Program(ctx, "ledgerwatch-verify")
	if err != nil {
		return err
	}
	return errors.Join(u.verify(ctx, verifier, lateProof, lab.Guilty), u.verify(ctx, u.oldVerifier, lateProof, lab.UnknownRules), u.verify(ctx, verifier, u.earlyProof, lab.Guilty))
}

// convict has a server lie, and returns the file with the proof once its seats have moved.
func (u *upgrade) convict(ctx context.Context, liar string) (path string, err error) {
	u.trial.Excused = append(u.trial.Excused, liar)
	if err := u.Rogue(liar, "wrong-value"); err != nil {
		return "", err
	}
	gateway, id := u.Manifest().Gateways[0], ""
	err = u.Await(ctx, func() (err error) {
		id, err = gateway.FindEvidence(ctx, liar, "deviation")
		return err
	})
	if err != nil {
		return "", err
	}
	file, err := gateway.EvidenceFile(ctx, id)
	if err != nil {
		return "", err
	}
	path = filepath.Join(u.Path, liar+".proof")
	return path, errors.Join(os.WriteFile(path, file, 0o644), u.AwaitVacated(ctx, u.Charter.Named(liar).ID))
}

// verify runs a verifier on a proof, with the newest charter.
func (u *upgrade) verify(ctx context.Context, verifier, proof string, want int) error {
	newest := filepath.Join(u.Path, "newest.json")
	if err := os.WriteFile(newest, u.Current(ctx).File(), 0o644); err != nil {
		return err
	}
	said, err := u.Expect(ctx, want, verifier, "--charter", newest, proof)
	first, _, _ := strings.Cut(said, "\n")
	u.say("   %s on %s: %s", filepath.Base(verifier), filepath.Base(proof), first)
	return err
}
