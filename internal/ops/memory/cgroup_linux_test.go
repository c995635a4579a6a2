package memory

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestCgroupLimitIsTheLowestOfAllAncestors(t *testing.T) {
	const unit = "/system.slice/pomona.service"
	for name, testCase := range map[string]struct {
		cgroupPath    string
		limitsByPath  map[string]string
		expectedBytes int64
	}{
		"container":    {"/", map[string]string{"": "100"}, 100},
		"systemd unit": {unit, map[string]string{"/system.slice": "max", unit: "200"}, 200},
		"slice":        {unit, map[string]string{"/system.slice": "150", unit: "200", "/other.slice": "1"}, 150},
		"no limit":     {unit, map[string]string{unit: "max"}, math.MaxInt64},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte("1:net_cls:/other.slice\n0::" + testCase.cgroupPath + "\n")}}
		for cgroupPath, limit := range testCase.limitsByPath {
			root["sys/fs/cgroup"+cgroupPath+"/memory.max"] = &fstest.MapFile{Data: []byte(limit + "\n")}
		}
		if limitBytes := readCgroupLimit(root); limitBytes != testCase.expectedBytes {
			t.Errorf("%s: the limit is %d, expected %d", name, limitBytes, testCase.expectedBytes)
		}
	}
}
