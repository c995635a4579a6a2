// Package allowance checks, on real processes, how projects share the allowance. Its tests use only the Go library, the
// command line and the audit log, and recompute every sum without the ledger's code.
//
// "make allowance-test" runs them at full length.
package allowance
