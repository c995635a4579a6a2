# `hba1c > 7 ?? false` replaced no missing value

A model tester found it. The mean was 0.500 of 1,200 patients, where the researcher meant 0.200 of 3,000.

The expression library binds `??` tightest, and C#, JavaScript and PHP bind it last. A `??` that follows another operator within the same brackets is now refused, with both ways to write it.
Refusing only a constant on its left would have missed `weight / height ?? 0`. The syntax tree has no parentheses, so the check reads the tokens.

Test: `TestInvalidExpressionsNameTheCause`.
