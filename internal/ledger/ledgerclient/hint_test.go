package ledgerclient

import (
	"net/http"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func FuzzReadHint(f *testing.F) {
	for _, seed := range []string{"4 2 host:1", "0 -1 host:1", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value string) {
		header := http.Header{hintHeader: {value}}
		hint, found := readHint(header)
		hint.Layout.FindGroup(&pomonav1.GetStudyRequest{})
		hint.WriteHeader(header)
		if reread, _ := readHint(header); found && reread != hint {
			t.Errorf("hint is %+v after a round trip, expected %+v", reread, hint)
		}
	})
}
