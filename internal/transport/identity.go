package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/keys"
)

// certificate wraps a key for TLS. Peers look only at the key, at the name, which is that of the program's
// build, at [readsBack], and at the random serial number, which tells processes apart. So it needs no authority or dates.
// What a key signs for TLS never starts like what it signs for the union.
func certificate(key *keys.Private, build program.Build) (tls.Certificate, error) {
	private := key.Standard()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: build.Encode(), OrganizationalUnit: []string{readsBack}}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("cannot make a TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, nil
}

// protocols returns the ALPN name of each lane. They hold the union, so even a
// key that two unions share cannot connect one to the other.
func (t *Transport) protocols() []string {
	prefix := "ledgerwatch/1 " + t.cfg.Charter.Union().String()
	return []string{Fast: prefix + " fast", Bulk: prefix + " bulk", Urgent: prefix + " urgent"}
}

// tlsConfig admits only want, or any member if want is nil.
func (t *Transport) tlsConfig(protocols []string, want *charter.Member) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{t.cert},
		NextProtos:                  protocols,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// The charter stands in for a certificate authority. TLS still checks
		// that the peer holds the key that it shows.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			got, _, err := t.identify(state)
			if err == nil && want != nil && got.ID != want.ID {
				return fmt.Errorf("reached %s instead of %s: check the addresses in the charter and the routes", got.Name, want.Name)
			}
			return err
		},
	}
}

// identify returns whom a handshake is with, and for which lane.
func (t *Transport) identify(state tls.ConnectionState) (*charter.Member, Lane, error) {
	lane := slices.Index(t.protocols(), state.NegotiatedProtocol)
	if lane < 0 || len(state.PeerCertificates) != 1 {
		return nil, 0, errors.New("the peer does not speak for this union: check that both have the same charter")
	}
	if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
		if m := t.charter().WithKey([ed25519.PublicKeySize]byte(key)); m != nil {
			return m, Lane(lane), nil
		}
	}
	return nil, 0, errors.New("the peer's key is not in the charter: check its key file")
}

// admit notes the build that a member has named in a finished handshake, and returns why it cannot work with this one, or nil.
func (t *Transport) admit(member *charter.Member, state tls.ConnectionState) error {
	build := program.Parse(state.PeerCertificates[0].Subject.CommonName)
	err := t.cfg.Build.Admits(build, t.charter().Rules())
	if t.builds.Store(member.ID, build); err != nil {
		t.logRefusal(member, err)
	}
	return err
}

// logRefusal logs one of a member's in an hour, whatever the reason: a rogue could otherwise fill the log.
func (t *Transport) logRefusal(member *charter.Member, why error) {
	hour := time.Now().Truncate(time.Hour).Unix()
	if before, _ := t.refusedIn.Swap(member.ID, hour); before != hour {
		t.log.Warn("refusing a member", "member", member.Name, "why", why)
	}
}

// BuildOf returns the build that a member named when it last connected, if it ever has.
func (t *Transport) BuildOf(member charter.ID) (build program.Build, known bool) {
	found, known := t.builds.Load(member)
	build, _ = found.(program.Build)
	return build, known
}
