package client_test

import (
	"flag"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

var importedPatientCount = flag.Int("imported-patients", 3_000_000, "the number of patients of BenchmarkImportPriorSpend")

// makeImports divides the patients among the hospitals. Every patient has a prior spend, and every fourth one is also at
// the next hospital, which states the same value.
func makeImports(hospitalCount int, isShared bool) []client.Enrollment {
	imports := make([]client.Enrollment, hospitalCount)
	for number, token := range makeTokens("imported", *importedPatientCount) {
		hospitals := []int{number / 4 % hospitalCount}
		if number%4 == 0 {
			hospitals = append(hospitals, (hospitals[0]+1)%hospitalCount)
		}
		for _, hospital := range hospitals {
			file := &imports[hospital]
			file.Hospital, file.Policy, file.SharesPriorSpend = identity.FormatHospitalName(hospital), policyName, isShared
			file.Tokens, file.PriorSpendUnits = append(file.Tokens, token), append(file.PriorSpendUnits, uint64(1+number))
		}
	}
	return imports
}

// BenchmarkImportPriorSpend imports the same patients into three ledger processes through 60 and 600 hospitals. The
// number of calls in progress rises with the hospitals, so that about the same number of patients is in progress.
func BenchmarkImportPriorSpend(b *testing.B) {
	const hospitalsPerConcurrentImport = 15
	for _, isShared := range []bool{false, true} {
		for _, hospitalCount := range []int{60, 600} {
			b.Run(fmt.Sprintf("shared=%t/hospitals=%d", isShared, hospitalCount), func(b *testing.B) {
				imports := makeImports(hospitalCount, isShared)
				for b.Loop() {
					b.StopTimer()
					topology := localcluster.Topology{HospitalCount: hospitalCount, AggregatorCount: localcluster.NoAggregators}
					operator := testCluster{Cluster: clustertest.Start(b, localcluster.Options{Topology: topology})}.openLedger(b, "admin")
					testutil.Must(operator.CreatePolicy(b.Context(), &pomonav1.CreatePolicyRequest{
						Name: policyName, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 8}, Delta: 1e-6,
					}))
					var importing errgroup.Group
					importing.SetLimit(hospitalCount / hospitalsPerConcurrentImport)
					b.StartTimer()
					for _, enrollment := range imports {
						importing.Go(func() error {
							_, err := operator.EnrollTokens(b.Context(), enrollment)
							return err
						})
					}
					testutil.RequireNoError(b, importing.Wait())
				}
			})
		}
	}
}
