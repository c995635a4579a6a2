# One new study failed `study list` of version 3

Version 3 parses every listed specification, and fails on `format_version` 2. It also refuses unknown fields, which is what keeps its agents from running such a study wrongly, so no encoding suits both.

Omitting the study would make the list silently incomplete. `ListStudies` instead gives a caller of version 3 the specification without its evaluation, and says so in `state_reason`. The printed table is
then right. The hash in the JSON is not the study's, and approves nothing, because agents read `GetStudy`, which is unchanged.

Test: `TestThirdVersionListsAStudyWithAnEvaluationSum`.
