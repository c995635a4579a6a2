# A relay announced no attempt of a study with a lost name

A lead of a model tester, which a test confirmed. After a restore, a new study can take the name of one of the gap. A relay then ignored it
for up to twice the lost study's upload timeout and a minute.

**Cause.** It polled only for attempts after the lost study's last one.

**Fix.** After a poll without an attempt, the next one asks for any, and an earlier attempt replaces those that the relay knows.

**Cost.** The first attempt can still be one poll, or 60 s, late.

**Test.** `TestRelayFollowsAStudyThatReusesALostName`.
