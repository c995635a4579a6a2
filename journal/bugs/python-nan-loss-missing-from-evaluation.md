# An evaluation omitted the patients with a NaN loss

Found by a model tester. With a NaN loss for 600 of 1,500 patients, `train_study` reported 901 patients, a low loss and a `clamped_loss_fraction` of 0.

**Cause.** The package checked the rows itself and reported such a patient as failed, so the agent's documented rule never saw them.

**Fix.** The package sends every labeled row, and checks values only for the fictitious patients. `train_model` also gives NaN outputs a NaN loss and
prediction, where `BCELoss` raised and `argmax` chose a class. A `metrics` function of the user's own that raises still leaves its patient out.

**Test.** `test_agent_gets_the_rows_of_a_patient_with_an_invalid_value`, and `test_nan_logits_predict_no_class`.
