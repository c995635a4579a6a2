# The argument - ignored the rest of standard input

Found by a model tester. `patients withdraw - < opt-outs.txt` withdrew one of ten patients, and reported success. `patients merge`, `budget show` and `audit
access` did likewise.

**Cause.** Each `-` read one word, and nothing checked that the input then ended.

**Fix.** `parseTokenArguments` reads a file or a pipe to its end before the call, and refuses surplus words. A terminal is read by line.

**Cost.** A program that pipes a token must close the pipe.

**Test.** `budget.txtar`.
