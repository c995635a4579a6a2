# A shortened training time measured one patient

The training time is at most 65% of what the aggregator's answer leaves. Only a trainer that skips unsampled patients had a lower bound. So an aggregator could shorten the
time until the other patients ended in its second half, where one slow patient decides between an upload and a dropout. A hospital that had declared three times its round was no safer.

The client now drops out before training below two thirds of its time, or 40% of the shortest window if that is less. The first try used half of the window, which is exactly what an
honest aggregator leaves after a slow reservation. Raising that to three quarters for all studies would also have changed which slots are skipped, so the agent's bound is lower instead.

Test: `TestShortenedTimeCannotMeasureAPatient`.
