package loglimit

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachWarningIsLimitedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := slog.New(NewHandler(slog.NewTextHandler(&output, nil)))
		for index := range MaxRecordCount + 77 {
			logger.With("index", index).Warn("frequent")
			logger.Error("severe")
		}
		logger.Warn("rare")
		time.Sleep(Interval)
		synctest.Wait()
		logger.Warn("frequent")
		for text, expectedCount := range map[string]int{
			"msg=frequent": MaxRecordCount + 1, "msg=severe": MaxRecordCount + 77, "msg=rare": 1,
			"warning=frequent count=77": 1, "dropped": 1,
		} {
			if count := strings.Count(output.String(), text); count != expectedCount {
				t.Errorf("%d lines contain %q, expected %d", count, text, expectedCount)
			}
		}
	})
}
