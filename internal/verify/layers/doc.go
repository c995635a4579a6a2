// Package layers has only a test, which holds the imports to the table of layers in
// docs/contributor/architecture.md.
package layers
