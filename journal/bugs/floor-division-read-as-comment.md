# `//` silently ended an expression

A model tester found it. The statistic `mean(days // 7)` was charged, and reported 13.44, the mean of `days`, for an exact 1.49.

The expression library's lexer drops `//` and `/* */` as comments. `ParseExpression` now refuses both outside a text constant, and names `floor(a / b)`. Supporting the operator would need a lexer of our own.

Test: `TestInvalidExpressionsNameTheCause`.
