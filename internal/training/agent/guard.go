package agent

import "context"

// Guard lets the daemon, which calls the stages through package client, drop out between two of them.
type Guard interface {
	// CheckAdmission runs once the client is in the roster, before any allowance is held and the sample is drawn.
	CheckAdmission() error
	// CheckUpload runs immediately before each request that sends the vector.
	CheckUpload() error
}

type guardKey struct{}

// WithGuard returns a context in whose stages an error of guard drops out of the attempt.
func WithGuard(ctx context.Context, guard Guard) context.Context {
	return context.WithValue(ctx, guardKey{}, guard)
}

// runGuard calls check on the guard of ctx, if it has one.
func runGuard(ctx context.Context, check func(Guard) error) error {
	if guard, found := ctx.Value(guardKey{}).(Guard); found {
		return check(guard)
	}
	return nil
}

func (attempt *Attempt) checkRevocation() error {
	return attempt.agent.approvals.CheckRevocation(attempt.feed.study.Name)
}
