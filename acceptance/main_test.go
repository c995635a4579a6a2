package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRecordOfAnAbortedRunIsRefused(t *testing.T) {
	for _, record := range []Record{
		{FormatVersion: recordFormatVersion},
		{FormatVersion: recordFormatVersion, FinalBudgets: []BudgetRead{{}}, AbortReason: "context canceled"},
	} {
		content, err := json.Marshal(record)
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "record.json")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := checkSavedRecord(path); !strings.Contains(fmt.Sprint(err), "aborted run") {
			t.Errorf("AbortReason is %q: error is %v, expected one that names the aborted run", record.AbortReason, err)
		}
	}
}
