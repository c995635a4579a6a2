# Workers shared memory and file offsets

Found by a model tester. With a model in shared memory, three workers released a step that was 12% to 37% wrong. With a model that read a lazy
`.npz` file, 39% of the patients counted as zero.

**Cause.** A fork copies neither shared mappings nor open file descriptions. Each worker restored weights in the storage from which the others computed,
and moved their file offset.

**Fix.** A new worker replaces the writable shared pages of the model's and the loss function's tensors and arrays by private ones. It also reopens each
readable regular file, other than the standard output and error.

**Cost.** One copy of those pages for each worker. A file that the user may not open again keeps its common offset.

**Tests.** `test_worker_does_not_write_to_shared_memory` and `test_worker_has_its_own_offset_in_readable_files`.
