# The user's own timeouts omitted charged patients

Rule 3 treats a call that times out as unfinished, because another patient may have blocked it. But a connection's read deadline returns `os.ErrDeadlineExceeded`, which is not
`context.DeadlineExceeded`, and so counted as a failure. And a trainer that gave `AddGradients` a shorter context and ignored its error had "skipped" the rest. Each uploaded 1 of 100 patients.

Any error with a true `Timeout` method is now lateness, and the update remembers that `AddGradients` left patients unfinished.

Test: `TestTimeoutsOfTheUsersCodeOmitNoPatients`.
