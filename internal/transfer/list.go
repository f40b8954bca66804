package transfer

import (
	"context"
	"fmt"
	"net/url"
)

// List gives the keys that have a prefix and are not below from, in order, some at a time. All are as of one revision.
// It also says which keys it was of, if the access rules left out any.
func (g *Gateway) List(ctx context.Context, prefix, from []byte, show func(keys []string) error) (limits string, err error) {
	scope, err := g.scope(prefix)
	if err != nil {
		return "", err
	}
	if !g.charter().MayReadAll(g.client, prefix) {
		limits = scope.Describe(g.charter())
	}
	query := url.Values{"prefix": {string(prefix)}, "after": {string(from[:max(len(from)-1, 0)])}, "limit": {"10000"}}
	for {
		page, err := g.listKeys(ctx, query)
		if err != nil {
			return limits, err
		}
		var keys []string
		for _, r := range page.Records {
			if query.Set("after", string(r.Key())); string(r.Key()) >= string(from) {
				keys = append(keys, string(r.Key()))
			}
		}
		g.Keys.Add(int64(len(keys)))
		if err := show(keys); err != nil || !page.More {
			return limits, err
		}
		query.Set("revision", fmt.Sprint(page.Revision))
	}
}
