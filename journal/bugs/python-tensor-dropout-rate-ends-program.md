# A dropout rate that was a tensor ended the program

Found by a model tester. The plan was accepted, and the first real batch ended its worker, with a message about memory.

**Cause.** Planning ran each batch without random streams, and so never read the rate.

**Fix.** Such a patient is computed alone. The first planning batch also draws real masks, so anything else that fails there selects the same path.

**Test.** `test_dropout_rate_that_is_a_tensor_is_computed_alone`.
