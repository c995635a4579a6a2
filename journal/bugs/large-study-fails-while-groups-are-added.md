# A large study could not be created while decision groups were added

Found by a model tester. Three studies of 20 million parameters were submitted as `node add-groups` ran. Each failed with "a part of a staged
prefix was not sent, or has expired". Nothing was lost, and no grant remained.

**Cause.** Each part goes to the group that may create the name at that moment. The addition delegated the name between two parts, so no group
had them all. The library did not follow the error's advice to send the value again, as an aggregator does for a round's values.

**Fix.** `CreateStudy` sends the parts up to three times.

**Test.** `TestCreateStudySendsLostPartsAgain`.
