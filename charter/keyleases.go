package charter

import (
	"bytes"
	"fmt"
)

// LeasesPrefix begins the keys in which gateways keep etcd's leases. A firm's name and a slash follow.
const LeasesPrefix = "ledgerwatch:leases/"

// leasesTag follows that slash. Other keys with the prefix are ordinary ones, as they were under earlier rules.
const leasesTag = "/{leases."

// LeasesOf returns the prefix of a firm's leases, which puts them in one shard.
func (c *Charter) LeasesOf(firm Firm) string {
	return fmt.Sprintf("%s%s%s%d}", LeasesPrefix, c.firms[firm].name, leasesTag, firm)
}

// IsLeaseKey reports whether a key has the form of those in which leases are kept.
func IsLeaseKey(key []byte) bool {
	return bytes.HasPrefix(key, []byte(LeasesPrefix)) && bytes.Contains(key, []byte(leasesTag))
}

// IsLeaseRecord reports whether a key belongs to some firm's leases. An account of balanced books never does.
func (c *Charter) IsLeaseRecord(key []byte) bool { return IsLeaseKey(key) && !c.IsInBooks(key) }

// isAnothersLease reports whether a key is among the leases, and not those of a client's firm. From the fifth rules on, no access rule lets it write there.
func (c *Charter) isAnothersLease(client ID, key []byte) bool {
	return IsLeaseKey(key) && c.Rules() >= FifthRules && !bytes.HasPrefix(key, []byte(c.LeasesOf(c.Member(client).Firm)))
}
