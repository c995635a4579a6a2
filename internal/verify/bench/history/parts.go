package history

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// MergeModel returns the record of one model that several generators drove. It takes the outcomes
// and versions from observed, and the clients, patients and downloads from parts, whose hospitals are disjoint.
// It modifies none of them, and stores each merged attempt and round in spool before it merges the next.
func MergeModel(definition *workload.Workload, faults []Fault, observed Model, parts []Model, spool *Spool) Model {
	attempts, attemptParts := map[AttemptID]Attempt{}, map[AttemptID][]*Attempt{}
	for _, part := range parts {
		for index := range part.Attempts {
			if attempt := &part.Attempts[index]; attempt.RoundIndex >= 0 {
				attempts[attempt.ID], attemptParts[attempt.ID] = Attempt{ID: attempt.ID}, append(attemptParts[attempt.ID], attempt)
			}
		}
	}
	for _, attempt := range observed.Attempts {
		attempts[attempt.ID] = attempt
	}
	merged := Model{Rounds: make([]Round, len(observed.Rounds)), Versions: slices.Clone(observed.Versions)}
	merged.IsFinalStateUnread = observed.IsFinalStateUnread
	for _, part := range parts {
		merged.addDownloads(part.Versions)
	}
	for _, id := range slices.SortedFunc(maps.Keys(attempts), CompareAttemptIDs) {
		attempt := attempts[id]
		attempt.RoundIndex, attempt.Contributed, attempt.Unused = -1, roaring.New(), roaring.New()
		for _, part := range attemptParts[id] {
			attempt.addPart(part)
		}
		attempt.Unused.AndNot(attempt.Contributed)
		spool.StoreAttempt(&attempt)
		merged.Attempts = append(merged.Attempts, attempt)
	}
	for roundIndex := range merged.Rounds {
		merged.mergeRound(definition, faults, roundIndex, parts)
		merged.Rounds[roundIndex].Denied = spool.StoreSet(merged.Rounds[roundIndex].Denied)
	}
	return merged
}

// addDownloads completes the first reads with another generator's downloads. A download of another file
// than the first read named leaves WeightsHash zero.
func (model *Model) addDownloads(downloads []Version) {
	for _, download := range downloads {
		version := model.FindFirstRead(download.Number)
		if version == nil || !version.IsFileUnread || download.IsFileUnread && !download.IsLost {
			continue
		}
		if version.FileHash == (Hash{}) {
			version.FileHash, version.SumHash = download.FileHash, download.SumHash
		}
		if version.FileHash == download.FileHash {
			version.WeightsHash = download.WeightsHash
		}
		version.IsFileUnread, version.IsLost = download.IsFileUnread, version.IsLost || download.IsLost
	}
}

func (attempt *Attempt) addPart(part *Attempt) {
	attempt.RoundIndex = part.RoundIndex
	if part.Parameters.Scale != 0 && (attempt.Parameters.Scale == 0 || part.UploadDeadline < attempt.UploadDeadline) {
		attempt.UploadDeadline, attempt.Parameters, attempt.RotationSeed = part.UploadDeadline, part.Parameters, part.RotationSeed
	}
	attempt.Clients = append(attempt.Clients, part.Clients...)
	attempt.Contributed.Or(part.Contributed)
	attempt.Unused.Or(part.Unused)
	attempt.UnknownSurvivorCount += part.UnknownSurvivorCount
	attempt.AreSurvivorsUnread = attempt.AreSurvivorsUnread || part.AreSurvivorsUnread
	if part.DuplicateTime != 0 && (attempt.DuplicateTime == 0 || part.DuplicateTime < attempt.DuplicateTime) {
		attempt.DuplicateTime = part.DuplicateTime
	}
	attempt.ReplayCount += part.ReplayCount
	attempt.ReplayAddedCount += part.ReplayAddedCount
	attempt.Sum = append(attempt.Sum, make([]uint32, max(0, len(part.Sum)-len(attempt.Sum)))...)
	for coordinate, word := range part.Sum {
		attempt.Sum[coordinate] += word
	}
}

// mergeRound runs after the attempts have been merged. A part counts as denied the patients that
// went to another part's clients.
func (model *Model) mergeRound(definition *workload.Workload, faults []Fault, roundIndex int, parts []Model) {
	round := &model.Rounds[roundIndex]
	round.Denied = roaring.New()
	for _, part := range parts {
		if id := part.Rounds[roundIndex].AdmittingAttempt; CompareAttemptIDs(id, round.AdmittingAttempt) > 0 {
			round.AdmittingAttempt = id
		}
		if denied := part.Rounds[roundIndex].Denied; denied != nil {
			round.Denied.Or(denied)
		}
	}
	last := model.FindAttempt(round.AdmittingAttempt)
	if last == nil {
		return
	}
	for _, part := range parts {
		// A part that only an earlier attempt admitted was denied by the last, unless a fault excuses it.
		earlier := part.FindAttempt(part.Rounds[roundIndex].AdmittingAttempt)
		if earlier != nil && earlier.ID != last.ID && !slices.ContainsFunc(earlier.Clients, func(client Client) bool {
			return IsHospitalFaulty(definition, faults, client.Hospital, client.JoinTime, last.UploadDeadline)
		}) {
			round.Denied.Or(roaring.Or(earlier.Contributed, earlier.Unused))
		}
	}
	round.Denied.AndNot(last.Contributed)
	round.Denied.AndNot(last.Unused)
}

// SelectAccounts returns what the accounts from position begin up to end depend on. Of an attempt's
// clients it keeps the first to join, the first to be admitted, and one that was not admitted.
func (model *Model) SelectAccounts(begin, end uint32) Model {
	positions := roaring.New()
	positions.AddRange(uint64(begin), uint64(end))
	selected := Model{Rounds: slices.Clone(model.Rounds), Attempts: slices.Clone(model.Attempts), Versions: model.Versions}
	for index, round := range model.Rounds {
		selected.Rounds[index].Denied = roaring.And(round.Denied, positions)
	}
	for index := range selected.Attempts {
		attempt := &selected.Attempts[index]
		attempt.Contributed, attempt.Unused, attempt.Sum = roaring.And(attempt.Contributed, positions),
			roaring.And(attempt.Unused, positions), nil
		joinTime, _ := attempt.GetTimeRange((*Client).GetJoinTime)
		admissionTime, _ := attempt.GetTimeRange((*Client).GetAdmissionTime)
		clients := attempt.Clients
		attempt.Clients = nil
		for _, isKept := range []func(Client) bool{
			func(client Client) bool { return client.JoinTime == joinTime },
			func(client Client) bool { return client.AdmissionTime == admissionTime },
			func(client Client) bool { return client.AdmissionTime == 0 },
		} {
			if number := slices.IndexFunc(clients, isKept); number >= 0 {
				attempt.Clients = append(attempt.Clients, clients[number])
			}
		}
	}
	return selected
}

// SelectAccounts returns the transactions and reads as far as they concern the positions from begin
// up to end.
func (record *History) SelectAccounts(begin, end uint32) (selected History) {
	isInside := func(position uint32) bool { return begin <= position && position < end }
	selectPositions := func(positions []uint32) []uint32 {
		return slices.DeleteFunc(slices.Clone(positions), func(position uint32) bool { return !isInside(position) })
	}
	for _, transaction := range record.Transactions {
		if slices.ContainsFunc(transaction.Named, isInside) || slices.ContainsFunc(transaction.Admitted, isInside) {
			transaction.Named, transaction.Admitted = selectPositions(transaction.Named), selectPositions(transaction.Admitted)
			selected.Transactions = append(selected.Transactions, transaction)
		}
	}
	for _, read := range record.Reads {
		if isInside(read.Position) {
			selected.Reads = append(selected.Reads, read)
		}
	}
	return selected
}

// AddTotals adds another generator's usage, lag, error counts and failures to record.
func (record *History) AddTotals(other *History) {
	usage := &record.Usage
	usage.RelayCPUTime += other.Usage.RelayCPUTime
	usage.GeneratorCPUTime += other.Usage.GeneratorCPUTime
	usage.Machines = append(usage.Machines, other.Usage.Machines...)
	usage.WANBytes += other.Usage.WANBytes
	usage.WANUploadBytes += other.Usage.WANUploadBytes
	usage.WANModelBytes += other.Usage.WANModelBytes
	record.SchedulingLag.AddCounts(other.SchedulingLag)
	for name, count := range other.RequestErrorCounts {
		record.RequestErrorCounts[name] += count
	}
	record.Failures = append(record.Failures, other.Failures...)
}
