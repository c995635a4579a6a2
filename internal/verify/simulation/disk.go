package simulation

import (
	"math/rand/v2"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile/blockfiletest"
	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// disk is a node's storage medium. The production log and value store run on its files.
type disk struct {
	keyValues *keyValueDisk
	files     *blockfiletest.Directory
	// onSync, if set, is called at the start of each sync.
	onSync func()
}

func newDisk(keyValues keyValueImage, files *blockfiletest.Directory) *disk {
	created := &disk{files: files}
	files.BeforeSync = func() {
		if created.onSync != nil {
			created.onSync()
		}
	}
	created.keyValues = &keyValueDisk{keyValueImage: keyValues, beforeSync: files.BeforeSync}
	return created
}

func newEmptyDisk() *disk { return newDisk(newKeyValueImage(), blockfiletest.NewDirectory()) }

// drawCrashImage returns what a power loss could leave of the disk.
func (disk *disk) drawCrashImage(random *rand.Rand) (image *disk, hasLostWrites, isTorn bool) {
	keyValues, hasLostWrites := disk.keyValues.drawCrashImage(random)
	files, isTorn := disk.files.DrawCrashImage(random)
	return newDisk(keyValues, files), hasLostWrites, isTorn
}

// drawStorageOptions returns sizes at which the workloads' short commands take every path.
func (simulation *Simulation) drawStorageOptions() storage.Options {
	return storage.Options{
		LargeValueBytes: drawElement(simulation, []int{16, 48, 1 << 10}),
		Log: raftlog.Options{
			SegmentBytes:  drawElement(simulation, []int{8, 64}) * blockfiletest.BlockBytes,
			SeparateBytes: drawElement(simulation, []int{40, 100, 1 << 10}),
			SpareCount:    drawElement(simulation, []int{1, 8}),
			DrawRandom:    simulation.Random.Uint64,
		},
	}
}

func (node *node) openEngine() {
	node.engine = storage.OpenEngine(node.disk.keyValues, node.disk.files, node.simulation.drawStorageOptions())
}
