package charter

import "bytes"

// LeasesPrefix begins the keys in which gateways keep etcd's leases. A firm's name and a slash follow.
const LeasesPrefix = "ledgerwatch:leases/"

// LeasesOf returns the prefix of a firm's leases.
func (c *Charter) LeasesOf(firm Firm) string { return LeasesPrefix + c.firms[firm].name + "/" }

// isAnothersLease reports whether a key is among the leases, and not those of a client's firm. From the fifth rules on, no access rule lets it write there.
func (c *Charter) isAnothersLease(client ID, key []byte) bool {
	return bytes.HasPrefix(key, []byte(LeasesPrefix)) && c.Rules() >= FifthRules && !bytes.HasPrefix(key, []byte(c.LeasesOf(c.Member(client).Firm)))
}
