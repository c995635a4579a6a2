**Fix.** [A declared load time](../fixed-load-time.md), during which the agent sends nothing. The lookup also had the order of the file, and now ascends.

**Tests.** `TestLoadsWithinTheDeclaredTimeEndTogether`, `TestLateLoadHasNoFixedStep`, `TestProgramCausesNoLookupBeforeItsLoadTimeEnds` and `TestRestartHidesWhenALoadFailed`
use a fake clock. `TestOrderOfTokensIsIndependentOfTheFile` has the order.
