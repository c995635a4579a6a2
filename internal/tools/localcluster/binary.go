package localcluster

// SetBinaryPath selects the pomona executable for the process's later starts.
func (process *Process) SetBinaryPath(path string) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.binaryPath = path
}

// GetBinaryPath returns the executable that the process's next start runs.
func (process *Process) GetBinaryPath() string {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return process.binaryPath
}
