// Package mutation shows that the project's checks can fail. Its tests seed one defect at a
// time with "go build -overlay", which leaves the source unchanged, and require a check to
// report it. Run them with "make mutation-test".
package mutation
