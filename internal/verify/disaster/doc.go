// Package disaster checks the guarantees of a restore on real processes, through only the pomona command and package client.
//
// Its test loads a ledger (load_test.go, training_test.go), and records what the clients send and receive (record_test.go).
// At a random moment it kills every node and removes every disk, restores the ledger from the archive alone, and continues on
// the result (disaster_test.go). The removed disks run once more, at a site that cannot reach the archive (site_test.go), and
// give the true state at the loss. check_test.go compares the record, the true state and the restored one.
//
// "make test" runs one moment of each scenario, and "make disaster-test" runs 50.
package disaster
