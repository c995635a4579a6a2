# An error showed an ordinary path as `[patient token]`

Found by a model tester. `pomona status --config PATH` reported `open [patient token]: no such file or directory` for a path of 43 characters without a dot.

**Cause.** Errors omit every argument that has the length and alphabet of a token in base64, and that alphabet has `/`.

**Fix.** Such an argument stays if it is in the home or temporary directory, or if it has no uppercase letter and its first directory exists. A random token has either form
with a probability of about 10⁻⁹. Existence alone would not do, because `--dir TOKEN` creates directories. Any other path of 41 to 43 such characters, or one with a component
of 32, cannot be told from a token and is still omitted.

**Test.** `TestRedactTokensKeepsPathsOfATokensLength`.
