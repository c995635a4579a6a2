// Package secagg sums clients' vectors modulo 2^32 so that no party sees a
// single vector, and no party sees the sum until a quorum of trustees agrees.
// It uses double masking on a sparse graph, with the Shamir shares of the seeds
// held by long-lived trustees. It reads no clock, disk or network. The protocol
// and its security argument are in docs/privacy-officer/secure-aggregation.md.
//
// The callers' duties for one attempt, in order:
//
//  1. Each client calls [Client.Join] with a study that its hospital approved,
//     and sends the session's nonce.
//  2. The aggregator collects [Trustee.GetNonce], calls [NewRoster] and
//     [NewRound], and sends each client its [Round.GetAssignment].
//  3. Each client checks that the context names the weights that it trains on,
//     supplies the keys listed by [Client.ListMissingKeys], and calls
//     [Session.StartMasking], [Masker.MaskBlock] and [Vector.PackBlock].
//  4. The aggregator calls [Round.AddUpload] for each upload, then [Round.Close].
//  5. Each trustee passes its [ClosedRound.BuildPrepareRequest] to
//     [Trustee.Prepare]. The aggregator checks each signature with
//     [Committee.VerifySignature].
//  6. With a quorum, the aggregator commits the [Record], the masked sum, the
//     signatures and the packages to the ledger.
//  7. Each trustee reads the commit from the ledger and calls [Trustee.Reveal].
//  8. Any aggregator calls [Unmask].
//
// Every [identity.ClientKey] given to a [Client] or a [Trustee] must have been
// verified against the manifest by that same party.
package secagg
