# After a restore, a relay announced a lost study's attempt

Found by a model tester.

- **How it showed:** A new study had the name of a lost one. Its agents got round 6 from the relay, and then ignored every earlier round.
- **Cause:** The relay announced its latest attempt until the join deadline, even after the roster was fixed.
- **Fix:** It stops at the first admission.
- **Cost:** None. An attempt that is lost before its admission is still announced, if the restore ends within its join window.
- **Test:** `TestRelayFollowsAStudyThatReusesALostName/admission`.
