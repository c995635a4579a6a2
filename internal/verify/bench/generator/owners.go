package generator

import (
	"fmt"
	"net/url"
	"slices"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
)

// OwnerCredential is what a process needs to create the library client of one owner of transactions.
type OwnerCredential struct {
	CertificatePEM, PrivateKeyPEM []byte
	Proxy                         *url.URL
}

func formatClientName(index int) string { return fmt.Sprintf("bench-%d", index) }

func (generator *Generator) issueOwnerCredentials() (credentials []OwnerCredential, err error) {
	for index := range max(1, generator.TransactionClientCount) {
		principal := getLedgerPrincipal(identity.RoleOperator)
		if generator.TransactionClientCount > 0 {
			hospital := identity.FormatHospitalName(index % generator.Workload.HospitalCount)
			principal = identity.Principal{Role: identity.RoleHospital, Hospital: hospital, Name: formatClientName(index)}
		}
		config, err := generator.issueConfig(principal, generator.LedgerAddresses)
		if err != nil {
			return nil, err
		}
		credentials = append(credentials, OwnerCredential{config.CertificatePEM, config.PrivateKeyPEM, config.Proxy})
	}
	return credentials, nil
}

func (generator *Generator) addTransactionOwners(credentials []OwnerCredential) error {
	for _, credential := range credentials {
		ledger, err := client.NewLedger(client.Config{
			Deployment: generator.clientDeployment, LedgerAddresses: generator.LedgerAddresses, Logger: generator.Logger,
			CertificatePEM: credential.CertificatePEM, PrivateKeyPEM: credential.PrivateKeyPEM, Proxy: credential.Proxy,
		})
		if err != nil {
			return err
		}
		generator.transactionOwners = append(generator.transactionOwners, ledger)
	}
	return nil
}

// appendOwnerHospitals adds to a hot patient's hospitals those that own transactions, because a
// hospital may name only the patients that it has enrolled.
func (generator *Generator) appendOwnerHospitals(hospitals []uint16) []uint16 {
	ownCount := len(hospitals)
	for hospital := range uint16(min(generator.TransactionClientCount, generator.Workload.HospitalCount)) {
		if !slices.Contains(hospitals[:ownCount], hospital) {
			hospitals = append(hospitals, hospital)
		}
	}
	return hospitals
}
