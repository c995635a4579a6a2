package daemon

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const maxLogBytes = 1 << 20

// programLog appends to a file, and keeps one earlier file, so that no program can fill the disk. After an error, the next write
// opens the file again.
type programLog struct {
	path      string
	file      *os.File
	sizeBytes int64
}

func (log *programLog) Write(data []byte) (int, error) {
	if log.sizeBytes >= maxLogBytes {
		log.close()
		if err := os.Rename(log.path, log.path+".1"); err != nil {
			return 0, err
		}
	}
	if log.file == nil {
		directoryErr := config.CreatePrivateDirectory(filepath.Dir(log.path))
		file, err := os.OpenFile(log.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return 0, cmp.Or(directoryErr, err)
		}
		log.file = file
		if info, err := file.Stat(); err == nil && info.Size() > 0 {
			log.sizeBytes = info.Size()
			return log.Write(data)
		}
	}
	length, err := log.file.Write(data)
	log.sizeBytes += int64(length)
	return length, err
}

func (log *programLog) close() {
	if log.file != nil {
		_ = log.file.Close()
	}
	log.file, log.sizeBytes = nil, 0
}
