package client_test

import (
	"context"
	"log"
	"time"

	"github.com/pomona-consortium/pomona/client"
)

// These stand for the hospital's own data and model code.
var (
	approval        client.Approval
	tokens          []client.Token
	readRecords     func(client.PatientIndex) [][]float32
	computeGradient func(weights []float32, records [][]float32) ([]float32, error)
)

func ExampleAgent_Run() {
	ctx := context.Background()
	config, err := client.LoadConfig("client.toml")
	if err != nil {
		log.Fatal(err)
	}
	ledger, err := client.NewLedger(config)
	if err != nil {
		log.Fatal(err)
	}
	defer ledger.Close()
	patients, err := ledger.ResolveTokens(ctx, tokens)
	if err != nil {
		log.Fatal(err)
	}

	agent, err := client.NewAgent(config)
	if err != nil {
		log.Fatal(err)
	}
	defer agent.Close()
	trainer := func(ctx context.Context, model *client.Model, update *client.Update) error {
		return update.AddGradients(ctx, func(_ context.Context, patient client.PatientIndex) ([]float32, error) {
			return computeGradient(model.GetWeights(), readRecords(patient))
		})
	}
	err = agent.Run(ctx, approval, patients, trainer, client.WithTiming(client.Timing{TrainingTime: 5 * time.Second}))
	if err != nil {
		log.Fatal(err)
	}
}
