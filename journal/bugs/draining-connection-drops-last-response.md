# A draining connection dropped its last response

CI found it: `TestDrainingServerFinishesCallsAndRefusesNewOnes` failed once, with EOF for the call in progress. With the race detector it failed 357 of 20,000 runs.

Frames that wait for each other share one write, so `writeFrame` returns early if another goroutine is about to write. If that was a pong, the call ended with its response
still in the buffer, and closed the drained connection. A server's clean stop could so lose the answer to a call that had succeeded. The client then repeats the call elsewhere, so no charge was wrong.

The connection now closes through its writer, which first writes the buffer. The same test then passed 20,000 of 20,000 runs.

Test: `TestDrainedConnectionWritesTheResponseThatWasLeftToAnotherWriter`.
