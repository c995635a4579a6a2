# Restarting a program took its study out of the standing approval

Found by a model tester. The manual and `pomona agent status` said to repeat `pomona agent approve` to start a failing program. That approves the study by its hash,
so it lost the standing approval's end date. `pomona agent standing revoke` then reported success, and the study trained on.

**Fix.** Both now name the command that approved the study, since a repeated `standing approve` also starts its failing programs. `standing revoke` lists each of
its studies that stays approved.

**Test.** `test_reviewed_bundle_trains_and_standing_approval_admits_only_its_like`.
