package drafting_test

import (
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/drafting"
)

func TestPrefixes(t *testing.T) {
	for _, prefix := range []string{
		"*", "f1/*", "f1/**", "f1/*/trade", "f1/.*", "^f1/", "f1/.+", "f1/%", "f1/?", "f1/...", "f1/…", "f1/#", "f1/+/x", "f1.>", "f[1-3]/", "(f1|f2)/",
		"f1/ ", " f1/", " ", `"f1/"`, "'f1/'", "“f1/”", `""`, "$FIRM/", "${firm}/", "%FIRM%/", "{{ firm }}/", "<firm>/",
		"f1/,f2/", "f1/, f2/", "f1/ f2/", "f1/|f2/", "/v1/kv/f1/", "f1%2F", "cafe\u0301/", `f1\`,
	} {
		if drafting.Prefix(prefix) == nil {
			t.Errorf("%q is accepted", prefix)
		}
	}
	for _, prefix := range []string{
		"", "f1", "f1/", "/registry/pods/", "acct:{f1}:", "{f1}", ".imported/", "Société Générale/", "a.b-c_d@e/", "$sys/", "US$/", "rate/5%/", "Smith, John/", "c++/", "https://a.example/",
	} {
		if err := drafting.Prefix(prefix); err != nil {
			t.Error(err)
		}
	}
}

func TestAddresses(t *testing.T) {
	listeners := func(addresses string) (list []drafting.Listener) {
		for address := range strings.FieldsSeq(addresses) {
			list = append(list, drafting.Listener{Name: "s", Address: address})
		}
		return list
	}
	for _, test := range []struct{ added, settled, want string }{
		{"0.0.0.0:1", "", "listen on"},
		{"[::]:1", "", "listen on"},
		{"[::ffff:0.0.0.0]:1", "", "listen on"},
		{"224.0.0.1:1", "", "one machine"},
		{"255.255.255.255:1", "", "one machine"},
		{"192.0.2.256:1", "", "not a valid"},
		{"192.0.2:1", "", "not a valid"},
		{"192.0.2.010:1", "", "not a valid"},
		{"a.test:1 localhost:1 b.test:1", "", "dial itself"},
		{"[::1]:1", "a.test:1 b.test:1", "dial itself"},
		{"127.0.0.1:1 localhost:2 [::1]:3", "", ""},
		{"192.0.2.1:1 [2001:db8::1]:1 1a.test:1", "", ""},
		{"a.test:1", "0.0.0.0:1 127.0.0.1:1 b.test:1", ""},
	} {
		err := drafting.Addresses(listeners(test.added), listeners(test.settled))
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestOpen(t *testing.T) {
	for want, everyone := range map[string]map[string][]string{
		"Every client of every firm may read and write every key.":                                    nil,
		"No key is open to every client.":                                                             {"": nil, "a": nil},
		`Every client of every firm may read every key, unless the rule for "a", "b" or "c" applies.`: {"": {"read"}, "a": nil, "ab": nil, "b": nil, "c": nil},
	} {
		if got := drafting.Open(everyone); !slices.Equal(got, []string{want}) {
			t.Errorf("%v: got %q", everyone, got)
		}
	}
}
