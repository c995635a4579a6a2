# The list of projects exceeded a message at the limits

- **Found by:** a model tester.
- **How it showed:** 10,000 projects with 100 owners each are 76 MB, and a message has 64 MiB. The reconciler of grants reads the same list, so it would have stopped too.
- **Cause:** Neither the catalog's query nor `ListProjects` had pages.
- **Fix:** A page ends after 16 MiB of projects, and the client library joins the pages. A researcher's cursor is always a project that they may see. The reconciler's query omits the owners.
- **The first fix broke `project list` on a ledger of version 4,** whose nodes refuse an unknown field. The library now asks such a node for the whole list.
- **Cost:** Pages are separate reads. A caller that does not set `paged` still gets one message or an error. The open grants, and the reconciler's list, have no pages.
- **Tests:** `TestListOfProjectsFitsAMessageAtTheLimits` and `TestProjectListJoinsPages`.
