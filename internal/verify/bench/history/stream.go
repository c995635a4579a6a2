package history

import "encoding/gob"

// streamBatchLength is the number of transactions, and of reads, from which one message of EncodeAccounts is selected.
const streamBatchLength = 1 << 15

// EncodeModel writes model as one message for each round and attempt, because gob holds a whole message in memory on both sides.
func EncodeModel(encoder *gob.Encoder, model Model) error {
	header := model
	header.Rounds, header.Attempts = nil, nil
	values := []any{&header, len(model.Rounds), len(model.Attempts)}
	for index := range model.Rounds {
		values = append(values, &model.Rounds[index])
	}
	for index := range model.Attempts {
		values = append(values, &model.Attempts[index])
	}
	for _, value := range values {
		if err := encoder.Encode(value); err != nil {
			return err
		}
	}
	return nil
}

// DecodeModel is the inverse of EncodeModel. It stores each round and attempt in spool before it reads the next.
func DecodeModel(decoder *gob.Decoder, spool *Spool) (model Model, err error) {
	var roundCount, attemptCount int
	for _, value := range []any{&model, &roundCount, &attemptCount} {
		if err := decoder.Decode(value); err != nil {
			return Model{}, err
		}
	}
	for range roundCount {
		var round Round
		if err := decoder.Decode(&round); err != nil {
			return Model{}, err
		}
		round.Denied = spool.StoreSet(round.Denied)
		model.Rounds = append(model.Rounds, round)
	}
	for range attemptCount {
		var attempt Attempt
		if err := decoder.Decode(&attempt); err != nil {
			return Model{}, err
		}
		spool.StoreAttempt(&attempt)
		model.Attempts = append(model.Attempts, attempt)
	}
	return model, nil
}

// EncodeAccounts writes record.SelectAccounts(begin, end) in batches.
func EncodeAccounts(encoder *gob.Encoder, record *History, begin, end uint32) error {
	batchCount := (max(len(record.Transactions), len(record.Reads)) + streamBatchLength - 1) / streamBatchLength
	err := encoder.Encode(batchCount)
	for index := 0; err == nil && index < batchCount; index++ {
		batch := History{Transactions: getBatch(record.Transactions, index), Reads: getBatch(record.Reads, index)}
		err = encoder.Encode(batch.SelectAccounts(begin, end))
	}
	return err
}

func getBatch[Element any](elements []Element, index int) []Element {
	return elements[min(index*streamBatchLength, len(elements)):min((index+1)*streamBatchLength, len(elements))]
}

// DecodeAccounts returns what EncodeAccounts has selected.
func DecodeAccounts(decoder *gob.Decoder) (selected History, err error) {
	var batchCount int
	err = decoder.Decode(&batchCount)
	for index := 0; err == nil && index < batchCount; index++ {
		var batch History
		err = decoder.Decode(&batch)
		selected.Transactions, selected.Reads = append(selected.Transactions, batch.Transactions...), append(selected.Reads, batch.Reads...)
	}
	return selected, err
}
