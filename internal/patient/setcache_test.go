package patient

import "testing"

func TestSetCacheEvictsTheOldestSets(t *testing.T) {
	var cache SetCache[int]
	set := HashedSet{Members: PackSet(NewSet(1, 2)), SHA256: []byte{1}}
	for _, key := range []int{0, 1, 0, 2} {
		cache.PutSet(key, set, 2*set.estimateSize())
	}
	for key, isExpected := range []bool{true, false, true} {
		if found := cache.TakeSet(key).SHA256 != nil; found != isExpected {
			t.Errorf("key %d: found is %v, expected %v", key, found, isExpected)
		}
	}
	if cache.sizeBytes != 0 {
		t.Errorf("sizeBytes is %d after every set was taken", cache.sizeBytes)
	}
}
