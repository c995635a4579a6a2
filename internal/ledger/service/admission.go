package service

import (
	"cmp"
	"context"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// maxSmallBodyBytes is the longest body that is read before its call is admitted. It covers a full batch of
	// small transactions, whose priority and cost are known only once it is decoded.
	maxSmallBodyBytes = 1<<20 + 16<<10

	// A call costs 1, and 1 more for each of these lengths.
	requestBytesPerCost  = 8 << 10
	responseBytesPerCost = 32 << 10
	// patientsPerCost applies to a patient set, in which a few bytes can name millions.
	patientsPerCost = 4 << 10
	// statementCost is the cost of a statement, which reads the disk for each study.
	statementCost = 3
	// locationCost is the cost of a study in LocateStudies, whose read concurrent calls share.
	locationCost = 0.125
	// scanCost is the cost of a page of a scan.
	scanCost = 64
	// roundCallCost is the cost of a round's call, apart from its bytes.
	roundCallCost = 2
	// roundSetCostFactor discounts the patients of a round, whose set is logged as a delta. At their full cost, a node
	// that is short of disk would measure twice the capacity during reservations as during commits, and oscillate.
	roundSetCostFactor = 0.5
)

// methodClass is how a method is admitted. An unlisted one has PriorityNew.
type methodClass struct {
	priority  admission.Priority
	stage     admission.RoundStage
	extraCost float64
	// isExempt is set for the calls with which clients and operators detect and repair an overload.
	isExempt bool
}

var classesByMethod = map[string]methodClass{
	"GetLayout":         {isExempt: true},
	"GetStatus":         {isExempt: true},
	"AddDecisionGroups": {isExempt: true},
	"UpdateNodes":       {isExempt: true},
	"UpdateArchive":     {isExempt: true},
	"ExcuseNode":        {isExempt: true},

	"ReserveAttempt":  {priority: admission.PriorityRound, stage: admission.StageReserve, extraCost: roundCallCost},
	"StageRoundValue": {priority: admission.PriorityRound, stage: admission.StageCommit},
	"CommitAttempt":   {priority: admission.PriorityRound, stage: admission.StageCommit, extraCost: roundCallCost},
	"ReleaseModel":    {priority: admission.PriorityRound, stage: admission.StageRelease, extraCost: roundCallCost},

	"CommitBudget":    {priority: admission.PriorityFinishing},
	"ReleaseBudget":   {priority: admission.PriorityFinishing},
	"GetTransaction":  {priority: admission.PriorityFinishing},
	"WithdrawConsent": {priority: admission.PriorityFinishing},
	"SetStudyState":   {priority: admission.PriorityFinishing},
	"PublishManifest": {priority: admission.PriorityFinishing},

	"WithdrawPatients": {priority: admission.PriorityFinishing},
	"MergePatients":    {priority: admission.PriorityFinishing, extraCost: 2 * statementCost},

	"StageInitialWeights":   {priority: admission.PriorityBulk},
	"EnrollPatients":        {priority: admission.PriorityBulk},
	"ListPriorSpendReviews": {priority: admission.PriorityBulk, extraCost: scanCost},
	"ListBudgets":           {priority: admission.PriorityBulk, extraCost: scanCost},
	"ListHospitalBudgets":   {priority: admission.PriorityBulk, extraCost: scanCost},
	"GetAllowanceHistogram": {priority: admission.PriorityBulk, extraCost: scanCost},
	"ListAuditRecords":      {priority: admission.PriorityBulk, extraCost: scanCost},
}

// findMethodClass exempts the other calls of aggregators and trustees, such as lease renewals. The number of
// open rounds bounds them.
func findMethodClass(ctx context.Context, method string) methodClass {
	if class, found := classesByMethod[method]; found {
		return class
	}
	return methodClass{priority: admission.PriorityNew, isExempt: hasRole(ctx, aggregator, trustee)}
}

// getTenant returns the name under which the caller shares the ledger. All principals of a hospital have one share.
func getTenant(ctx context.Context) string {
	principal := transport.GetPrincipal(ctx)
	if principal.Role == aggregator {
		// The calls of open rounds start in order of arrival.
		return "aggregators"
	}
	return cmp.Or(principal.Hospital, principal.String())
}

func (class methodClass) newRequest(ctx context.Context, method string, state *admissionState) admission.Request {
	cost := 1 + class.extraCost + float64(state.bodyBytes)/requestBytesPerCost
	return admission.Request{Method: method, Tenant: getTenant(ctx), Priority: class.priority, Stage: class.stage, Age: state.age, Cost: cost}
}

// admissionState is the admission of one HTTP request, which lasts until its response is written or its caller stalls.
type admissionState struct {
	// bodyBytes is negative if the request does not declare its length.
	bodyBytes int64
	// age is the time since the first attempt of the call, as its caller states it. It orders only that tenant's own calls.
	age time.Duration
	// isJSON is set if the response will be in JSON.
	isJSON bool
	// finishCall is nil unless the call is admitted.
	finishCall atomic.Pointer[func()]
}

func (state *admissionState) admitCall(ctx context.Context, controller *admission.Controller, call admission.Request) error {
	finishCall, err := controller.AdmitCall(ctx, call)
	if err == nil {
		state.finishCall.Store(&finishCall)
	}
	return err
}

// endAdmission lets other calls start. A call whose body is still being read is admitted again once it is decoded.
func (state *admissionState) endAdmission() {
	if finishCall := state.finishCall.Swap(nil); finishCall != nil {
		(*finishCall)()
	}
}

type admissionStateKey struct{}

// admitBeforeReading admits a call with a large body before next reads it, and leaves the others to
// [Service.admitDecodedCall]. A round's body is always read, because its call may wait for long and unread
// bodies block their connection.
func (service *Service) admitBeforeReading(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, method := request.Context(), path.Base(request.URL.Path)
		state := &admissionState{bodyBytes: request.ContentLength, age: ledgerclient.ReadCallAge(request.Header)}
		state.isJSON = strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "json")
		class := findMethodClass(ctx, method)
		if state.bodyBytes > maxSmallBodyBytes && class.priority != admission.PriorityRound {
			call := class.newRequest(ctx, method, state)
			call.UnreadBytes = state.bodyBytes
			if err := state.admitCall(ctx, service.admission, call); err != nil {
				transport.WriteError(writer, request, err)
				return
			}
		}
		defer state.endAdmission()
		request = request.WithContext(context.WithValue(ctx, admissionStateKey{}, state))
		next.ServeHTTP(watchProgress(writer, request, state.endAdmission), request)
	}
}

// admitDecodedCall waits until the call may start. It returns the call's cost, or zero if it needs no admission here.
func (service *Service) admitDecodedCall(ctx context.Context, method string, message any) (cost float64, err error) {
	state, class := ctx.Value(admissionStateKey{}).(*admissionState), findMethodClass(ctx, method)
	transactionGroup := service.findTransactionGroup(message)
	if state.finishCall.Load() != nil && service.admission.HasOwnLimits(transactionGroup) {
		// A large body was admitted before its group was known.
		state.endAdmission()
	}
	if class.isExempt || state.finishCall.Load() != nil {
		return 0, nil
	}
	if state.bodyBytes < 0 {
		state.bodyBytes = int64(proto.Size(message.(proto.Message)))
	}
	call := class.newRequest(ctx, method, state)
	call.TransactionGroup = transactionGroup
	switch message := message.(type) {
	case *pomonav1.BatchTransactionsRequest:
		call.Method, call.Priority = "CommitBudget", admission.PriorityFinishing
		for _, batched := range message.Calls {
			call.Cost += 1 + computeSetCost(batched.GetReserve().GetPatients().GetPatientSet())
			if batched.GetCommit() == nil {
				call.Method, call.Priority = "ReserveBudget", admission.PriorityNew
			}
		}
	case *pomonav1.BatchReadsRequest:
		for _, batched := range message.Calls {
			call.Cost += 1 + getStatementCost(batched.GetGetBudget())
			service.addDownloadCost(&call, batched.GetGetModel())
		}
	case *pomonav1.LocateStudiesRequest:
		call.Cost += locationCost * float64(len(message.Studies))
	case *pomonav1.ReserveBudgetRequest:
		call.Cost += computeSetCost(message.GetPatients().GetPatientSet())
	case *pomonav1.ReserveAttemptRequest:
		call.Cost = max(call.Cost, roundSetCostFactor*computeSetCost(message.GetPatientSet()))
	case *pomonav1.GetBudgetRequest:
		call.Cost += getStatementCost(message)
	case *pomonav1.GetModelRequest:
		service.addDownloadCost(&call, message)
	}
	if class.priority == admission.PriorityRound {
		attempt := message.(roundRequest).GetAttempt()
		study, err := service.findStudy(ctx, attempt.GetStudy())
		if err != nil {
			return 0, err
		}
		call.Round = study.describeRound(study.getCurrentSlot())
		call.Round.Attempt, call.Sender = attempt.GetAttempt(), transport.GetPrincipal(ctx).Name
		if part, isPart := message.(*pomonav1.StageRoundValueRequest); isPart && part.IsModel {
			call.Stage = admission.StageRelease
		}
	}
	return call.Cost, state.admitCall(ctx, service.admission, call)
}

// findTransactionGroup returns zero unless message is a call for direct transactions. The client library mixes groups
// in a batch only at their leader, and while none is slow. So a batch counts for the group of its first call.
func (service *Service) findTransactionGroup(message any) sharding.GroupID {
	switch message.(type) {
	case interface{ GetKey() string }, *pomonav1.BatchTransactionsRequest:
		return service.getLayout().FindGroup(message)
	default:
		return 0
	}
}

// endRoundAdmission precedes the response to a round's call. All aggregators are one tenant, so the calls of a paused one
// would otherwise each occupy the pool for stallDelay.
func endRoundAdmission(ctx context.Context, method string) {
	if classesByMethod[method].priority == admission.PriorityRound {
		ctx.Value(admissionStateKey{}).(*admissionState).endAdmission()
	}
}

// computeSetCost returns zero for an invalid set, which the call's handler rejects.
func computeSetCost(encoded []byte) float64 {
	set, err := patient.ParsePackedSet(encoded)
	if err != nil {
		return 0
	}
	return float64(set.CountMembers()) / patientsPerCost
}

func getStatementCost(request *pomonav1.GetBudgetRequest) float64 {
	if request.GetIncludeStatement() {
		return statementCost
	}
	return 0
}

// addDownloadCost adds the cost of request, which may be nil. A model's size is known from the second call
// for its study on.
func (service *Service) addDownloadCost(call *admission.Request, request *pomonav1.GetModelRequest) {
	if request == nil || request.MetadataOnly {
		return
	}
	call.Priority = admission.PriorityBulk
	if study, found := service.definitionsByStudy.Load(request.Study); found {
		call.Cost += float64(study.(*studyDefinition).countRequestedBytes(request)) / responseBytesPerCost
	}
}

type roundRequest interface{ GetAttempt() *pomonav1.AttemptID }

// recordRoundCost adds the cost of a successful call to its round, if it belongs to one.
func (service *Service) recordRoundCost(message any, cost float64) {
	if call, isOfRound := message.(roundRequest); isOfRound && cost > 0 {
		_, isRelease := message.(*pomonav1.ReleaseModelRequest)
		service.admission.AddRoundCost(call.GetAttempt().GetStudy(), cost, isRelease)
	}
}
