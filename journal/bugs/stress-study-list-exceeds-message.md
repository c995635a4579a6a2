# The list of studies failed for good above 64 MiB

Found by a model tester. With 140 large specifications, `study list` failed on every node. The dashboard and the removal of a trustee use the same call.

**Cause.** Neither a group's query nor `ListStudies` had pages.

**Fix.** A page has 16 MiB, divided among the groups that it reads, and a cursor for each group that has more. The client library joins the pages, and the
removal of a trustee reads them in turn. One order of names across pages would need at least one study from each of up to 1,024 groups, which is 512 MiB.

**Cost.** A caller that does not set `paged` still gets one message, never a part of the list, and an error that names the field if it does not fit.
Pages are separate reads. A node of version 2 refuses `paged`, and the library then asks for the whole list.

**Tests.** `TestStudyListFitsOneMessage` and `TestStudyListJoinsPages`.
