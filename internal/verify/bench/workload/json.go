package workload

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// AllowanceClass is the row [fraction, allowance, min_prior_spend, max_prior_spend]. Amounts are rho.
type AllowanceClass struct {
	Fraction, Allowance, MinPriorSpend, MaxPriorSpend float64
}

func (class *AllowanceClass) listColumns() []any {
	return []any{&class.Fraction, &class.Allowance, &class.MinPriorSpend, &class.MaxPriorSpend}
}

// UnmarshalJSON implements json.Unmarshaler.
func (class *AllowanceClass) UnmarshalJSON(text []byte) error {
	return decodeRow(text, class.listColumns())
}

// MarshalJSON implements json.Marshaler.
func (class AllowanceClass) MarshalJSON() ([]byte, error) { return json.Marshal(class.listColumns()) }

// DirectTransactions is the row [rate_per_s, max_patient_count, cost, abandon_fraction]. Cost is rho.
type DirectTransactions struct {
	RatePerSecond   float64
	MaxPatientCount int
	Cost            float64
	AbandonFraction float64
}

func (direct *DirectTransactions) listColumns() []any {
	return []any{&direct.RatePerSecond, &direct.MaxPatientCount, &direct.Cost, &direct.AbandonFraction}
}

// UnmarshalJSON implements json.Unmarshaler.
func (direct *DirectTransactions) UnmarshalJSON(text []byte) error {
	return decodeRow(text, direct.listColumns())
}

// MarshalJSON implements json.Marshaler.
func (direct DirectTransactions) MarshalJSON() ([]byte, error) {
	return json.Marshal(direct.listColumns())
}

// UnmarshalJSON implements json.Unmarshaler.
func (group *ModelGroup) UnmarshalJSON(text []byte) error { return decodeObject(text, group) }

// UnmarshalJSON implements json.Unmarshaler.
func (criteria *PassCriteria) UnmarshalJSON(text []byte) error { return decodeObject(text, criteria) }

// decodeRow decodes a JSON array into one pointer for each element.
func decodeRow(text []byte, columns []any) error {
	var values []json.RawMessage
	if err := json.Unmarshal(text, &values); err != nil || len(values) != len(columns) {
		return fmt.Errorf("row is %s, expected an array of %d values", text, len(columns))
	}
	for index, value := range values {
		if string(value) == "null" {
			return fmt.Errorf("row %s has null at index %d", text, index)
		}
		if err := json.Unmarshal(value, columns[index]); err != nil {
			return fmt.Errorf("row %s at index %d: %w", text, index, err)
		}
	}
	return nil
}

// decodeObject decodes a JSON object into the struct that target points to. Unlike encoding/json, it
// refuses a missing field, and null for a field that is not a pointer: either would silently become 0.
func decodeObject(text []byte, target any, optionalNames ...string) error {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(text, &values); err != nil {
		return err
	}
	var missingNames []string
	for description, field := range reflect.ValueOf(target).Elem().Fields() {
		name := description.Tag.Get("json")
		value, found := values[name]
		delete(values, name)
		switch {
		case !found && !slices.Contains(optionalNames, name):
			missingNames = append(missingNames, name)
		case !found:
		case string(value) == "null" && field.Kind() != reflect.Pointer:
			return fmt.Errorf("%s is null, expected a value", name)
		default:
			if err := json.Unmarshal(value, field.Addr().Interface()); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	if len(values) > 0 {
		return fmt.Errorf("unknown fields %q", slices.Sorted(maps.Keys(values)))
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("missing fields %q", missingNames)
	}
	return nil
}
