// Package limits has only tests. They give the real binary input past the limits of docs/reference/limits.md,
// and require a clear refusal within a bound on time and memory, with nothing lost.
package limits
