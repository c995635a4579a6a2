package archiver

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// Rule says when the result of a command may leave the group's leader. A retry is a later entry, and has the same rule.
type Rule int

const (
	// RuleWait is for every command that no table lists. Its result waits until its entry is archived, and it is not proposed
	// while no location works.
	RuleWait Rule = iota
	// RuleApplyAndWait is like RuleWait, but the command takes effect even while no location works.
	RuleApplyAndWait
	// RuleNoWait is for a command whose loss a restore covers, and that must work while no location does.
	RuleNoWait
	// RuleCountHold lets a direct transaction's Reserve through while its cost fits in the shard's unarchived share.
	RuleCountHold
	// RuleCountAdmission does the same for a result with a direct transaction's admitted set. A later merge needs that
	// set's access record, so the decision groups together have one share.
	RuleCountAdmission
	// ruleWaitIfSampled is RuleApplyAndWait for a sampled transaction, and otherwise RuleNoWait.
	ruleWaitIfSampled
)

// operationTable has a value for some operations of a command or a query.
type operationTable[Value any] struct {
	// valuesByNumber has every operation, and so tells them from the message's other fields.
	valuesByNumber map[protowire.Number]Value
}

func newOperationTable[Value comparable](message proto.Message, namesByValue map[Value][]protoreflect.Name) operationTable[Value] {
	table, operations := operationTable[Value]{map[protowire.Number]Value{}}, message.ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range operations.Len() {
		table.valuesByNumber[operations.Get(index).Number()] = *new(Value)
	}
	for value, names := range namesByValue {
		for _, name := range names {
			table.valuesByNumber[getFieldNumber(message, name)] = value
		}
	}
	return table
}

// findOperation returns the value of the operation in a marshalled message, and the operation's bytes.
func (table operationTable[Value]) findOperation(message []byte) (value Value, operation []byte, found bool) {
	for len(message) > 0 {
		var number protowire.Number
		number, operation, message = splitField(message)
		if value, found = table.valuesByNumber[number]; found {
			return value, operation, true
		}
	}
	return value, nil, false
}

var rulesByKind = map[pomonav1.GroupKind]operationTable[Rule]{
	pomonav1.GroupKind_GROUP_KIND_CATALOG: newOperationTable(&statev1.CatalogCommand{}, map[Rule][]protoreflect.Name{
		// A restore reads the settings of update_archive from the records, and a lost location is replaced while none works.
		RuleNoWait: {
			"initialize_placement", "assign_ledger_id", "raise_cluster_version", "apply_plan", "finish_move", "update_archive",
			"confirm_merge", "advance_ceiling_cursor", "add_decision_groups", "finish_growth",
		},
		RuleApplyAndWait: {"update_nodes", "record_manifest"},
	}),
	pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD: newOperationTable(&statev1.ShardCommand{}, map[Rule][]protoreflect.Name{
		RuleNoWait:       {"settle", "record_statement_read", "migrate_prior_spend"},
		RuleApplyAndWait: {"withdraw_consent", "withdraw_patients", "update_merge"},
		RuleCountHold:    {"reserve", "reserve_batch"},
	}),
	// A round's OpenAttempt and Reserve commands wait, and the aggregator admits only the shards that have answered. So its
	// commit has only archived holds, which a restore charges in full unless it has the outcome.
	pomonav1.GroupKind_GROUP_KIND_DECISION: newOperationTable(&statev1.DecisionCommand{}, map[Rule][]protoreflect.Name{
		RuleNoWait: {
			"advance_clock", "renew_lease", "stage_chunk", "abort", "confirm_settlement", "release_model", "fail_round", "set_salt_key",
			"grant_sequences",
			"seal_history", "drop_history", "remember_keys", "unseal_history",
		},
		RuleApplyAndWait:   {"set_study_state", "require_manifest", "require_policies"},
		RuleCountAdmission: {"open_transaction", "admit"},
		ruleWaitIfSampled:  {"commit"},
	}),
}

// gatedQueriesByKind has the queries that wait until the group's last barrier is archived. Otherwise a caller could keep
// an index that names another patient after a restore, and the catalog's leader could act on a merge or a grant that a restore lacks.
var gatedQueriesByKind = map[pomonav1.GroupKind]operationTable[bool]{
	pomonav1.GroupKind_GROUP_KIND_CATALOG: newOperationTable(&statev1.CatalogQuery{},
		map[bool][]protoreflect.Name{true: {"list_unconfirmed_merges", "get_grant_work"}}),
	pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD: newOperationTable(&statev1.ShardQuery{},
		map[bool][]protoreflect.Name{true: {"resolve", "get_enrollment"}}),
	pomonav1.GroupKind_GROUP_KIND_DECISION: newOperationTable(&statev1.DecisionQuery{}, map[bool][]protoreflect.Name{true: {"find_owner"}}),
}

var (
	enterVersionNumber = getFieldNumber(&statev1.VersionCommand{}, "enter_version")
	resolveNumber      = getFieldNumber(&statev1.ShardQuery{}, "resolve")
	isInternalNumber   = getFieldNumber(&statev1.Resolve{}, "is_internal")
	reserveStudyNumber = getFieldNumber(&statev1.Reserve{}, "study")
	reserveCostsNumber = getFieldNumber(&statev1.Reserve{}, "cost_units")
	batchNumber        = getFieldNumber(&statev1.ShardCommand{}, "reserve_batch")
	batchTermsNumber   = getFieldNumber(&statev1.ReserveBatch{}, "terms")
	batchDigestsNumber = getFieldNumber(&statev1.ReserveBatch{}, "transaction_digests")
	batchSizesNumber   = getFieldNumber(&statev1.ReserveBatch{}, "patient_set_sizes")
	batchSetsNumber    = getFieldNumber(&statev1.ReserveBatch{}, "patient_sets")
	delegationNumber   = getFieldNumber(&statev1.DecisionCommand{}, "delegate_names")
	openNumber         = getFieldNumber(&statev1.DecisionCommand{}, "open_transaction")
	openCostsNumber    = getFieldNumber(&statev1.OpenTransaction{}, "cost_units")
	outcomeNumber      = getFieldNumber(&statev1.DecisionResult{}, "outcome")
	transactionNumber  = getFieldNumber(&pomonav1.Outcome{}, "transaction")
	stateNumber        = getFieldNumber(&pomonav1.Outcome{}, "state")
	outcomeCostsNumber = getFieldNumber(&pomonav1.Outcome{}, "cost_units")
)

// FindRule returns the rule of a marshalled command. isSampled says that it belongs to a sampled direct transaction.
func FindRule(id sharding.GroupID, command []byte, isSampled bool) Rule {
	switch rule, operation, found := rulesByKind[id.GetKind()].findOperation(command); {
	case !found && findField(command, enterVersionNumber) != nil:
		return RuleNoWait
	case rule == RuleCountHold && (isSampled || findField(command, batchNumber) == nil && len(findField(operation, reserveStudyNumber)) > 0):
		return RuleWait
	case rule == ruleWaitIfSampled && isSampled:
		return RuleApplyAndWait
	case rule == ruleWaitIfSampled:
		return RuleNoWait
	default:
		return rule
	}
}

// AppendCosts appends the costs, by policy ID, of a command with [RuleCountHold] or [RuleCountAdmission]. isCounted is
// false for a result that shows no admitted set of a direct transaction.
func AppendCosts(
	costUnits []uint64, id sharding.GroupID, command, result []byte, policies []*pomonav1.Policy,
) (extended []uint64, isCounted bool) {
	var packed []byte
	if batch := findField(command, batchNumber); batch != nil && id.GetKind() == pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD {
		return appendBatchCosts(costUnits, batch, policies), true
	} else if id.GetKind() == pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD {
		_, reserve, _ := rulesByKind[id.GetKind()].findOperation(command)
		packed = findField(reserve, reserveCostsNumber)
	} else {
		outcome := findField(result, outcomeNumber)
		state, _ := protowire.ConsumeVarint(findField(outcome, stateNumber))
		if state != uint64(pomonav1.OutcomeState_OUTCOME_STATE_RESERVED) || findField(outcome, transactionNumber) == nil {
			return costUnits, false
		}
		packed = findField(outcome, outcomeCostsNumber)
	}
	return appendPacked(costUnits, packed), true
}

// appendBatchCosts appends the costs of one hold that could charge a patient as much as all holds of a ReserveBatch.
// The gate ignores a cost above the capacity, which admits nobody, so a sum of lower costs stops at the capacity.
func appendBatchCosts(costUnits []uint64, batch []byte, policies []*pomonav1.Policy) []uint64 {
	holdCount, start := countMaxHoldsPerPatient(batch), len(costUnits)
	costUnits = appendPacked(costUnits, findField(findField(batch, batchTermsNumber), reserveCostsNumber))
	for policyID, units := range costUnits[start:] {
		if policyID < len(policies) && units <= policies[policyID].CapacityUnits {
			costUnits[start+policyID] = min(accounting.MultiplyUnits(units, holdCount), policies[policyID].CapacityUnits)
		}
	}
	return costUnits
}

// maxComparedPatientCount bounds the work of [countMaxHoldsPerPatient], which runs on the replicas' thread.
const maxComparedPatientCount = 512

// countMaxHoldsPerPatient returns an upper bound on the holds of a marshalled ReserveBatch that name any one patient. A hold
// charges only the patients that it names, and a restore charges the share to each, so disjoint holds count as one.
// The bound is the number of all holds if they are malformed, or name more than maxComparedPatientCount patients.
func countMaxHoldsPerPatient(batch []byte) uint64 {
	holdCount := uint64(len(findField(batch, batchDigestsNumber)) / budget.TransactionDigestSize)
	sizes, encodedSets := appendPacked(make([]uint64, 0, 64), findField(batch, batchSizesNumber)), findField(batch, batchSetsNumber)
	if holdCount <= 1 || uint64(len(sizes)) != holdCount {
		return holdCount
	}
	named := make([]patient.Index, 0, maxComparedPatientCount)
	var buffer []patient.Index
	for _, size := range sizes {
		if size > uint64(len(encodedSets)) {
			return holdCount
		}
		set, err := patient.ParsePackedSet(encodedSets[:size])
		if err != nil || uint64(len(named))+set.CountMembers() > maxComparedPatientCount {
			return holdCount
		}
		for members := range set.IterateBatches(&buffer) {
			named = append(named, members...)
		}
		encodedSets = encodedSets[size:]
	}
	slices.Sort(named)
	// In sorted order, an index that occurs more than maxCount times equals the element maxCount positions before its last.
	maxCount := 1
	for position := 1; position < len(named); position++ {
		if named[position] == named[position-maxCount] {
			maxCount++
		}
	}
	return uint64(maxCount)
}

// appendExpectedCosts is like [AppendCosts] before the command is proposed. Only a Reserve and an OpenTransaction tell them.
func appendExpectedCosts(costUnits []uint64, id sharding.GroupID, command []byte, policies []*pomonav1.Policy) (extended []uint64, isKnown bool) {
	if id.GetKind() == pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD {
		return AppendCosts(costUnits, id, command, nil, policies)
	}
	open := findField(command, openNumber)
	return appendPacked(costUnits, findField(open, openCostsNumber)), open != nil
}

func appendPacked(values []uint64, packed []byte) []uint64 {
	for value, length := protowire.ConsumeVarint(packed); length > 0; value, length = protowire.ConsumeVarint(packed) {
		values, packed = append(values, value), packed[length:]
	}
	return values
}

// GetBarrierFunc returns the test for the commands that counted holds and gated queries must not depend on before they are
// archived: those with [RuleWait], such as enrollments, prior spend and merges, but no Reserve. In a decision group, only a delegation is one.
func GetBarrierFunc(groupID uint32) func(command []byte) bool {
	kind := sharding.GroupID(groupID).GetKind()
	if kind == pomonav1.GroupKind_GROUP_KIND_DECISION {
		return func(command []byte) bool { return findField(command, delegationNumber) != nil }
	}
	rules := rulesByKind[kind]
	return func(command []byte) bool {
		rule, _, found := rules.findOperation(command)
		return found && rule == RuleWait
	}
}

// IsGatedQuery reports whether the result of a marshalled query waits for the group's last barrier.
func IsGatedQuery(id sharding.GroupID, query []byte) bool {
	isGated, _, _ := gatedQueriesByKind[id.GetKind()].findOperation(query)
	if isGated && id.GetKind() == pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD {
		return findField(findField(query, resolveNumber), isInternalNumber) == nil
	}
	return isGated
}

func getFieldNumber(message proto.Message, name protoreflect.Name) protowire.Number {
	field := message.ProtoReflect().Descriptor().Fields().ByName(name)
	if field == nil {
		panic(fmt.Sprintf("%T has no field %s", message, name))
	}
	return field.Number()
}

// splitField returns the first field of a marshalled message, without its tag and length. number is zero if it is malformed.
func splitField(message []byte) (number protowire.Number, value, remaining []byte) {
	number, wireType, fieldLength := protowire.ConsumeField(message)
	if fieldLength < 0 {
		return 0, nil, nil
	}
	_, _, tagLength := protowire.ConsumeTag(message)
	if value = message[tagLength:fieldLength]; wireType == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	return number, value, message[fieldLength:]
}

// findField returns the value of a field that the ledger's own encoder has written at most once, or nil.
func findField(message []byte, expectedNumber protowire.Number) []byte {
	for len(message) > 0 {
		number, value, remaining := splitField(message)
		if number == expectedNumber {
			return value
		}
		message = remaining
	}
	return nil
}
