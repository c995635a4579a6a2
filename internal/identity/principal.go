// Package identity defines who may take part in a deployment and how each party proves it.
//
// The root of trust is the [Manifest], which every party pins as a file. It lists one certificate
// authority for the operator and one for each hospital. A certificate names a [Principal], and
// verifies only against the one authority that may issue that principal: the operator cannot
// certify a client, and a hospital cannot certify a ledger node or another hospital's client.
//
// A [Draft] becomes the manifest's successor once quorums of the old and the new trustees have
// signed it, and a [ManifestStore] moves only forward along that chain.
//
// A process holds its own [Identity]. Clients also publish a daily X25519 key, which other parties
// verify through a [ClientKeyCache]. [NewDeployment] creates all of these in memory.
package identity

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Role is the kind of a principal. It determines the issuing authority and the permitted calls.
type Role string

// Roles that the operator's authority issues.
const (
	RoleOperator   Role = "operator"
	RoleResearcher Role = "researcher"
	RoleAuditor    Role = "auditor"
	RoleLedger     Role = "ledger"
	RoleAggregator Role = "aggregator"
)

// Roles that a hospital's authority issues.
const (
	RoleHospital Role = "hospital"
	RoleClient   Role = "client"
	RoleRelay    Role = "relay"
	RoleTrustee  Role = "trustee"
)

var (
	operatorRoles = []Role{RoleOperator, RoleResearcher, RoleAuditor, RoleLedger, RoleAggregator}
	hospitalRoles = []Role{RoleHospital, RoleClient, RoleRelay, RoleTrustee}
)

// ListRoles returns every role.
func ListRoles() []Role { return slices.Concat(operatorRoles, hospitalRoles) }

// IsHospitalRole reports whether a hospital's authority, not the operator's, issues the role.
func (role Role) IsHospitalRole() bool { return slices.Contains(hospitalRoles, role) }

// Principal is an authenticated party. It is comparable. Name alone is unique only within one role
// and one hospital, so use the whole value, or String, as a key.
type Principal struct {
	Role Role
	Name string
	// Hospital is the issuing hospital's name. It is empty for the operator's roles.
	Hospital string
}

// NewLedgerPrincipal returns the principal of a ledger node, whose name is nodeID in decimal.
func NewLedgerPrincipal(nodeID uint64) Principal {
	return Principal{Role: RoleLedger, Name: strconv.FormatUint(nodeID, 10)}
}

// GetLedgerNodeID is the inverse of NewLedgerPrincipal. It returns false for any other principal.
func (principal Principal) GetLedgerNodeID() (uint64, bool) {
	nodeID, err := strconv.ParseUint(principal.Name, 10, 64)
	if err != nil || nodeID == 0 || principal != NewLedgerPrincipal(nodeID) {
		return 0, false
	}
	return nodeID, true
}

// String returns "role/name", or "role/hospital/name" for a hospital's roles.
func (principal Principal) String() string {
	if principal.Hospital == "" {
		return string(principal.Role) + "/" + principal.Name
	}
	return string(principal.Role) + "/" + principal.Hospital + "/" + principal.Name
}

// ParsePrincipal is the inverse of Principal.String.
func ParsePrincipal(text string) (Principal, error) {
	var principal Principal
	switch parts := strings.SplitN(text, "/", 4); {
	case len(parts) == 2:
		principal = Principal{Role: Role(parts[0]), Name: parts[1]}
	case len(parts) == 3 && parts[1] != "":
		principal = Principal{Role: Role(parts[0]), Hospital: parts[1], Name: parts[2]}
	default:
		return Principal{}, fmt.Errorf("principal is %.200q, expected role/name or role/hospital/name", text)
	}
	if err := principal.Validate(); err != nil {
		return Principal{}, err
	}
	return principal, nil
}

// Validate checks the role, the syntax of the names, and that Hospital is set exactly for a
// hospital's roles.
func (principal Principal) Validate() error {
	switch {
	case principal.Role.IsHospitalRole():
		if err := ValidateName("hospital", principal.Hospital); err != nil {
			return err
		}
	case !slices.Contains(operatorRoles, principal.Role):
		return fmt.Errorf("role is %.64q, expected one of %v", principal.Role, ListRoles())
	case principal.Hospital != "":
		return fmt.Errorf("hospital is %.64q, expected none for role %s", principal.Hospital, principal.Role)
	case principal.Role == RoleLedger:
		if _, isValid := principal.GetLedgerNodeID(); !isValid {
			return fmt.Errorf("ledger node name is %.64q, expected a positive decimal node ID", principal.Name)
		}
	}
	return ValidateName("name", principal.Name)
}

var (
	namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
)

// ValidateName checks a principal's, hospital's or trustee's name. Valid names need no escaping in
// a URI or a file name. The error calls the value fieldName.
func ValidateName(fieldName, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %.80q, expected 1 to 63 characters of a-z, 0-9, '.', '_' and '-' that start with a letter or digit",
			fieldName, name)
	}
	return nil
}

const uriScheme = "pomona"

// formatURI returns the certificate's URI SAN: pomona://DEPLOYMENT_ID/PRINCIPAL.
func formatURI(deploymentID DeploymentID, principal Principal) *url.URL {
	return &url.URL{Scheme: uriScheme, Host: deploymentID.String(), Path: "/" + principal.String()}
}

func parseURI(deploymentID DeploymentID, uri *url.URL) (Principal, error) {
	prefix := uriScheme + "://" + deploymentID.String() + "/"
	text, hasPrefix := strings.CutPrefix(uri.String(), prefix)
	if !hasPrefix {
		return Principal{}, fmt.Errorf("URI is %.200q, expected this deployment's prefix %q", uri, prefix)
	}
	return ParsePrincipal(text)
}
