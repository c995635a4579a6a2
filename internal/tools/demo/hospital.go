package demo

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/identity"
)

var errSimulatedDropout = errors.New("simulated dropout")

// trainingClient is one of a hospital's training machines, with its share of the records.
type trainingClient struct {
	// name is "hospital/client", as the ledger lists a survivor.
	name    string
	config  client.Config
	records map[client.PatientIndex]record

	// admittedPatients maps an attemptKey to the []client.PatientIndex that it admitted at this client.
	admittedPatients sync.Map
}

type attemptKey struct {
	round   uint64
	attempt uint32
}

func makeAttemptKey(id *pomonav1.AttemptID) attemptKey {
	return attemptKey{id.GetRound(), id.GetAttempt()}
}

// enrollHospital enrolls one hospital's patients, and divides their records among its clients.
func (demo *demo) enrollHospital(ctx context.Context, hospital int) error {
	hospitalName := identity.FormatHospitalName(hospital)
	ledger, err := demo.openLedger(hospitalName)
	if err != nil {
		return err
	}
	defer ledger.Close()

	people := demo.population.selectPeople(hospital)
	enrollment := client.Enrollment{Policy: demo.policy.GetName(), SharesPriorSpend: true}
	for _, person := range people {
		enrollment.Tokens = append(enrollment.Tokens, person.token)
		enrollment.PriorSpendUnits = append(
			enrollment.PriorSpendUnits,
			uint64(person.priorSpendShare*float64(demo.policy.GetCapacityUnits())),
		)
	}
	result, err := ledger.EnrollTokens(ctx, enrollment)
	if err != nil {
		return err
	}

	clients := make([]*trainingClient, demo.ClientsPerHospital)
	for number := range clients {
		if clients[number], err = demo.newTrainingClient(hospitalName, fmt.Sprintf("client-%d", number)); err != nil {
			return err
		}
		// One Deployment lets the hospital's clients share each model download.
		clients[number].config.Deployment = clients[0].config.Deployment
	}
	for position, patient := range result.Patients {
		clients[position%len(clients)].records[patient] = people[position].recordsByHospital[hospital]
		demo.accounts[patient] = enrollment.PriorSpendUnits[position]
	}
	demo.clients = append(demo.clients, clients...)
	return nil
}

func (demo *demo) newTrainingClient(hospitalName, clientName string) (*trainingClient, error) {
	configPath, err := demo.cluster.IssueConfig(identity.Principal{Role: identity.RoleClient, Hospital: hospitalName, Name: clientName})
	if err != nil {
		return nil, err
	}
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return nil, err
	}
	// The patients are synthetic, and the demo leaves no file.
	config.DiscardAccount = true
	config.Timing.TrainingTime = demo.UploadTimeout / 2
	// The table of rounds already counts the dropouts that an agent would log.
	if !slog.Default().Enabled(context.Background(), slog.LevelDebug) {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &trainingClient{name: hospitalName + "/" + clientName, config: config, records: map[client.PatientIndex]record{}}, nil
}

// runStudy takes part in every round of the approved study.
func (trainingClient *trainingClient) runStudy(ctx context.Context, approval client.Approval) error {
	agent, err := client.NewAgent(trainingClient.config)
	if err != nil {
		return err
	}
	defer agent.Close()
	return agent.Run(ctx, approval, slices.Collect(maps.Keys(trainingClient.records)), trainingClient.computeGradients)
}

// computeGradients is a client.Trainer. The library does the clipping, noise and masking.
func (trainingClient *trainingClient) computeGradients(ctx context.Context, model *client.Model, update *client.Update) error {
	trainingClient.admittedPatients.Store(makeAttemptKey(update.GetAttemptID()), update.GetAdmittedPatients())
	if rand.Float64() < dropoutRate {
		return errSimulatedDropout
	}
	weights := viewNetwork(model.GetWeights())
	// All clients share this process, so each uses one goroutine and one buffer. With AddGradients' goroutines for each client,
	// the race detector spends seconds in the kernel, and the clients miss their deadlines.
	gradient := make([]float32, model.GetParameterCount())
	for _, patient := range update.GetPatients() {
		if err := ctx.Err(); err != nil {
			return err
		}
		weights.computeGradient(gradient, trainingClient.records[patient])
		if err := update.AddGradient(patient, gradient); err != nil {
			return err
		}
	}
	return nil
}
