package charter

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Bounds on a charter.
const (
	MinFirms       = Seats + 1 // a fourth firm stands in when one of a shard's three is away
	MaxFirms       = 1 << 10
	MaxServers     = 1 << 12
	MaxClients     = 1 << 13 // each may have a line in every checkpoint
	MaxCouncillors = 1 << 12
	MaxShards      = 1 << 17
)

// What a charter means when it does not say.
const (
	DefaultScatter   = 4
	DefaultRetention = time.Hour
	DefaultPatience  = 5 * time.Second
	DefaultAbsence   = 10 * time.Minute
	DefaultHistory   = 30 * day

	DefaultHistoryWindow = time.Hour
)

var (
	// Names appear in verdicts, paths and metrics, so no two may look alike.
	plainName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)
	hostPort  = regexp.MustCompile(`^([a-z0-9][a-z0-9._-]{0,252}):([1-9][0-9]{0,4})$`)
)

// terms are a draft's terms, checked and with the defaults filled in.
type terms struct {
	union           wire.Hash
	name            string
	firms           []firm
	members         []Member
	named           map[string]ID
	withKey         map[[32]byte]ID
	shards, scatter int
	limits          Limits
	rules           int
	start           time.Time // see [Charter.StartOfTime]
	access          access
}

func (d *Draft) terms() (*terms, error) {
	t := &terms{
		name:    d.Name,
		named:   map[string]ID{},
		withKey: map[[32]byte]ID{},
		shards:  d.Shards,
		scatter: cmp.Or(d.Scatter, DefaultScatter),
		limits:  d.Limits.WithDefaults(),
		rules:   max(int(d.Rules), FirstRules),
	}
	switch {
	case d.Name == "" || len(d.Name) > 128 || strings.ContainsFunc(d.Name, unprintable):
		return nil, errors.New("give the union a name of 1 to 128 bytes of printable text")
	case len(d.Firms) < MinFirms:
		return nil, fmt.Errorf("the union has %d firms: list at least %d, so that a fourth can stand in when one of a shard's three is away", len(d.Firms), MinFirms)
	case max(len(d.Firms), len(d.Councillors)) > MaxFirms || len(d.Servers) > MaxServers || len(d.Clients) > MaxClients:
		return nil, fmt.Errorf("the union is too large: list at most %d firms, %d servers and %d clients", MaxFirms, MaxServers, MaxClients)
	case t.shards < 1 || t.shards > MaxShards:
		return nil, fmt.Errorf("the union has %d shards: choose from 1 to %d", t.shards, MaxShards)
	case t.scatter < 0 || t.scatter > MaxServers:
		return nil, fmt.Errorf("scatter is %d: choose from 1 to %d, or leave it out", t.scatter, MaxServers)
	case min(t.limits.Retention, t.limits.Patience, t.limits.Absence, t.limits.History) < 0:
		return nil, errors.New("a time limit is negative: make it positive, or leave it out")
	}
	if err := t.checkLease(); err != nil && t.limits.Lease != DefaultLease {
		return nil, err
	}
	if err := t.enrol(d); err != nil {
		return nil, err
	}
	if err := cmp.Or(t.setAccess(d.Access), t.checkSitesAreKnown()); err != nil {
		return nil, err
	}
	t.union = wire.Sum(t.encode())
	return t, nil
}

func unprintable(r rune) bool { return !unicode.IsPrint(r) || r == utf8.RuneError }

// enrol fills in the firms and members.
func (t *terms) enrol(d *Draft) error {
	taken := claims{}
	firms := map[string]Firm{}
	for i, f := range d.Firms {
		key, err := taken.identity(f.Name, f.Key)
		if err != nil {
			return fmt.Errorf("firm %q: %w", f.Name, err)
		}
		firms[f.Name] = Firm(i)
		t.firms = append(t.firms, firm{name: f.Name, key: key})
	}
	staffed := make([]bool, len(d.Firms))
	for role, m := range d.members {
		id := ID(len(t.members) + 1)
		key, err := taken.identity(m.Name, m.Key)
		firm, listed := firms[m.Firm]
		switch {
		case err != nil:
		case !listed:
			err = fmt.Errorf("there is no firm %q: list it among the firms", m.Firm)
		case role != Client:
			staffed[firm] = staffed[firm] || role == Server
			err = taken.address(m.Name, m.Address)
		case m.Address != "":
			err = errors.New("a client does not listen: remove its address")
		}
		if err = cmp.Or(err, checkSite(m.Site, role)); err != nil {
			return fmt.Errorf("%s %q: %w", role, m.Name, err)
		}
		t.members = append(t.members, Member{ID: id, Name: m.Name, Firm: firm, Role: role, Key: key, Address: m.Address, Site: m.Site})
		t.named[m.Name], t.withKey[key.Bytes()] = id, id
	}
	if i := slices.Index(staffed, false); i >= 0 {
		return fmt.Errorf("firm %q has no server, so it could hold nothing: list one for it", d.Firms[i].Name)
	}
	return t.checkCouncil()
}

// members yields the members in the order of their IDs.
func (d *Draft) members(yield func(Role, DraftMember) bool) {
	for role, list := range [][]DraftMember{Server: d.Servers, Client: d.Clients, Councillor: d.Councillors} {
		for _, m := range list {
			if !yield(Role(role), m) {
				return
			}
		}
	}
}

// claims records who has each name, key and address, as none may be shared.
type claims map[[2]string]string

func (c claims) claim(owner, kind, value string) error {
	if first, taken := c[[2]string{kind, value}]; taken {
		return fmt.Errorf("its %s is already that of %q: give each its own", kind, first)
	}
	c[[2]string{kind, value}] = owner
	return nil
}

func (c claims) identity(name, hexKey string) (*keys.Public, error) {
	if !plainName.MatchString(name) {
		return nil, errors.New("choose a name of up to 63 lower-case letters, digits and . _ - that starts with a letter or digit")
	}
	var b [32]byte
	if !unhex(b[:], hexKey) {
		return nil, errors.New("write its public key as 64 lower-case hexadecimal digits, as `ledgerwatch keygen` prints it")
	}
	key, err := keys.ParsePublic(b[:])
	if err != nil {
		return nil, err
	}
	return key, cmp.Or(c.claim(name, "name", name), c.claim(name, "key", hexKey))
}

func (c claims) address(name, address string) error {
	ip, err := netip.ParseAddrPort(address)
	if plainZone := ip.Addr().Zone() == "" || plainName.MatchString(ip.Addr().Zone()); err == nil && ip.Port() != 0 && plainZone {
		return c.claim(name, "address", ip.String())
	}
	if parts := hostPort.FindStringSubmatch(address); parts != nil {
		if _, err := strconv.ParseUint(parts[2], 10, 16); err == nil {
			return c.claim(name, "address", address)
		}
	}
	return fmt.Errorf("%q is not an address: write host:port in lower case, with a port from 1 to 65535", address)
}

// encode returns the terms in the form that the package comment defines.
func (t *terms) encode() []byte {
	appendKey := func(b []byte, key *keys.Public) []byte {
		k := key.Bytes()
		return append(b, k[:]...)
	}
	member := func(m *Member, b []byte) []byte {
		b = appendKey(wire.AppendUint(wire.AppendBytes(b, []byte(m.Name)), m.Firm), m.Key)
		if m.Role != Client {
			b = wire.AppendBytes(b, []byte(m.Address))
		}
		return b
	}
	b := wire.AppendBytes([]byte("ledgerwatch charter 2"), []byte(t.name))
	b = wire.AppendList(b, t.firms, func(f *firm, b []byte) []byte {
		return appendKey(wire.AppendBytes(b, []byte(f.name)), f.key)
	})
	for _, role := range []Role{Server, Client, Councillor} {
		b = wire.AppendList(b, slices.DeleteFunc(slices.Clone(t.members), func(m Member) bool { return m.Role != role }), member)
	}
	b = wire.AppendCount(wire.AppendCount(b, t.shards), t.scatter)
	for _, limit := range []time.Duration{t.limits.Retention, t.limits.Patience, t.limits.Absence, t.limits.History} {
		b = wire.AppendUint(b, uint64(limit))
	}
	x := t.extras()
	if b = wire.AppendList(b, t.access.list, (*Rule).append); t.rules == FirstRules && x == nil {
		return b
	}
	if b = wire.AppendCount(b, t.rules); t.limits.Lease == DefaultLease && x == nil {
		return b
	}
	return x.append(wire.AppendUint(b, uint64(t.limits.Lease)))
}

func (t *terms) extras() (x extras) {
	var sites []string
	for _, m := range t.members {
		sites = append(sites, m.Site)
	}
	return x.with("sites", sites...)
}
