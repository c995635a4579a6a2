package operator

import (
	"fmt"
	"io"
	"time"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

func printHistory(writer io.Writer, history health.History) {
	if len(history.Disks) == 0 {
		return
	}
	fmt.Fprintln(writer, "\nNODE\tDISK USED\tFREE\tGROWTH A DAY\tFULL IN")
	for _, disk := range history.Disks {
		growth, remaining := "measuring", "-"
		if bytesPerDay := disk.GrowthBytesPerDay; bytesPerDay != nil {
			observed := (time.Duration(disk.ObservedMs) * time.Millisecond).Round(time.Minute)
			growth = fmt.Sprintf("%s (last %.0f min)", formatGigabytes(*bytesPerDay), observed.Minutes())
		}
		if disk.DaysUntilFull != nil {
			remaining = fmt.Sprintf("%.1f days", *disk.DaysUntilFull)
		}
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\n", disk.NodeID, formatGigabytes(disk.UsedBytes), formatGigabytes(disk.FreeBytes), growth, remaining)
	}
	fmt.Fprintf(writer, "\nThe history has %s: %d on the nodes, and %d sealed in %s of each archive location.\n",
		common.FormatCount(history.RecordCount, "record"), history.RecordCount-history.DroppedCount, history.SealedCount, formatGigabytes(history.SealedBytes))
}

func formatGigabytes[Count int64 | uint64](sizeBytes Count) string {
	return fmt.Sprintf("%.2f GB", float64(sizeBytes)/1e9)
}
