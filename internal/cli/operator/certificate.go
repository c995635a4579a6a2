package operator

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

const maxCertificateDays = 3650

func (app *application) newCertificateCommand() *cobra.Command {
	return common.NewGroupCommand("certificate", "Request, issue and renew certificates",
		app.newCertificateRequestCommand(), app.newCertificateIssueCommand())
}

type requestOptions struct {
	stem, listenAddress    string
	ledgerAddresses, hosts []string
	isKeyReplaced          bool
}

func (app *application) newCertificateRequestCommand() *cobra.Command {
	var options requestOptions
	command := &cobra.Command{
		Use:   "request PRINCIPAL --out PATH",
		Short: "Generate a principal's key, and a request for its certificate",
		Long: `Generate PATH.key, unless it exists, and write the request PATH.csr. Send only the request to the authority,
and save its answer as PATH.crt.

With --ledger, also write the configuration PATH.toml, unless it exists. It expects manifest.json in the same
directory, and for a trustee trustee-manifest.key. 'pomona init' writes a ledger node's and an aggregator's.`,
		Example: "  pomona certificate request researcher/ada --out ada/ada --ledger ledger-1.example:7400",
		Args:    common.RequireArguments("PRINCIPAL"),
		RunE: func(_ *cobra.Command, arguments []string) error {
			principal, err := identity.ParsePrincipal(arguments[0])
			if err != nil {
				return common.NewUsageError("%w", err)
			}
			configText, err := options.encodeConfig(principal)
			if err != nil {
				return common.NewUsageError("%w", err)
			}
			if err := options.writeFiles(principal, configText); err != nil {
				return err
			}
			return app.PrintResult(
				map[string]string{"principal": principal.String(), "request": options.stem + ".csr"},
				func(writer io.Writer) {
					fmt.Fprintf(writer, "Send %s.csr to the authority of %s, and save its answer as %s.crt.\n",
						options.stem, principal, options.stem)
				},
			)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.stem, "out", "", "`PATH` of the files, without an extension")
	flags.StringSliceVar(&options.ledgerAddresses, "ledger", nil, "`HOST:PORT` of some or all ledger nodes, for the configuration")
	flags.StringVar(&options.listenAddress, "listen", "", "for a trustee's or relay's configuration, the `HOST:PORT` that it serves")
	flags.StringSliceVar(&options.hosts, "host", nil,
		"a server's `HOST` name or IP address, which only tools such as curl check (default: those of its PATH.crt)")
	flags.BoolVar(&options.isKeyReplaced, "replace-key", false,
		"discard the existing key; a running process keeps using it until the new certificate arrives")
	common.RequireFlags(command, "out")
	return command
}

// encodeConfig returns nil if no configuration is requested.
func (options requestOptions) encodeConfig(principal identity.Principal) ([]byte, error) {
	isServer := principal.Role == identity.RoleTrustee || principal.Role == identity.RoleRelay
	switch {
	case len(options.ledgerAddresses) == 0 && options.listenAddress == "":
		return nil, nil
	case principal.Role == identity.RoleLedger || principal.Role == identity.RoleAggregator:
		return nil, fmt.Errorf("--ledger and --listen do not apply to the role %s, whose configuration 'pomona init' writes",
			principal.Role)
	case len(options.ledgerAddresses) == 0:
		return nil, errors.New("--listen requires --ledger")
	case !isServer && options.listenAddress != "":
		return nil, fmt.Errorf("--listen does not apply to the role %s", principal.Role)
	}
	name := filepath.Base(options.stem)
	file := config.File{
		ManifestPath:    provision.ManifestFileName,
		CertificatePath: name + ".crt",
		PrivateKeyPath:  name + ".key",
		LedgerAddresses: options.ledgerAddresses,
	}
	for _, address := range options.ledgerAddresses {
		if err := identity.ValidateAddress("--ledger", address); err != nil {
			return nil, err
		}
	}
	if isServer {
		if err := identity.ValidateAddress("--listen", options.listenAddress); err != nil {
			return nil, err
		}
		file.Server = &config.Server{ListenAddress: options.listenAddress}
	}
	switch principal.Role {
	case identity.RoleTrustee:
		file.Trustee = &config.Trustee{KeyPath: common.TrusteeKeyName + ".key"}
	case identity.RoleClient:
		file.Agent = &config.Agent{DataDirectory: "."}
	}
	return file.EncodeTOML()
}

func (options requestOptions) writeFiles(principal identity.Principal, configText []byte) error {
	keyPath, key := options.stem+".key", identity.GenerateSigningKey()
	// These keys have no certificate, and replacing one would lose it.
	if name := filepath.Base(options.stem); name == "ca" || strings.HasSuffix(name, "-ca") || strings.HasSuffix(name, "-manifest") {
		return common.NewUsageError("--out is %q, expected a name other than an authority's or a trustee's manifest key", options.stem)
	}
	isKeyKept := !options.isKeyReplaced && !config.IsMissingFile(keyPath)
	if isKeyKept {
		var err error
		if key, err = common.ParseKeyFile(keyPath, identity.ParseSigningKey); err != nil {
			return err
		}
		if err := common.CheckKeyOwner(options.stem, key.GetPublicKey(), principal); err != nil {
			return err
		}
	} else if !config.IsMissingFile(keyPath) {
		if err := common.CheckReplaceableKey(options.stem); err != nil {
			return err
		}
	}
	if owner, err := common.ParseKeyFile(options.stem+".crt", identity.ParseClaimedPrincipal); err == nil && owner == principal && len(options.hosts) == 0 {
		if options.hosts, err = common.ParseKeyFile(options.stem+".crt", identity.ParseClaimedHosts); err != nil {
			return err
		}
	}
	request, err := identity.EncodeRequest(principal, key, options.hosts)
	if err != nil {
		return err
	}
	if directory := filepath.Dir(keyPath); config.IsMissingFile(directory) {
		if err := config.CreatePrivateDirectory(directory); err != nil {
			return err
		}
	}
	if !isKeyKept {
		writeKey := config.CreateSyncedFile
		if options.isKeyReplaced {
			writeKey = config.WriteSyncedFile
		}
		if err := writeKey(keyPath, key.EncodePEM(), common.PrivateFileMode); err != nil {
			return err
		}
	}
	if configPath := options.stem + ".toml"; configText != nil && config.IsMissingFile(configPath) {
		if err := config.WriteSyncedFile(configPath, configText, common.PrivateFileMode); err != nil {
			return err
		}
	}
	return config.WriteSyncedFile(options.stem+".csr", request, common.PublicFileMode)
}

type issuedCertificate struct {
	Principal string    `json:"principal"`
	Path      string    `json:"certificate"`
	NotAfter  time.Time `json:"not_after"`
	encoded   []byte
}

func (app *application) newCertificateIssueCommand() *cobra.Command {
	var manifestPath, authorityKeyPath, expectedPrincipal string
	var dayCount int
	command := &cobra.Command{
		Use:   "issue FILE... --ca-key FILE",
		Short: "Certify requests, or renew certificates",
		Long: `Certify requests, or renew certificates with their existing keys. Each FILE is a NAME.csr or a NAME.crt, and
the result is written to NAME.crt. A running process reloads its certificate within two seconds. A previous
NAME.crt with another key is kept in the subdirectory "replaced", for its revocation.

A request names its own role, so it needs --principal unless its NAME.key is beside it, which shows that it was
made here. If any FILE is refused, none is written.`,
		Example: `  pomona certificate issue ada.csr --principal researcher/ada --ca-key ca.key --manifest manifest.json
  pomona certificate issue keys/*.crt --ca-key ca.key --manifest manifest.json`,
		Args: requireFiles,
		RunE: func(_ *cobra.Command, paths []string) error {
			if dayCount < 1 || dayCount > maxCertificateDays {
				return common.NewUsageError("--days is %d, expected 1 to %d", dayCount, maxCertificateDays)
			}
			manifest, err := app.LoadManifest(manifestPath)
			if err != nil {
				return err
			}
			authority, err := common.ReadAuthority(manifest, authorityKeyPath)
			if err != nil {
				return err
			}
			notAfter := time.Now().UTC().Truncate(time.Second).AddDate(0, 0, dayCount)
			var certificates []issuedCertificate
			for _, path := range paths {
				extension := filepath.Ext(path)
				if !slices.Contains([]string{".csr", ".crt"}, strings.ToLower(extension)) {
					return common.NewUsageError("FILE is %q, expected a name that ends in .csr or .crt", path)
				}
				stem := strings.TrimSuffix(path, extension)
				request, err := common.ParseKeyFile(path, manifest.ParseRequest)
				if err != nil {
					return err
				}
				if expectedPrincipal != "" && request.Principal.String() != expectedPrincipal {
					return fmt.Errorf("%s is for %s, but --principal is %q", path, request.Principal, expectedPrincipal)
				}
				if expectedPrincipal == "" && !request.IsRenewal && !hasPrivateKey(stem, request) {
					return common.NewUsageError("%s requests %s, and its key is not in %s.key: pass --principal with the one that you mean to grant",
						path, request.Principal, stem)
				}
				if err := cmp.Or(
					manifest.CheckIssuance(request.Principal, request.PublicKey), common.CheckKeyOwner(stem, request.PublicKey, request.Principal),
				); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				encoded, err := authority.IssueCertificate(request, notAfter)
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				certificates = append(certificates, issuedCertificate{request.Principal.String(), stem + ".crt", notAfter, encoded})
			}
			return app.writeCertificates(certificates)
		},
	}
	common.AddAuthorityFlag(command, &authorityKeyPath)
	common.AddManifestFlag(command, &manifestPath)
	command.Flags().StringVar(&expectedPrincipal, "principal", "", "refuse a request for any other than this `PRINCIPAL`")
	command.Flags().IntVar(&dayCount, "days", int(identity.DefaultCertificateLifetime/(24*time.Hour)),
		"`DAYS` until the certificates expire")
	common.RequireFlags(command, "ca-key")
	return command
}

// hasPrivateKey reports whether the key file that "certificate request --out stem" writes holds the key of request.
func hasPrivateKey(stem string, request *identity.Request) bool {
	key, err := common.ParseKeyFile(stem+".key", identity.ParseSigningKey)
	return err == nil && key.GetPublicKey() == request.PublicKey
}

func (app *application) writeCertificates(certificates []issuedCertificate) error {
	contentsByPath := map[string][]byte{}
	for _, certificate := range certificates {
		if err := common.ArchiveCertificate(certificate.Path, certificate.encoded); err != nil {
			return err
		}
		contentsByPath[certificate.Path] = certificate.encoded
	}
	if err := config.WriteSyncedFiles(contentsByPath, common.PublicFileMode); err != nil {
		return err
	}
	return app.PrintResult(map[string]any{"certificates": certificates}, func(writer io.Writer) {
		fmt.Fprintln(writer, "PRINCIPAL\tEXPIRES\tCERTIFICATE")
		for _, certificate := range certificates {
			fmt.Fprintf(writer, "%s\t%s\t%s\n", certificate.Principal, certificate.NotAfter.Format(time.DateOnly), certificate.Path)
		}
	})
}

// requireFiles accepts one or more positional arguments.
func requireFiles(command *cobra.Command, arguments []string) error {
	return common.RequireArguments("FILE")(command, arguments[:min(len(arguments), 1)])
}
