package drafting

import (
	"fmt"
	"net/netip"
	"regexp"
	"strings"
)

// prefixSlips are the ways in which people write a prefix that no key of theirs starts with.
var prefixSlips = []struct {
	pattern *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile(`^\s|\s$`), "remove the space at its start or end"},
	{regexp.MustCompile("^[\"'`‘“].*[\"'`’”]$"), "remove the inner quotes"},
	{regexp.MustCompile(`\$[{(]|\$[A-Z_]{2}|%[A-Z_]{3,}%|\{\{.*\}\}|<[\w -]+>`), "put the value in place of the variable"},
	{regexp.MustCompile(`\*|^\^|\.\+|\[\w-\w|\(.*\|.*\)|([?%$…]|\.\.\.|/[#+]|\.>)$|/\+/`), `there are no wildcards or patterns, so write only how the keys start, or "" for every key`},
	{regexp.MustCompile(`/\s*[,;|]|/\s+\S+/$`), "give each prefix a rule of its own"},
	{regexp.MustCompile(`(^|/)v1/kv/|%(2[0fF]|3[aA]|7[bB])`), "write how the keys start, and not how their URLs do"},
	{regexp.MustCompile(`[A-Za-z][\x{300}-\x{328}]|[\x{1161}-\x{1175}\x{3099}\x{309A}]`), "its letters and their accents are stored apart, unlike those that are typed, so type it again"},
	{regexp.MustCompile(`\\$`), "end it with / in place of the backslash, or with neither"},
}

// Prefix refuses the prefix of an access rule that would protect none of the keys that it is meant for.
func Prefix(prefix string) error {
	for _, slip := range prefixSlips {
		if slip.pattern.MatchString(prefix) {
			return fmt.Errorf("access rule %q: a prefix is taken literally, so this covers only keys that start with exactly those characters: %s", prefix, slip.advice)
		}
	}
	return nil
}

// A Listener is a member that others dial.
type Listener struct{ Name, Address string }

// onlyDigits matches hosts that no name server knows, and that some resolvers take for another IP address.
var onlyDigits = regexp.MustCompile(`^[0-9.]+$`)

// Addresses refuses a new listener whose address the other firms could not reach. Those that are settled are not judged.
func Addresses(added, settled []Listener) error {
	local := 0
	for _, list := range [][]Listener{added, settled} {
		for _, l := range list {
			if l.isLoopback() {
				local++
			}
		}
	}
	// A union on one machine is a trial. One such address among real ones is left over from it.
	isTrial := 2*local >= len(added)+len(settled)
	for _, l := range added {
		var problem string
		switch host, ip := l.host(); {
		case ip.IsUnspecified():
			problem = "is an address to listen on, as with --listen"
		case ip.IsMulticast() || ip == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
			problem = "is not the address of one machine"
		case !ip.IsValid() && onlyDigits.MatchString(host):
			problem = "is not a valid IP address"
		case l.isLoopback() && !isTrial:
			problem = "would make every other machine dial itself"
		default:
			continue
		}
		return fmt.Errorf("the address of %s, %s, %s: give the one at which the other firms reach it", l.Name, l.Address, problem)
	}
	return nil
}

// host returns the address less its port, and also as an IP address if it is one. The charter judges the syntax.
func (l Listener) host() (string, netip.Addr) {
	host := strings.Trim(l.Address[:max(strings.LastIndexByte(l.Address, ':'), 0)], "[]")
	ip, _ := netip.ParseAddr(host)
	return host, ip.Unmap().WithZone("")
}

func (l Listener) isLoopback() bool {
	host, ip := l.host()
	return ip.IsLoopback() || strings.TrimSuffix(host, ".") == "localhost"
}
