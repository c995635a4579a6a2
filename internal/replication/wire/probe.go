package wire

// The bodies in this file, and a [Membership] with absent voters, are malformed for a binary below cluster version 4.

// ProbeRequest asks a replica, in any phase, for a [ProbeResponse].
type ProbeRequest struct {
	// Suspects are the voters that the sender has lost, and that the recipient should probe in turn.
	Suspects []uint64
}

// ProbeResponse answers a [ProbeRequest].
type ProbeResponse struct {
	// Silent are those of the request's Suspects that do not answer the responder either.
	Silent []uint64
}
