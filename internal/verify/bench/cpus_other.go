//go:build !linux

package bench

import (
	"fmt"
	"runtime"
)

// ListCPUs fails, because only Linux has CPU affinity.
func ListCPUs() ([]int, error) {
	return nil, fmt.Errorf("the operating system is %s, expected linux for CPU affinity", runtime.GOOS)
}

// PinToCPUs succeeds only if the run is to use every CPU, because only Linux has CPU affinity.
func PinToCPUs(firstCore, coreCount int) error {
	if firstCore != 0 || coreCount != runtime.NumCPU() {
		return fmt.Errorf("the run needs %d cores from core %d on, but %s can only use all %d",
			coreCount, firstCore, runtime.GOOS, runtime.NumCPU())
	}
	return nil
}
