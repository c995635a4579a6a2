# A declared source encoding hid code from the review

Found by a model tester. A bundle's file began with `# coding: raw_unicode_escape`, and had `\u000a` and a statement inside a comment.
`pomona agent review` showed two added comments, and the statement ran at every hospital.

**Cause.** A bundle's files were checked as UTF-8, but Python decodes each in the encoding that its first two lines declare.
A form feed was also allowed: it resets Python's count of the indentation, so a line could seem to be in a block that it had left.

**Fix.** A bundle may declare only UTF-8 or ASCII, and has no form feed, line separator or paragraph separator.

**Test.** `TestPackRefusesWhatCannotBeReviewed` and `TestPackAcceptsTextThatPythonReadsAsUTF8`.
