package ledgerclient

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestRetryStatesTheAgeOfItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &fakeNodes{behaviors: map[string]behavior{"a": failWith(apierror.Overloaded)}}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := nodes.newClient().GetTransaction(ctx, &pomonav1.GetTransactionRequest{Key: "key"})
		if ages := nodes.callAges; err == nil || ages[0] != 0 || !slices.IsSorted(ages) || slices.Max(ages) < 9*time.Second {
			t.Errorf("error is %v and the ages are %v, expected a refusal and ages from 0 to about 10s", err, ages)
		}
	})
}

func FuzzReadCallAge(f *testing.F) {
	for _, value := range []string{"", "1500", "-1", "99999999999999999999"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		age, header := ReadCallAge(http.Header{callAgeHeader: {value}}), http.Header{}
		if writeCallAge(header, age); age < 0 || ReadCallAge(header) != age {
			t.Errorf("%q has the age %v, which is written as %v", value, age, header)
		}
	})
}
