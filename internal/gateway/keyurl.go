package gateway

import (
	"maps"
	"net/http"
	"net/url"
	"strings"
)

// A proxy parses a path before it passes that on, and nginx refuses one with a zero byte, or with more ".." than folders.
// So where a path would end in a key, it may be empty, and the key is then this parameter.
const keyParameter = "key"

// KeyURL returns a path that ends in a key, with a query, in a form that any proxy passes on.
func KeyURL(path, key string, query url.Values) string {
	target := url.Values{}
	maps.Copy(target, query)
	if strings.Contains(key, "\x00") || strings.Contains("/"+key+"/", "/../") {
		target.Set(keyParameter, key)
	} else {
		path += url.PathEscape(key)
	}
	if len(target) == 0 {
		return path
	}
	return path + "?" + target.Encode()
}

// takeKey returns a request's key. If that is in the query, it takes it out.
func takeKey(r *http.Request, inPath string) []byte {
	if inPath != "" {
		return []byte(inPath)
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	given := query[keyParameter]
	if err != nil || len(given) != 1 {
		return nil
	}
	query.Del(keyParameter)
	r.URL.RawQuery = query.Encode()
	return []byte(given[0])
}
