package main

import (
	"slices"

	"github.com/pomona-consortium/pomona/internal/overlay"
)

// callReplicatedSeeds imports the experiment in the file at path, and applies pairs of old and new text.
func callReplicatedSeeds(path string, replacements ...string) []overlay.Substitution {
	substitutions := []overlay.Substitution{overlay.AddImport(path, "github.com/pomona-consortium/pomona/experiments/replicatedseeds")}
	for pair := range slices.Chunk(replacements, 2) {
		substitutions = append(substitutions, overlay.Substitution{Path: path, Old: pair[0], New: pair[1]})
	}
	return substitutions
}

var replicatedSeedsSubstitutions = slices.Concat(
	// The graph has no edges, so a client has no neighbors and the survivors need not be connected.
	[]overlay.Substitution{
		overlay.InsertAfter("internal/secagg/graph.go", "minHonestSurvivors int) graph {", "return make(graph, roster.GetClientCount())"),
		{Path: "internal/secagg/survivors.go", Old: "var edges []edge", New: "return honestCount, nil; var edges []edge"},
		{Path: "internal/secagg/assignment.go", Old: "otherCount := int(assignment.Context.ClientCount) - 1", New: "otherCount := 0"},
	},

	// The sizes of sealed seeds and of packages depend on the trustee count instead of the degree.
	callReplicatedSeeds("internal/secagg/keys.go",
		"getSealedSize(", "getSealedSize(trusteeCount, ",
		"(1+neighborCount)", "replicatedseeds.CountHeldSeeds(trusteeCount)"),
	callReplicatedSeeds("internal/secagg/record.go",
		"getShareSize() + tagSize", "getShareSize()*replicatedseeds.CountHeldSeeds(len(record.Context.TrusteeNonces)) + tagSize"),
	[]overlay.Substitution{
		overlay.InsertAfter("internal/secagg/assignment.go", "getSealedSize(", "len(assignment.Context.TrusteeNonces), "),
		overlay.InsertAfter("internal/secagg/client.go", "getSealedSize(", "client.committee.GetSize(), "),
		overlay.InsertAfter("internal/secagg/round.go", "getSealedSize(", "len(round.context.TrusteeNonces), "),
		overlay.InsertAfter("internal/secagg/trustee.go", "getSealedSize(", "trustee.committee.GetSize(), "),
	},

	// A client adds the masks of replicated seeds, and seals those seeds instead of Shamir shares.
	callReplicatedSeeds("internal/secagg/client.go",
		"shares := splitSeeds(seeds, ", "seeds, shares := replicatedseeds.DrawSeeds("),

	// A trustee's package holds all its seeds. After the checks of the commit, it reveals a mask sum.
	callReplicatedSeeds("internal/secagg/trustee.go",
		"record.seedCounts.getShareSize()", "record.GetPackageSize()",
		"opened[seedIndex*seedSize:][:seedSize]", "opened",
		"return shares, nil", "return replicatedseeds.SumMasks(request, trustee.committee.GetSize(), trustee.index, shares, context.GetMaskedLength())"),

	// The aggregator adds the mask sums.
	callReplicatedSeeds("internal/secagg/unmask.go",
		`errors.New("check coordinates do not unmask to zero")`, "replicatedseeds.ErrCheckFailed"),
	callReplicatedSeeds("internal/aggregator/trustees.go",
		"replies := callTrustees(clients, request.GetAttempt()", `return replicatedseeds.Unmasker{
			TrusteeCount: clients.committee.GetSize(), SignerIndexes: signerIndexes, Request: request,
			CallTrustee: func(trusteeIndex int, request *pomonav1.RevealSharesRequest) (*pomonav1.RevealSharesResponse, error) {
				return transport.RetryValue(ctx, trusteeRetryPolicy, func(ctx context.Context) (*pomonav1.RevealSharesResponse, error) {
					return clients.selectProcess(trusteeIndex, request.GetAttempt().GetStudy()).RevealShares(ctx, request)
				})
			},
		}.UnmaskSum(maskedSum, record.Context.Parameters.GetVectorLength())
		replies := callTrustees(clients, request.GetAttempt()`),

	// Check 6 expects one vector in a reveal, which the history records in units of 16 bytes, or 4 words.
	callReplicatedSeeds("internal/bench/checker/reveals.go",
		":= countResidualMasks(attempt, survived)", ":= (checker.getVectorLength() + secagg.CheckCoordinateCount + 3) / 4",
		"survived, found := survivorSets", "_, found := survivorSets",
		"if isSelfMaskRevealed && !hasSecretEdge {", "if _ = hasSecretEdge; !replicatedseeds.IsClientConcealed(revealedSets, int(client.RosterIndex)) {"),
	[]overlay.Substitution{overlay.AddImport("internal/bench/checker/reveals.go", "github.com/pomona-consortium/pomona/internal/secagg")},
)
