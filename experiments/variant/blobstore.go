package main

import "github.com/pomona-consortium/pomona/internal/overlay"

const blobstoreImportPath = "github.com/pomona-consortium/pomona/experiments/blobstore"

var blobstoreSubstitutions = []overlay.Substitution{
	// A ledger node opens the store, serves it to its peers and runs its collector.
	overlay.AddImport("internal/ledger/ledger.go", blobstoreImportPath),
	overlay.InsertAfter("internal/ledger/ledger.go", "permissions := service.GetPermissions()\n", `
		groups.Blobs, err = blobstore.Open(blobstore.Options{NodeID: configuration.Ledger.NodeID, Directory: configuration.Server.DataDirectory, Dialer: dialer, Placements: placements})
		if err != nil { return err }
		defer groups.Blobs.Close()
		mux.Handle(blobstore.Path, groups.Blobs)
		permissions[blobstore.Path] = []identity.Role{identity.RoleLedger}
		running.Go(func() { groups.Blobs.RunCollector(backgroundCtx, groups.GetLayout(), groups.QueryUnresolved, logger) })
	`),

	// A study's values are written to the store before their command is proposed.
	{Path: "internal/ledger/service/round.go", Old: "staging.AddBlob(", New: "staging.External.AddBlob("},
	{Path: "internal/ledger/service/study.go", Old: "staging.AddBlob(", New: "staging.External.AddBlob("},
	overlay.AddImport("internal/ledger/coordinator/blob.go", blobstoreImportPath),
	overlay.InsertAfter("internal/ledger/coordinator/blob.go", "type Staging struct{", "External blobstore.Batch;"),
	overlay.InsertAfter("internal/ledger/coordinator/blob.go", "staging *Staging, command *statev1.DecisionCommand) (*statev1.DecisionResult, error) {", `
		if err := coordinator.router.Blobs.WriteBatch(ctx, id, &staging.External); err != nil { return nil, err }
	`),

	// The state machine neither stages nor deletes them, returns references to them, and lists them for the collector.
	overlay.AddImport("internal/decision/blob.go", blobstoreImportPath),
	{Path: "internal/decision/blob.go", Old: "isEmptyBlob(blob)", New: "(countChunks(blob) == 0)"},
	overlay.InsertAfter("internal/decision/blob.go", "func countChunks(blob *statev1.Blob) uint32 {", "if blobstore.IsExternal(blob) { return 0 }"),
	overlay.InsertAfter("internal/decision/blob.go", "readBlob(blob *statev1.Blob) []byte {", "if blobstore.IsExternal(blob) { return blobstore.FormatReference(blob) }"),
	overlay.AddImport("internal/decision/group.go", blobstoreImportPath),
	overlay.InsertAfter("internal/decision/group.go", "query.Operation.(type) {", "case nil: return blobstore.ListReferences(group.studies.SelectAll())"),

	// The router replaces the references in a query's result with their values.
	overlay.AddImport("internal/ledger/router/router.go", blobstoreImportPath),
	overlay.InsertAfter("internal/ledger/router/router.go", "type Router struct {", "Blobs *blobstore.Store"),
	overlay.InsertAfter("internal/ledger/router/router.go", "func (router *Router) QueryDecisions(",
		`ctx context.Context, id route.GroupID, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
			result, err := router.QueryUnresolved(ctx, id, query)
			if err != nil || result.Model == nil && result.CommittedRound == nil { return result, err }
			return result, router.Blobs.ResolveReferences(ctx, id, result)
		}
		func (router *Router) QueryUnresolved(`),
}
