package disaster

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/client"
)

// maxReportedCount bounds a deployment's messages, because one defect can affect every patient.
const maxReportedCount = 10

// record is what the clients of one deployment have sent and received, through all of its restores.
type record struct {
	t              *testing.T
	violationCount atomic.Int32

	mutex    sync.Mutex // guards the fields below, and the fields of their elements
	patients []*patient
	// transactions are those since the latest restore.
	transactions    []*transaction
	studies         []*study
	patientsByIndex map[client.PatientIndex]*patient
	// pendingCalls were interrupted by a loss. Their callers repeat them on the restored ledger.
	pendingCalls []func(context.Context) error
	lastID       uint64
	counts       map[string]int
}

// patient is one token.
type patient struct {
	// number identifies the patient in messages, which contain no token.
	number int
	token  client.Token
	index  client.PatientIndex
	// isEnrolled is set once any answer has shown the enrollment.
	hasIndex, isEnrolled bool
	isWithdrawn          bool
	// The prior spend is between these. They differ while a call that changes it has no answer.
	minPriorUnits, maxPriorUnits uint64
	// kept is set for an acknowledged duplicate, and isMerging while a merge of the token has no answer.
	kept      *patient
	isMerging bool
	// charges are the committed direct transactions that ended before the latest loss and charged the token.
	charges []*transaction
}

func (named *patient) findKept() *patient {
	if named.kept == nil {
		return named
	}
	return named.kept.findKept()
}

// transaction is one direct transaction.
type transaction struct {
	key      string
	kind     *transactionKind
	named    []*patient
	timeout  time.Duration
	admitted []*patient
	// uncharged is set when the commit is sent, and endTime when the commit or the release is acknowledged.
	uncharged                        []*patient
	endTime                          time.Time
	isCommitted, hasUnavailableShard bool
}

// study is one study.
type study struct {
	name                 string
	approval             client.Approval
	cohort               []*patient
	isCreated, isStopped bool
	// isPermanent is set for a study that nobody stops.
	isPermanent     bool
	hashesByVersion map[uint64]string
	// pinnedVersions have an acknowledged pin.
	pinnedVersions []uint64
}

func (record *record) update(change func()) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	change()
}

// reportViolation reports a wrong answer. internal/verify/mutation matches the prefix.
func (record *record) reportViolation(format string, arguments ...any) {
	record.t.Helper()
	if record.violationCount.Add(1) <= maxReportedCount {
		record.t.Errorf("violation: "+format, arguments...)
	}
}

// requireGuarantee ends the test if a step of the restore has failed.
func requireGuarantee(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("violation: %v", err)
	}
}

func (record *record) makeID() (id uint64) {
	record.update(func() {
		record.lastID++
		id = record.lastID
	})
	return id
}

func (record *record) addPatients(count int) (added []*patient) {
	record.update(func() {
		for range count {
			number := len(record.patients)
			record.patients = append(record.patients, &patient{number: number, token: sha256.Sum256(fmt.Append(nil, number))})
		}
		added = slices.Clone(record.patients[len(record.patients)-count:])
	})
	return added
}

// recordIndex requires that an index and a token name each other for good. The caller holds the mutex.
func (record *record) recordIndex(named *patient, index client.PatientIndex) {
	if other := record.patientsByIndex[index]; other != nil && other != named {
		record.reportViolation("index %#x has named patient %d, and now names patient %d", index, other.number, named.number)
	} else if named.hasIndex && named.index != index {
		record.reportViolation("patient %d had index %#x, and now has %#x", named.number, named.index, index)
	}
	record.patientsByIndex[index], named.index, named.hasIndex, named.isEnrolled = named, index, true, true
}

// recordModel requires that a version names one model for good.
func (record *record) recordModel(trained *study, version uint64, hash []byte) {
	record.update(func() {
		if earlier, found := trained.hashesByVersion[version]; found && earlier != string(hash) {
			record.reportViolation("version %d of study %s had SHA-256 %x, and now has %x", version, trained.name, earlier, hash)
		}
		trained.hashesByVersion[version] = string(hash)
	})
}

func listTokens(patients []*patient) (tokens []client.Token) {
	for _, named := range patients {
		tokens = append(tokens, named.token)
	}
	return tokens
}

func joinTokens(patients []*patient) []byte {
	return client.SelectTokens(listTokens(patients)).GetTokens()
}

// countTokens returns how many of patients belong to the person of kept.
func countTokens(patients []*patient, kept *patient) (count uint64) {
	for _, named := range patients {
		if named.findKept() == kept {
			count++
		}
	}
	return count
}
