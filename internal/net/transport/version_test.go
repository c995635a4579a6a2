package transport

import "testing"

func FuzzParseVersion(f *testing.F) {
	f.Add("pomona-version/-1", uint32(3))
	f.Fuzz(func(t *testing.T, protocol string, version uint32) {
		if version == 0 || parseVersion([]string{protocol}) != 0 {
			return
		}
		if parsed := parseVersion(new(Dialer).WithVersion(version).listProtocols(protocol)); parsed != version {
			t.Errorf("version after protocol %q is %d, expected %d", protocol, parsed, version)
		}
	})
}
