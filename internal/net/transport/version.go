package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// A dialer announces its version as a second ALPN protocol name, which no server selects. That costs
// nothing for each call, and a server of the first release ignores it.
const versionProtocolPrefix = "pomona-version/"

func (dialer *Dialer) listProtocols(protocol string) []string {
	return []string{protocol, fmt.Sprint(versionProtocolPrefix, cmp.Or(dialer.version, clusterversion.Current))}
}

// GetCallerVersion returns the version of the process that sent the request that ctx belongs to.
// Outside a request it returns this binary's version.
func GetCallerVersion(ctx context.Context) uint32 {
	if conn, found := ctx.Value(peerConnKey{}).(*peerConn); found {
		return clusterversion.Normalize(conn.version)
	}
	return clusterversion.Current
}

// recordVersion is a [tls.Config.GetConfigForClient] function that keeps the configuration.
func (conn *peerConn) recordVersion(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	conn.version = parseVersion(hello.SupportedProtos)
	return nil, nil
}

// parseVersion returns the version that protocols announce, or zero.
func parseVersion(protocols []string) uint32 {
	for _, protocol := range protocols {
		if digits, found := strings.CutPrefix(protocol, versionProtocolPrefix); found {
			if version, err := strconv.ParseUint(digits, 10, 32); err == nil && version > 0 {
				return uint32(version)
			}
		}
	}
	return 0
}

// WithVersion returns a dialer that announces version, with which a test acts as another release.
func (dialer *Dialer) WithVersion(version uint32) *Dialer {
	changed := *dialer
	changed.version = version
	return &changed
}
