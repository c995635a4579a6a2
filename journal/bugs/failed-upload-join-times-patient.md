# After a failed upload, the next join showed how long one patient took

A model tester found it. A Python loop's last patient was slow, so the agent counted it as zero and sent. The upload failed, because the aggregator was paused. The retry's join then arrived just as that patient's call ended,
or too late, so that the round was charged without the hospital. An operator could provoke that by refusing an upload.

The daemon waited for the program's `next` after every error but an ended attempt. That was meant for a dropout, which the service has seen.
It now waits only if the program has finished, or has itself caused the dropout. An attempt that fails before the program's turn leaves that decision as it was, because a refused join would otherwise reveal the same.

Test: `TestJoinWaitsForTheProgramOnlyIfItsEndIsPublic` has the rule. The tester's script shows it on real processes.
