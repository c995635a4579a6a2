package archiver

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	diskSampleInterval = 15 * time.Second
	// The trend covers a day, so that it includes the night and the cycles of logs and compactions.
	maxDiskSampleCount = int(24 * time.Hour / diskSampleInterval)
	minDiskSampleCount = int(2 * time.Minute / diskSampleInterval)
)

// diskTrend measures how fast the data directory grows. It measures files, because the size of a transaction and the
// share of the history that this node has both vary widely.
type diskTrend struct {
	status atomic.Pointer[pomonav1.DiskStatus]
	// usedBytes has the samples, oldest first.
	usedBytes []uint64
}

// SampleDisk measures the node's data directory for its status, until ctx ends.
func (archiver *Archiver) SampleDisk(ctx context.Context, directory string) {
	for pause := time.Duration(0); sleep(ctx, pause, nil); pause = diskSampleInterval {
		var fileSystem syscall.Statfs_t
		if syscall.Statfs(directory, &fileSystem) == nil {
			archiver.history.disk.addSample(MeasureDirectory(directory), fileSystem.Bavail*uint64(fileSystem.Bsize))
		}
	}
}

// MeasureDirectory returns the space that the files in directory occupy, without their holes. It skips those that it cannot read.
func MeasureDirectory(directory string) (usedBytes uint64) {
	const blockBytes = 512
	_ = filepath.WalkDir(directory+string(filepath.Separator), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, infoErr := entry.Info(); infoErr == nil {
				usedBytes += uint64(info.Sys().(*syscall.Stat_t).Blocks) * blockBytes
			}
		}
		return nil
	})
	return usedBytes
}

// addSample fits a line to the samples by least squares.
func (trend *diskTrend) addSample(usedBytes, freeBytes uint64) {
	trend.usedBytes = append(trend.usedBytes[max(0, len(trend.usedBytes)-maxDiskSampleCount):], usedBytes)
	intervalCount := len(trend.usedBytes) - 1
	status := &pomonav1.DiskStatus{UsedBytes: usedBytes, FreeBytes: freeBytes, ObservedMs: uint64(intervalCount) * uint64(diskSampleInterval.Milliseconds())}
	if intervalCount >= minDiskSampleCount {
		var covariance, variance float64
		for number, sample := range trend.usedBytes {
			offset := float64(number) - float64(intervalCount)/2
			covariance, variance = covariance+offset*(float64(sample)-float64(usedBytes)), variance+offset*offset
		}
		status.GrowthBytesPerDay = new(int64(covariance / variance * float64(maxDiskSampleCount)))
	}
	trend.status.Store(status)
}
