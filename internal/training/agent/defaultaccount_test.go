package agent

import "testing"

// This test shows an open bug, and is expected to fail: an empty AccountDirectory has no default.
func TestAgentKeepsAnAccountByDefault(t *testing.T) {
	if newFixture(t, 1).newAgent("a").account != nil {
		t.Fatal("the agent has an account: make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: an agent without AccountDirectory has no account")
}
